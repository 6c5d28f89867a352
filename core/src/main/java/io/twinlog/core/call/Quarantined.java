package io.twinlog.core.call;

import io.twinlog.core.link.Link;
import io.twinlog.core.report.Suffix;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The command line's calls about quarantine, to any broker of the cluster that holds it. */
public interface Quarantined {
    /**
     * A saved range of one partition.
     *
     * @param generation the link's generation when it was saved
     * @param pieces where its batches lie in the quarantine topic, in order
     * @param replay what has been replayed; null if nothing was ever tried
     */
    record Saved(
            String id,
            String link,
            int generation,
            long timeMs,
            UUID topicId,
            Suffix range,
            long records,
            long bytes,
            int storePartition,
            List<Long> pieces,
            @Nullable Replay replay) {
        /** The same records may be dropped again later, from an old disk. */
        public Saved droppedIn(Link now) {
            return new Saved(
                    id,
                    now.name(),
                    now.generation(),
                    timeMs,
                    topicId,
                    range,
                    records,
                    bytes,
                    storePartition,
                    pieces,
                    replay);
        }

        public Saved with(Replay progress) {
            return new Saved(
                    id, link, generation, timeMs, topicId, range, records, bytes, storePartition, pieces, progress);
        }
    }

    /**
     * @param done the offsets that were replayed: the start and end of each run, in turn
     * @param unfinishedFrom the writer's log end when a replay began that has not reported its end; otherwise null
     */
    record Replay(List<Long> done, @Nullable Long unfinishedFrom) {}

    /** @param link null for every link */
    record ListQuarantine(@Nullable String link) implements Call<Listing> {}

    record Listing(List<Saved> ranges) {}

    /** Needs READ on the topic that the records came from. */
    record ReadQuarantine(int storePartition, long piece) implements Call<Piece> {}

    /** Whole batches, as they were in the log. */
    record Piece(String savedId, String topic, byte[] batches) {}

    /**
     * What the groups of one coordinator had committed beyond the cuts, as an old writer noted it at its rejoin.
     *
     * @param byGroup from each cut up to the group's offset
     */
    record Reads(String link, int generation, Map<String, List<Suffix>> byGroup) {}

    record ListReads() implements Call<AllReads> {}

    record AllReads(List<Reads> reads) {}

    record NoteReplay(Saved range) implements Call<Done> {}

    record PurgeQuarantine(Set<String> ids) implements Call<Listing> {}
}
