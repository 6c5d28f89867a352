package io.twinlog.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.point.Marks;
import io.twinlog.core.sync.Leaving.Stage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Producers write transactions to a topic of two partitions and to one that stays, each on a broker of its own, while the
 * first is deleted. Where the deletion counts as covered, a failover at that moment must keep all that wrote the topic.
 */
class LeavingSimulationTest {
    private static final int SEEDS = 300;

    enum Weakening {
        NONE,
        /** Writes go on after the ends are read. */
        NO_FENCE,
        OPEN_TRANSACTIONS_ARE_IGNORED,
        /** It is enough that the topic's own records have arrived. */
        ARRIVAL_COUNTS_AS_COVERED,
        /** Producers that never pause then keep it from being covered at all. */
        TRANSACTIONS_BEGIN_WHILE_IT_DRAINS
    }

    enum Result {
        COVERED,
        KEPT_ON_THE_WRITER,
        LOST
    }

    @Test
    void aTopicThatCountsAsCoveredLosesNothing() {
        assertThat(results(Weakening.NONE)).containsOnly(Result.COVERED);
    }

    @Test
    void aStandbyThatStandsStillIsNotWaitedFor() {
        World world = new World(1, Weakening.NONE);
        world.stuck = true;
        assertThat(world.delete()).isEqualTo(Result.KEPT_ON_THE_WRITER);
        assertThat(Duration.ofNanos(world.nanos())).isLessThan(Duration.ofSeconds(10));
    }

    @ParameterizedTest
    @EnumSource(names = {"NO_FENCE", "OPEN_TRANSACTIONS_ARE_IGNORED", "ARRIVAL_COUNTS_AS_COVERED"})
    void aWeakenedFormLoses(Weakening weakening) {
        assertThat(results(weakening)).contains(Result.LOST);
    }

    @Test
    void withoutDrainingABusyTopicNeverComesToRest() {
        assertThat(results(Weakening.TRANSACTIONS_BEGIN_WHILE_IT_DRAINS)).contains(Result.KEPT_ON_THE_WRITER);
    }

    private static List<Result> results(Weakening weakening) {
        return IntStream.range(0, SEEDS)
                .mapToObj(seed -> new World(seed, weakening).delete())
                .toList();
    }

    private static final class Transaction {
        final List<Integer> unwritten = new ArrayList<>(List.of(0, 1, World.STAYING));
        final List<Integer> unmarked = new ArrayList<>();
        final Map<Integer, Long> markers = new HashMap<>();
        boolean hasTopic;
    }

    private static final class World implements Leaving.Pair {
        static final int STAYING = 2;
        static final List<PartitionId> TOPIC =
                List.of(new PartitionId(new UUID(0, 1), 0), new PartitionId(new UUID(0, 1), 1));

        final Random random;
        final Weakening weakening;
        final Stage[] stages = {Stage.OPEN, Stage.OPEN, Stage.OPEN};
        final long[] ends = new long[3];
        final long[] copied = new long[3];
        final Transaction[] running;
        final List<Transaction> all = new ArrayList<>();
        long ticks;
        boolean stuck;

        World(int seed, Weakening weakening) {
            random = new Random(seed * 7919L);
            this.weakening = weakening;
            running = new Transaction[1 + random.nextInt(8)];
        }

        Result delete() {
            run(20 + random.nextInt(50));
            Leaving.Outcome outcome = Leaving.run(this, Set.copyOf(TOPIC), Duration.ofSeconds(20));
            run(random.nextInt(10));
            boolean kept = copied[0] == ends[0]
                    && copied[1] == ends[1]
                    && all.stream().filter(each -> each.unwritten.isEmpty()).allMatch(this::isCovered);
            return !outcome.covered() ? Result.KEPT_ON_THE_WRITER : kept ? Result.COVERED : Result.LOST;
        }

        void run(int steps) {
            for (int i = 0; i < steps; i++) {
                ticks++;
                IntStream.range(0, running.length)
                        .filter(producer -> random.nextBoolean())
                        .forEach(this::step);
                if (random.nextInt(4) == 0 && !isClosed(0)) {
                    ends[0]++;
                }
                for (int log = 0; log < ends.length && !stuck; log++) {
                    copied[log] = Math.min(ends[log], copied[log] + random.nextInt(log == STAYING ? 2 : 4));
                }
            }
        }

        void step(int producer) {
            Transaction now = running[producer];
            if (now == null || now.markers.size() == ends.length) {
                running[producer] = new Transaction();
                Collections.shuffle(running[producer].unwritten, random);
                all.add(running[producer]);
            } else if (now.unwritten.isEmpty()) {
                int log = now.unmarked.remove(random.nextInt(now.unmarked.size()));
                now.markers.put(log, ends[log]++);
            } else if (now.unwritten.get(0) != STAYING && !now.hasTopic) {
                now.hasTopic =
                        stages[STAYING] == Stage.OPEN || weakening == Weakening.TRANSACTIONS_BEGIN_WHILE_IT_DRAINS;
            } else if (!isClosed(now.unwritten.get(0))) {
                ends[now.unwritten.get(0)]++;
                now.unmarked.add(now.unwritten.remove(0));
            }
        }

        boolean isClosed(int log) {
            return log != STAYING && stages[log] == Stage.CLOSED && weakening != Weakening.NO_FENCE;
        }

        boolean isCovered(Transaction each) {
            return each.markers.size() == ends.length
                    && each.markers.entrySet().stream().allMatch(marker -> marker.getValue() < copied[marker.getKey()]);
        }

        /** The broker of the topic that stays is the coordinator. Time passes between the brokers. */
        @Override
        public Leaving.Ends hold(Stage stage) {
            Map<PartitionId, Mark> marks = new HashMap<>();
            boolean busy = false;
            List<Integer> brokers = new ArrayList<>(List.of(0, 1, STAYING));
            Collections.shuffle(brokers, random);
            for (int broker : brokers) {
                run(random.nextInt(3));
                stages[broker] = stage;
                if (broker != STAYING) {
                    marks.put(TOPIC.get(broker), new Mark(ends[broker], 0, ends[broker]));
                    busy |= all.stream().anyMatch(each -> each.unmarked.contains(broker));
                }
            }
            return new Leaving.Ends(
                    new Marks(marks), busy && weakening != Weakening.OPEN_TRANSACTIONS_ARE_IGNORED, Set.of());
        }

        @Override
        public OptionalLong lacking(Marks asked) {
            run(random.nextInt(5));
            long lacking = 0;
            for (int log = 0; log < TOPIC.size(); log++) {
                long kept = copied[log];
                for (Transaction each : all) {
                    if (!isCovered(each) && weakening != Weakening.ARRIVAL_COUNTS_AS_COVERED) {
                        kept = Math.min(kept, each.markers.getOrDefault(log, kept));
                    }
                }
                lacking += Math.max(0, asked.byPartition().get(TOPIC.get(log)).offset() - kept);
            }
            return OptionalLong.of(lacking);
        }

        @Override
        public long nanos() {
            return Duration.ofMillis(10 * ticks).toNanos();
        }

        @Override
        public void pause() {
            run(5);
        }
    }
}
