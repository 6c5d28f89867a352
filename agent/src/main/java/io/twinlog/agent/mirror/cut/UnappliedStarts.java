package io.twinlog.agent.mirror.cut;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.mirror.cut.ConfirmedStarts.Confirmed;
import io.twinlog.core.Call;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Ending;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Positions;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Takes back the {@link ConfirmedStarts} that the writer never applied, so that no flip deletes records which it still serves. */
public final class UnappliedStarts {
    /** A switchover's pause includes it. */
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** To any broker of the writer. */
    public record AskTakenStarts(List<PartitionId> logs) implements Call<Taken> {}

    /** @param starts the highest that each leader has applied, or has a request under way for */
    public record Taken(Positions starts) {}

    private UnappliedStarts() {}

    /** Blocks. */
    public static void tidy(Broker broker, Link link, Collection<Copy> copies) {
        if (link.phase() == Phase.FOLLOWING) {
            review(
                    broker,
                    link,
                    copies.stream().filter(copy -> isUnheard(link, copy)).map(copy -> copy.leader));
        }
    }

    private static boolean isUnheard(Link link, Copy copy) {
        return ConfirmedStarts.untaken(link, copy.leader)
                .filter(note ->
                        copy.heardStart().orElse(Long.MAX_VALUE) < note.start().offset())
                .isPresent();
    }

    /** Blocks. A switchover's fence refuses the requests that were waiting for this cluster's word. */
    static void beforeCut(Broker broker, Link link, List<Leader> leaders) {
        if (link.state().ending() == Ending.SWITCHOVER) {
            review(broker, link, leaders.stream());
        }
    }

    /** Without the writer's answer a start stays, since a client may have been told of it. */
    private static void review(Broker broker, Link link, Stream<Leader> leaders) {
        Map<Leader, Confirmed> notes = new HashMap<>();
        leaders.forEach(leader -> ConfirmedStarts.untaken(link, leader).ifPresent(note -> notes.put(leader, note)));
        if (notes.isEmpty()) {
            return;
        }
        var call = new AskTakenStarts(notes.keySet().stream().map(Leader::id).toList());
        Positions taken = broker.network()
                .call(Address.peer(link.spec()), call, TIMEOUT)
                .handle((answer, failure) -> failure == null ? answer.starts() : Positions.NONE)
                .join();
        ConfirmedStarts.lower(broker, link, notes, taken);
    }
}
