package io.twinlog.agent.log;

import io.twinlog.agent.broker.History;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.AbortedTransaction;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.Suffix;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Writes to the history what a standby dropped or never got. */
public final class Losses {
    public enum Kind {
        TRUNCATION("truncation", "Quarantined and dropped records that the writer does not have"),
        CUT("cut", "Quarantined and dropped records beyond the recovery point"),
        SHORT("short", "Opened a copy that lacks records below the recovery point, or keys of a compacted log"),
        GAP("gap", "The writer deleted records before they were copied"),
        UNSYNCED("unsynced", "Came back without the end of what it had written, so what that lost is not known"),
        RECOPY("recopy", "Began to copy again, since compaction had gone past what both sides share");

        private final String word;
        private final String summary;

        Kind(String word, String summary) {
            this.word = word;
            this.summary = summary;
        }
    }

    private final History history;

    public Losses(History history) {
        this.history = history;
    }

    /** Blocks. The events of one kind in the link's generation. */
    public Stream<Event> recorded(Link link, Kind kind) {
        return recorded(link, link.generation(), kind);
    }

    public Stream<Event> recorded(Link link, int generation, Kind kind) {
        return history.events(link.name(), kind.word).stream().filter(event -> event.generation() == generation);
    }

    public Steps.Gaps gaps(Link link) {
        return new Steps.Gaps(recorded(link, Kind.GAP)
                .flatMap(event -> event.ranges().stream())
                .distinct()
                .toList());
    }

    public CompletableFuture<Done> record(Link link, Kind kind, List<Suffix> ranges, List<AbortedTransaction> undone) {
        List<Suffix> sorted = ranges.stream()
                .sorted(Comparator.comparing(Suffix::topic).thenComparingInt(Suffix::partition))
                .toList();
        // The same for a repeated attempt, unless it found other transactions: it may have met a log that was already
        // cut.
        UUID id = UUID.nameUUIDFromBytes(
                (link.spec().id() + "/" + link.generation() + sorted + undone).getBytes(StandardCharsets.UTF_8));
        String summary = kind.summary + ", in " + sorted.size() + (sorted.size() == 1 ? " partition." : " partitions.");
        return history.record(new Event(
                kind.word + "-" + id,
                System.currentTimeMillis(),
                link.name(),
                link.generation(),
                kind.word,
                summary,
                sorted,
                null,
                undone,
                null));
    }
}
