package io.twinlog.agent.records;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.call.Quarantined;
import io.twinlog.core.link.Arming;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.HistoryLimits;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/** Removes old events from the history, and the notes about losses of which the quarantine has nothing left. */
final class Trimmer {
    static final Duration EVERY = Duration.ofMinutes(10);

    /** The kinds of event without which a testimony would prove too much, or nothing. */
    private static final Set<String> TESTIFIED = Set.of(
            "rejoin", "unsynced", "expired", "missing", "tail", Event.LATE, Event.UNACKNOWLEDGED, Event.BELOW_CUT);

    private final Broker broker;
    private final Journal journal;

    Trimmer(Broker broker, Journal journal) {
        this.broker = broker;
        this.journal = journal;
    }

    void trim() {
        if (!broker.isDriver() || !broker.isCurrent(broker.view())) {
            return;
        }
        Set<List<Object>> held = new HashSet<>();
        journal.values(QuarantineStore.INDEX, Quarantined.Saved.class)
                .forEach(saved -> held.add(List.of(saved.link(), saved.generation())));
        BiPredicate<String, Integer> explainsLoss =
                (link, generation) -> held.contains(List.<Object>of(link, generation)) || isUnsettled(link, generation);
        List<Event> excess = HistoryLimits.excess(
                journal.values(RecordKeeper.EVENTS, Event.class),
                event -> isUnsettled(event.link(), event.generation())
                        || ((event.report() != null || TESTIFIED.contains(event.kind()))
                                && explainsLoss.test(event.link(), event.generation())));
        Set<Note> unproven = excess.stream()
                .filter(event -> TESTIFIED.contains(event.kind()))
                .map(event -> new Note(event.link(), event.generation()))
                .collect(Collectors.toSet());
        journal.entries(Testimonies.KEY, Note.class).forEach((key, note) -> {
            if (unproven.contains(note)) {
                journal.remove(key);
            }
        });
        excess.forEach(event -> journal.remove(RecordKeeper.key(event)));
        for (String prefix : List.of(QuarantineStore.READS, QuarantineStore.PURGED, ProducerNotes.KEY)) {
            journal.entries(prefix, Note.class).forEach((key, note) -> {
                if (!explainsLoss.test(note.link(), note.generation())) {
                    journal.remove(key);
                }
            });
        }
    }

    /** What every kind of note has. */
    record Note(String link, int generation) {}

    /** A flip or a rejoin that is yet to end reads the events of its generation, and of the one before. */
    private boolean isUnsettled(String name, int generation) {
        Link link = broker.view().link(name);
        return link != null
                && generation >= link.generation() - 1
                && (link.state().arming() != Arming.ARMED || link.state().order() != null);
    }
}
