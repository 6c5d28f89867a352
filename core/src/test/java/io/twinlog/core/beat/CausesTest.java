package io.twinlog.core.beat;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CausesTest {
    private static final PartitionId OFFSETS = new PartitionId(Shadow.OFFSETS.pointId(), 0);
    private static final PartitionId INPUT = new PartitionId(new UUID(1, 1), 0);
    private static final PartitionId RESULTS = new PartitionId(new UUID(1, 1), 1);
    private static final List<PartitionId> ALL = List.of(OFFSETS, INPUT, RESULTS);
    private static final long NO_COMMITS = Long.MAX_VALUE;
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

    private final Set<PartitionId> unprotected = new HashSet<>();
    private final Causes causes = new Causes(1, partition -> !unprotected.contains(partition));

    @Test
    void nothingIsKeptOrSafeWithoutAllThatWasAcknowledgedBeforeIt() {
        for (int seed = 0; seed < 200; seed++) {
            new Run(seed).check();
        }
    }

    @Test
    void aCopyWithOtherRecordsAtTheSameOffsetsIsNotLevel() {
        causes.copied(RESULTS, at(0, 10, 1), 0);
        beat(1, RESULTS, at(0, 10, 1));
        beat(2, RESULTS, at(0, 8, 2));
        assertThat(causes.keptUntil(NO_COMMITS)).isEqualTo(SECOND);

        causes.copied(RESULTS, at(0, 8, 2), 0);
        assertThat(causes.keptUntil(NO_COMMITS)).isEqualTo(2 * SECOND);
    }

    @Test
    void startsThatKeepMovingAreOwedOnlySinceTheLastOneThatWasTaken() {
        causes.copied(INPUT, at(0, 10, 1), 0);
        beat(1, INPUT, at(0, 10, 1));
        beat(2, INPUT, at(3, 10, 1));
        beat(3, INPUT, at(6, 10, 1));
        assertThat(causes.owed.takenUntil()).hasValue(SECOND);

        causes.copied(INPUT, at(3, 10, 1), 0);
        assertThat(causes.owed.takenUntil()).hasValue(2 * SECOND);
        causes.copied(INPUT, at(6, 10, 1), 0);
        assertThat(causes.owed.takenUntil()).isEmpty();
    }

    @Test
    void aCopyThatIsMadeAgainHasShrunkUntilItHasAllThatItHad() {
        causes.copied(RESULTS, at(0, 10, 1), 0);
        beat(1, RESULTS, at(0, 12, 1));
        causes.copied(RESULTS, at(0, 11, 1), 0);
        Track track = causes.tracks.all().get(RESULTS);
        assertThat(track.hasShrunk()).isFalse();

        causes.copied(RESULTS, at(0, 3, 1), 0);
        assertThat(track.hasShrunk()).isTrue();
        causes.copied(RESULTS, at(0, 11, 1), 0);
        assertThat(track.hasShrunk()).isFalse();
    }

    @Test
    void anUnprotectedPartitionHoldsThingsUpOnceItsCopyIsPastWhatPrecededTheLink() {
        int linked = EpochBands.firstEpoch(1);
        unprotected.add(RESULTS);
        beat(1, INPUT, at(0, 0, -1));
        beat(2, RESULTS, at(0, 10, linked));
        causes.copied(RESULTS, at(0, 3, 1), 0);
        beat(20, RESULTS, at(0, 11, linked));
        assertThat(causes.protectedUntil(NO_COMMITS)).isEqualTo(20 * SECOND);

        causes.copied(RESULTS, at(0, 4, linked), 0);
        assertThat(causes.protectedUntil(NO_COMMITS)).isEqualTo(SECOND);
    }

    @Test
    void aNewPartitionThatNoLeaderCopiesHoldsThingsUp() {
        unprotected.add(RESULTS);
        beat(1, INPUT, at(0, 0, -1));
        beat(2, RESULTS, at(0, 10, EpochBands.firstEpoch(1)));
        beat(20, INPUT, at(0, 0, -1));
        assertThat(causes.protectedUntil(NO_COMMITS)).isEqualTo(SECOND);

        beat(21, RESULTS, Extent.UNKNOWN);
        assertThat(causes.protectedUntil(NO_COMMITS)).isEqualTo(SECOND);
    }

    @Test
    void offsetsSurviveALossOfPowerOnceThePointHasMarkedWhatCameBefore() {
        Map<PartitionId, Mark> point = new HashMap<>(Map.of(RESULTS, new Mark(4, 1, 4)));
        beat(1, RESULTS, at(0, 10, 1));
        MarkedOffsets marked = new MarkedOffsets(causes, point::get);
        beat(2, RESULTS, at(0, 20, 1));
        assertThat(marked.unmarked()).containsExactly(RESULTS);
        point.put(RESULTS, new Mark(10, 1, 10));
        assertThat(marked.unmarked()).isEmpty();

        // An unclean election takes the end that they waited for.
        marked = new MarkedOffsets(causes, point::get);
        beat(3, RESULTS, at(0, 9, 2));
        assertThat(marked.unmarked()).containsExactly(RESULTS);
        point.put(RESULTS, new Mark(9, 2, 9));
        assertThat(marked.unmarked()).isEmpty();
    }

    @Test
    void anUnprotectedPartitionCountsInTheLossButHoldsUpNothingForLong() {
        unprotected.add(RESULTS);
        beat(1, INPUT, at(0, 0, -1));
        beat(2, RESULTS, at(0, 10, 1));
        assertThat(causes.protectedUntil(NO_COMMITS)).isEqualTo(SECOND);

        beat(20, RESULTS, at(0, 11, 1));
        assertThat(causes.protectedUntil(NO_COMMITS)).isEqualTo(20 * SECOND);
        assertThat(causes.keptUntil(NO_COMMITS)).isEqualTo(SECOND);
    }

    /** Expected to fail; journal/caveats-of-the-manual.md says why. */
    @Test
    void knownIssueBehindAStalledPartitionDeletionsGiveUp() {
        causes.copied(INPUT, at(0, 10, 1), 0);
        beat(1, RESULTS, at(0, 10, 1));
        beat(2, OFFSETS, at(0, 1, 1));
        beat(3, INPUT, at(10, 10, 1));
        assertThat(causes.releaseStarts(causes.protectedUntil(NO_COMMITS), false, 60 * SECOND))
                .isEmpty();
        assertThat(causes.starts.safe()).isEmpty();

        beat(3600, RESULTS, at(0, 10, 1));
        assertThat(causes.releaseStarts(causes.protectedUntil(NO_COMMITS), false, 3600 * SECOND))
                .containsExactly(INPUT);
        assertThat(causes.starts.safe()).isEqualTo(Map.of(INPUT, 10L));
        assertThat(causes.offsets.release(causes.protectedUntil(NO_COMMITS))).isFalse();
    }

    /** The same. */
    @Test
    void knownIssueDeletionsGiveUpSoonerWhenADiskIsAboutToFill() {
        causes.copied(INPUT, at(0, 10, 1), 0);
        beat(1, RESULTS, at(0, 10, 1));
        beat(3, INPUT, at(10, 10, 1));
        long until = causes.protectedUntil(NO_COMMITS);

        assertThat(causes.releaseStarts(until, true, 8 * SECOND)).isEmpty();
        assertThat(causes.releaseStarts(until, false, 20 * SECOND)).isEmpty();
        assertThat(causes.releaseStarts(until, true, 20 * SECOND)).containsExactly(INPUT);
        assertThat(causes.starts.safe()).isEqualTo(Map.of(INPUT, 10L));
    }

    @Test
    void aBacklogOfAnHourSeemsAnEighthOlderAtMost() {
        for (int second = 0; second <= 3600; second++) {
            beat(second, RESULTS, at(0, second, 1));
        }
        causes.copied(RESULTS, at(0, 1800, 1), 0);
        assertThat(causes.keptUntil(NO_COMMITS) / SECOND).isBetween(1800L - 3600 / 8, 1800L);
    }

    private void beat(int second, PartitionId partition, Extent extent) {
        causes.written(Map.of(partition, extent), Set.of(), second * SECOND, second * SECOND + 1);
    }

    private static Extent at(long start, long end, int epoch) {
        return Extent.written(start, end, epoch);
    }

    /** Writes, purges, copying and the parts of each beat, in any order. Partitions move and reports get lost. */
    private static final class Run {
        private record Write(PartitionId partition, long offset, long nanos) {}

        private final int seed;
        private final Random random;
        private final Causes causes = new Causes(1, partition -> true);
        private final Received received = new Received();
        private final List<Sent> brokers = List.of(new Sent(0), new Sent(1_000_000));
        private final List<Write> writes = new ArrayList<>();
        private final Map<PartitionId, Long> ends = new HashMap<>();
        private final Map<PartitionId, Long> copied = new HashMap<>();
        private final Map<Long, Long> purgedAt = new HashMap<>();
        private long start;
        private long now;

        Run(int seed) {
            this.seed = seed;
            random = new Random(seed);
        }

        void check() {
            for (int i = 0; i < 60; i++) {
                beat(true);
                copy(ALL.get(random.nextInt(ALL.size())), random.nextInt(8));
            }
            for (int i = 0; i < 4; i++) {
                beat(false);
                ALL.forEach(partition -> copy(partition, 1000));
            }
            assertThat(causes.isAtRest()).as("seed %d", seed).isTrue();
            assertThat(causes.offsets.safe().getOrDefault(OFFSETS, Mark.START).offset())
                    .isEqualTo(end(OFFSETS));
        }

        private void beat(boolean busy) {
            long asked = ++now;
            int shift = busy && random.nextInt(8) == 0 ? 1 : 0;
            boolean lost = busy && random.nextInt(10) == 0;
            for (int broker = 0; broker < brokers.size(); broker++) {
                Map<PartitionId, Extent> led = new HashMap<>();
                for (int i = 0; i < ALL.size(); i++) {
                    work(busy);
                    PartitionId partition = ALL.get(i);
                    if ((i + shift) % brokers.size() == broker) {
                        Extent extent = at(partition.equals(INPUT) ? start : 0, end(partition), 1);
                        led.put(partition, busy && random.nextInt(20) == 0 ? Extent.UNKNOWN : extent);
                    }
                }
                var changes = brokers.get(broker).next(received.numbers().get(broker), led);
                if (!lost) {
                    received.add(broker, changes);
                }
            }
            if (!lost) {
                Set<PartitionId> gone = new HashSet<>();
                causes.written(received.take(Set.of(0, 1), gone), gone, asked, ++now);
            }
        }

        private void work(boolean busy) {
            PartitionId partition = ALL.get(random.nextInt(ALL.size()));
            if (busy && random.nextBoolean()) {
                writes.add(new Write(partition, ends.merge(partition, 1L, Long::sum) - 1, ++now));
            } else if (busy && random.nextInt(10) == 0) {
                start = copied.getOrDefault(INPUT, 0L);
                purgedAt.putIfAbsent(start, ++now);
            }
        }

        private void copy(PartitionId partition, int records) {
            long end = copied.merge(partition, (long) records, Long::sum);
            copied.put(partition, Math.min(end, end(partition)));
            causes.copied(partition, at(0, Math.min(end, end(partition)), 1), now);
            long until = causes.keptUntil(NO_COMMITS);
            causes.offsets.release(until);
            causes.releaseStarts(until, false, now);

            long safe = causes.offsets.safe().getOrDefault(OFFSETS, Mark.START).offset();
            long effect = Math.max(
                    purgedAt.getOrDefault(causes.starts.safe().getOrDefault(INPUT, -1L), 0L),
                    writes.stream()
                            .filter(write -> write.partition().equals(OFFSETS) && write.offset() < safe)
                            .mapToLong(Write::nanos)
                            .max()
                            .orElse(0));
            assertThat(writes)
                    .as("seed %d", seed)
                    .noneMatch(write -> write.nanos() < Math.max(until, effect)
                            && write.offset() >= copied.getOrDefault(write.partition(), 0L));
        }

        private long end(PartitionId partition) {
            return ends.getOrDefault(partition, 0L);
        }
    }
}
