package io.twinlog.agent.records;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.History;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.call.Caller;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Quarantined;
import io.twinlog.core.call.Quarantined.Saved;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.Suffix;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;

/** Tells the history what operators do with the quarantine. */
final class QuarantineEvents {
    private final Broker broker;

    QuarantineEvents(Broker broker) {
        this.broker = broker;
        broker.calls().serve(Quarantined.NoteReplayRun.class, Access.OPERATE, (run, caller) -> {
            String what = run.finished()
                    ? " replayed " + run.records() + (run.records() == 1 ? " record." : " records.")
                    : " began a replay that has not ended; repeating it writes the rest.";
            return record("replay", run.id(), run.link(), run.generation(), caller.principal() + what, List.of());
        });
    }

    /** Blocks. It comes before the purge, so that none goes unrecorded. */
    void purged(List<Saved> ranges, Caller caller) {
        ranges.stream()
                .collect(Collectors.groupingBy(
                        saved -> Map.entry(saved.link(), saved.generation()),
                        Collectors.mapping(Saved::range, Collectors.toList())))
                .forEach((loss, gone) -> record(
                        "purge",
                        UUID.randomUUID(),
                        loss.getKey(),
                        loss.getValue(),
                        "%s purged quarantined records, in %d partition%s."
                                .formatted(caller.principal(), gone.size(), gone.size() == 1 ? "" : "s"),
                        gone));
    }

    private Done record(String kind, UUID id, String link, int generation, String summary, List<Suffix> ranges) {
        Event event =
                new Event(kind + "-" + id, System.currentTimeMillis(), link, generation, kind, summary, ranges, null);
        return Futures.await(broker.service(History.class).record(event));
    }
}
