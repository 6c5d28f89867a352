package io.twinlog.agent.records;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Call;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.call.Unsupported;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.FlipReport;
import java.time.Duration;
import java.util.List;

/**
 * Puts in an old writer's history that the failover was lossless. Its quarantine then holds only what no client was told
 * of, and a replay must know that without the other cluster.
 */
final class Verdicts {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Broker broker;
    private final Journal journal;

    /** To any broker of the new writer. */
    record AskVerdict(String link, int generation) implements Call<Verdict> {}

    record Verdict(boolean lossless) {}

    Verdicts(Broker broker, Journal journal) {
        this.broker = broker;
        this.journal = journal;
        broker.calls().serve(AskVerdict.class, Access.NODE, (call, caller) -> answer(broker.view(), call));
    }

    private static Verdict answer(LinkView view, AskVerdict call) {
        if (view.chosen(call.link()).generation() < call.generation()) {
            throw new NoAnswer("the other cluster has not opened generation " + call.generation());
        }
        return new Verdict(view.attachment(call.link(), FlipReport.KEY, FlipReport.class)
                .filter(report -> report.generation() == call.generation() && report.lossless())
                .isPresent());
    }

    /** Blocks. */
    void note(Link link) {
        if (wasLossless(link)) {
            Event event = new Event(
                    Event.UNACKNOWLEDGED + "-" + link.spec().id() + "-" + link.generation(),
                    System.currentTimeMillis(),
                    link.name(),
                    link.generation(),
                    Event.UNACKNOWLEDGED,
                    "The failover was lossless, so no client was told of what this rejoin moves to quarantine.",
                    List.of(),
                    null);
            journal.put(RecordKeeper.key(event), event);
        }
    }

    private boolean wasLossless(Link link) {
        try {
            return broker.network()
                    .await(Address.peer(link.spec()), new AskVerdict(link.name(), link.generation()), TIMEOUT)
                    .lossless();
        } catch (Unsupported earlierRelease) {
            return false;
        }
    }
}
