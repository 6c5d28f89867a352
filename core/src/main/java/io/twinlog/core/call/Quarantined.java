package io.twinlog.core.call;

import io.twinlog.core.Call;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.Suffix;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The command line's calls about quarantine, to any broker of the cluster that holds it. */
public interface Quarantined {
    /**
     * A saved range of one partition.
     *
     * @param generation see {@link #generationOf}
     * @param pieces where its batches lie in the quarantine topic, in order
     * @param replay what has been replayed; null if nothing was ever tried
     * @param transactions null unless an old writer saved it at its rejoin, in release 0.3.0 or later, or a new writer had aborted them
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
            @Nullable Replay replay,
            @Nullable Transactions transactions) {
        /** Ends the ID of a {@link #partial} range. */
        public static final String PARTIAL = ".partial";

        /** What a link's drops are filed under now. A cut belongs to the generation that its flip begins. */
        public static int generationOf(Link link) {
            return link.phase() == Phase.PROMOTING ? link.state().localBand() : link.generation();
        }

        /** The same records may be dropped again later, from an old disk. */
        public Saved droppedIn(Link now) {
            return filedUnder(now.name(), generationOf(now));
        }

        public Saved filedUnder(String linkName, int linkGeneration) {
            return new Saved(
                    id,
                    linkName,
                    linkGeneration,
                    timeMs,
                    topicId,
                    range,
                    records,
                    bytes,
                    storePartition,
                    pieces,
                    replay,
                    transactions);
        }

        public Saved with(Replay progress) {
            return new Saved(
                    id,
                    link,
                    generation,
                    timeMs,
                    topicId,
                    range,
                    records,
                    bytes,
                    storePartition,
                    pieces,
                    progress,
                    transactions);
        }

        /** See {@link Transactions}. */
        public @Nullable Map<Long, String> abortedHere() {
            return transactions == null ? null : transactions.abortedHere();
        }

        /**
         * Whether it has what a lossy failover aborted below its cut, as the new writer saved it. Only the old writer knows the rest of
         * those transactions and their outcomes, so these records are neither counted nor replayed.
         */
        public boolean partial() {
            return id.endsWith(PARTIAL);
        }

        /** Whether a replay began that has not reported its end. */
        public boolean replayUnfinished() {
            return replay != null && replay.unfinishedFrom() != null;
        }
    }

    /**
     * What completes a range's committed and open transactions. The sets hold producer IDs.
     *
     * @param key what the keys of the pieces start with
     * @param pieces where their batches from before the range lie in the quarantine topic, in order
     * @param records how many records those batches hold
     * @param committers those with a committed or open transaction in the range
     * @param unmarked those whose last transaction had committed, but had no marker in this partition yet
     * @param expired those of which retention had already removed records
     * @param abortedHere null unless the new writer saved them, having aborted them at a flip. Then it has the
     *     transactional ID of each producer ID that a coordinator knew
     */
    record Transactions(
            String key,
            List<Long> pieces,
            long records,
            Set<Long> committers,
            Set<Long> unmarked,
            Set<Long> expired,
            @Nullable Map<Long, String> abortedHere) {
        public Transactions(
                String key,
                List<Long> pieces,
                long records,
                Set<Long> committers,
                Set<Long> unmarked,
                Set<Long> expired) {
            this(key, pieces, records, committers, unmarked, expired, null);
        }

        /** Of a range that a follower of the old writer dropped. It is no suffix of the partition, and has no transactions. */
        public static final Transactions OF_A_TAIL = new Transactions("", List.of(), 0, Set.of(), Set.of(), Set.of());
    }

    /**
     * @param done the offsets that were replayed: the start and end of each run, in turn
     * @param unfinishedFrom the writer's log end when a replay began that has not reported its end; otherwise null
     * @param lowestFrom the lowest such end of any replay; null before release 0.3.1
     * @param generation the writer's when {@code done} was true; null before release 0.3.1
     * @param topicId of the topic that the first replay wrote to; null before release 0.3.1
     */
    record Replay(
            List<Long> done,
            @Nullable Long unfinishedFrom,
            @Nullable Long lowestFrom,
            @Nullable Integer generation,
            @Nullable UUID topicId) {
        public Replay(List<Long> done, @Nullable Long unfinishedFrom) {
            this(done, unfinishedFrom, null, null, null);
        }

        public static List<Long> runs(LongStream offsets) {
            List<Long> runs = new ArrayList<>();
            offsets.sorted().forEachOrdered(offset -> {
                if (!runs.isEmpty() && runs.get(runs.size() - 1) >= offset) {
                    runs.set(runs.size() - 1, offset + 1);
                } else {
                    Collections.addAll(runs, offset, offset + 1);
                }
            });
            return runs;
        }

        public LongStream offsets() {
            return IntStream.range(0, done.size() / 2)
                    .boxed()
                    .flatMapToLong(run -> LongStream.range(done.get(2 * run), done.get(2 * run + 1)));
        }

        /** A replay that was overtaken must not erase the other's progress. A later generation has judged it all anew. */
        public Replay over(@Nullable Replay stored) {
            if (stored == null) {
                return this;
            }
            int order =
                    generation == null ? 0 : generation.compareTo(Objects.requireNonNullElse(stored.generation, -1));
            return new Replay(
                    order == 0 ? runs(LongStream.concat(offsets(), stored.offsets())) : order > 0 ? done : stored.done,
                    unfinishedFrom,
                    Stream.of(lowestFrom, stored.lowestFrom)
                            .filter(Objects::nonNull)
                            .min(Long::compare)
                            .orElse(null),
                    order > 0 ? generation : stored.generation,
                    stored.topicId);
        }
    }

    /**
     * @param link null for every link
     * @param partial whether to list {@link Saved#partial} ranges too; absent before 0.5.1
     */
    record ListQuarantine(@Nullable String link, boolean partial) implements Call<Listing> {}

    record Listing(List<Saved> ranges) {}

    /** Needs READ on the topic that the records came from. */
    record ReadQuarantine(int storePartition, long piece) implements Call<Piece> {}

    record LocatePieces() implements Call<PieceLeaders> {}

    /** @param leaders by partition of the quarantine topic, its leader's address on the caller's listener */
    record PieceLeaders(Map<Integer, String> leaders) {}

    /** Whole batches, as they were in the log. */
    record Piece(String savedId, String topic, byte[] batches) {}

    /**
     * What the groups of one coordinator had committed beyond the cuts, as an old writer noted it at its rejoin.
     *
     * @param byGroup from each cut up to the group's offset
     */
    record Reads(String link, int generation, Map<String, List<Suffix>> byGroup) {}

    record ListReads() implements Call<AllReads> {}

    /** All that is noted beside the ranges. */
    record AllReads(List<Reads> reads, List<Producers> producers, List<Purged> purged, List<Testimony> testimonies) {
        public AllReads {
            producers = Objects.requireNonNullElse(producers, List.of());
            purged = Objects.requireNonNullElse(purged, List.of());
            testimonies = Objects.requireNonNullElse(testimonies, List.of());
        }
    }

    /**
     * A broker's word, at an old writer's rejoin, that it has all that it wrote except where the history says otherwise.
     *
     * @param holders the brokers that had replicas of the link's topics or of the transaction log
     */
    record Testimony(String link, int generation, int broker, Set<Integer> holders) {}

    /**
     * The transactional IDs of one coordinator, as an old writer noted them at its rejoin.
     *
     * @param producers the producer IDs that a transactional ID has had come oldest first
     * @param seesPowerFailures whether the history would show any that its brokers had, as from release 0.3.1
     */
    record Producers(
            String link, int generation, int coordinator, List<Producer> producers, boolean seesPowerFailures) {}

    /**
     * @param epoch the latest that its coordinator knew of
     * @param committedEpoch the producer epoch of its last transaction's records if that committed, or else -1
     * @param committedUnnumbered whether its last transaction committed in version 1. Records without a marker may then
     *     be that one's, or an earlier one's whose marker a power failure took, so no epoch is given.
     * @param lastCommits by topic-partition, the epoch of the last commit marker due there. In transaction version 1
     *     it is -1, and before release 0.3.1 absent.
     * @param partial null if {@code lastCommits} has all of its commits, and in a note of release 0.3.0
     */
    record Producer(
            String transactionalId,
            long id,
            long previousId,
            int epoch,
            int committedEpoch,
            boolean committedUnnumbered,
            Map<String, Integer> lastCommits,
            @Nullable Partial partial) {
        /** In {@code lastCommits}, which keeps the latest. */
        public static final int MOST_PARTITIONS = 1000;
    }

    /**
     * How far back a producer's list of partitions reaches.
     *
     * @param fromEpoch it has every commit whose records have this epoch or a later one
     * @param commits by topic-partition, how many of the last version 1 commits there it has
     */
    record Partial(int fromEpoch, Map<String, Integer> commits) {}

    /** The producers whose lost transactions are no longer whole, since a range was purged. */
    record Purged(String link, int generation, Set<Long> producers) {}

    /** Puts a run of {@code quarantine replay} in the history, when it starts to write and again when it ends. */
    record NoteReplayRun(UUID id, String link, int generation, long records, boolean finished) implements Call<Done> {}

    record NoteReplay(Saved range) implements Call<Done> {}

    /** @param evenUnfinished also ranges whose replay was interrupted */
    record PurgeQuarantine(Set<String> ids, boolean evenUnfinished) implements Call<Listing> {}
}
