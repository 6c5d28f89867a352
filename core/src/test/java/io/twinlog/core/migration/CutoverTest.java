package io.twinlog.core.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.migration.FencePlan.Level;
import io.twinlog.core.migration.Migration.Step;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Cut-overs against a model of a source, with drivers that die or pause between any two calls. */
class CutoverTest {
    private static final int SEEDS = 2_000;
    private static final MigrationCalls.OrderCutover TERMS = new MigrationCalls.OrderCutover(false, 1_000, 6_000);

    private enum Weakening {
        NO_PROOF,
        NO_DRAIN,
        NO_COMPARISON,
        NO_SYNC,
        NO_MENDING,
        NO_SECOND_LIFTING,
        NO_SECOND_FENCE,
        NO_MARK_OF_THE_OPENING,
        NO_OUTCOMES,
        NO_WALL_CLOCK
    }

    @Test
    void everyOrderEndsWithOneWriterAndNothingLostOrTorn() {
        assertThat(IntStream.range(0, SEEDS).mapToObj(seed -> new World(seed, Set.of()).run()))
                .containsOnly(Step.OPEN, Step.COPYING, Step.ABORTED);
    }

    @Test
    void aLateLiftingLeavesTheNextCutoversSourceFenced() {
        IntStream.range(0, SEEDS).forEach(seed -> new World(seed, Set.of()).runTwice());
    }

    @Test
    void aRestoredBackupLeavesTheFenceOfTheCutoverThatItForgot() {
        assertThat(IntStream.range(0, SEEDS)
                        .mapToObj(seed -> new World(seed, Set.of()))
                        .filter(World::runTwice))
                .isNotEmpty();
    }

    /** Expected to fail; journal/bugs/backup-revives-a-migration.md says why. */
    @Test
    void knownIssueARestoredBackupLiftsAFenceThatItsMigrationHasNotMarked() {
        assertThatThrownBy(() -> IntStream.range(0, SEEDS)
                        .forEach(seed -> new World(seed, Set.of(Weakening.NO_MARK_OF_THE_OPENING)).runTwice()))
                .hasMessageContaining("after a restore");
    }

    @Test
    void anUnforeseenFailureBehindTheFenceEndsWithTheTimeout() {
        assertThat(IntStream.range(0, 100).mapToObj(seed -> {
                    World world = new World(seed, Set.of());
                    world.broken = true;
                    return world.run();
                }))
                .containsOnly(Step.COPYING, Step.ABORTED);
    }

    @ParameterizedTest
    @EnumSource
    void eachRuleIsNeeded(Weakening weakening) {
        assertThatThrownBy(() -> IntStream.range(0, SEEDS).forEach(seed -> {
                    World world = new World(seed, Set.of(weakening));
                    world.broken = weakening == Weakening.NO_WALL_CLOCK;
                    world.runTwice();
                }))
                .isInstanceOf(AssertionError.class);
    }

    private static final class Killed extends Error {
        private static final long serialVersionUID = 1L;
    }

    private static final class World implements Cutover.Source, Cutover.Destination {
        private static final PartitionId LOG = new PartitionId(new UUID(0, 1), 0);

        private final int seed;
        private final SplittableRandom random;
        private final Set<Weakening> weakened;
        private Migration stored;
        private Level ordered = Level.NONE;
        private Level enforced = Level.NONE;
        private long end;
        private long copied;
        private long synced;
        private boolean transactionOpen;
        private boolean torn;
        private boolean broken;
        private boolean overtaken;
        private long nanos;

        /** A request for the fence that timed out, and that the source carries out once the order has ended. */
        private Level late;

        /** By offset, whether each marker is a commit's. */
        private final TreeMap<Long, Boolean> markers = new TreeMap<>();

        private long abortedFrom = -1;
        private long fencedNanos;
        private boolean markedOpened;

        World(int seed, Set<Weakening> weakened) {
            this.seed = seed;
            this.weakened = weakened;
            random = new SplittableRandom(seed);
            var choice = new Migration.Choice(List.of(), NameFilter.ALL, NameFilter.ALL, NameFilter.ALL);
            stored = Migration.begin(new Migration.Spec(new UUID(0, 2), choice, "old", 1, List.of()), null)
                    .to(Step.PREPARING, new Migration.Order(TERMS));
        }

        /** Another order after one whose requests may yet arrive. Its lifting then comes after the opening. Returns whether a backup was restored too. */
        boolean runTwice() {
            if (run() == Step.COPYING && stored.lifted() != null) {
                Migration backup = random.nextBoolean()
                        ? stored
                        : stored.to(Step.LIFTING, new Migration.Order(TERMS).fenced(stored.lifted(), 0));
                late = null;
                // The first order is judged before its late request lands.
                torn = false;
                stored = stored.to(Step.PREPARING, new Migration.Order(TERMS));
                assertThat(run() != Step.OPEN || stored.outcome().liftingMayCome())
                        .as("seed %d", seed)
                        .isTrue();
                return stored.step() == Step.OPEN && restore(backup);
            }
            return false;
        }

        private boolean restore(Migration backup) {
            stored = backup;
            drive();
            tidy();
            assertThat(ordered).as("the fence of seed %d after a restore", seed).isEqualTo(Level.EVERYTHING);
            return true;
        }

        Step run() {
            drive();
            assertThat(torn && !overtaken)
                    .as("seed %d tore a transaction", seed)
                    .isFalse();
            if (stored.step() != Step.OPEN) {
                ordered = late == null ? ordered : late;
                tidy();
            } else if (stored.outcome().liftingMayCome()) {
                ordered = Level.NONE;
                tidy();
            }
            if (stored.order() != null && !stored.order().seenAborted().isEmpty()) {
                assertThat(markers.ceilingEntry(abortedFrom).getValue())
                        .as("seed %d names a commit as aborted", seed)
                        .isFalse();
            }
            assertThat(ordered).as("the fence of seed %d", seed).isEqualTo(stored.step().fence);

            return stored.step();
        }

        private Cutover newDriver() {
            return new Cutover(
                    this, this, () -> nanos, () -> weakened.contains(Weakening.NO_WALL_CLOCK) ? 0 : nanos / 1_000_000);
        }

        private void tidy() {
            try {
                if (stored.step() == Step.OPEN) {
                    newDriver().keepFenced(stored);
                } else {
                    newDriver().tidy(stored);
                }
            } catch (Killed | NoAnswer e) {
                tidy();
            }
        }

        private void drive() {
            Cutover driver = newDriver();
            for (int turn = 0; turn < 10_000; turn++) {
                try {
                    if (!weakened.contains(Weakening.NO_MENDING)) {
                        driver.mend();
                    }
                    if (!stored.step().isUnderWay()) {
                        return;
                    }
                    boolean overdue = stored.step() == Step.DRAINING && nanos - fencedNanos > 6_000_000_000L;
                    try {
                        driver.advance(stored);
                    } catch (IllegalStateException e) {
                        assertThat(overdue)
                                .as("seed %d keeps the fence beyond its timeout", seed)
                                .isFalse();
                        throw e;
                    }
                } catch (Killed e) {
                    driver = newDriver();
                } catch (NoAnswer | IllegalStateException e) {
                    nanos += 50_000_000;
                }
            }
            throw new AssertionError("seed " + seed + " hangs while " + stored.step());
        }

        /** Before each call. */
        private void meanwhile() {
            nanos += 100_000_000;
            enforced = random.nextBoolean() ? ordered : enforced;
            torn |= transactionOpen && enforced == Level.EVERYTHING;
            if (enforced == Level.NONE || (transactionOpen && enforced == Level.RECORDS && random.nextInt(20) == 0)) {
                if (transactionOpen) {
                    markers.put(end, true);
                }
                end++;
                transactionOpen = enforced == Level.NONE && random.nextBoolean();
            }
            copied = random.nextInt(8) == 0 ? end : copied;
            int fate = random.nextInt(200);
            if (fate == 0 && stored.step().isUnderWay()) {
                stored = stored.to(Step.ABORTING);
            } else if (fate < 4 && !overtaken) {
                // This driver pauses until another has finished.
                overtaken = true;
                drive();
            } else if (fate < 10 && !overtaken) {
                throw new Killed();
            } else if (fate < 20) {
                throw new NoAnswer("lost");
            }
        }

        @Override
        public FencePlan plan(Migration migration) {
            meanwhile();
            return new FencePlan(Map.of(), true, true, Set.of(), Set.of(), Set.of(), Map.of());
        }

        @Override
        public void impose(Migration migration, FencePlan fence, Level level) {
            meanwhile();
            if (fence != null && level != Level.NONE && random.nextInt(10) == 0) {
                late = level;
                throw new NoAnswer("timed out");
            }
            ordered = fence == null ? ordered : level;
        }

        @Override
        public Set<String> unfenced(Migration migration) {
            meanwhile();
            return ordered == Level.EVERYTHING || weakened.contains(Weakening.NO_SECOND_FENCE)
                    ? Set.of()
                    : Set.of("log");
        }

        @Override
        public boolean hasReturned(FencePlan lifted) {
            meanwhile();
            return ordered != Level.NONE && !weakened.contains(Weakening.NO_SECOND_LIFTING);
        }

        @Override
        public void liftAgain(FencePlan lifted) {
            meanwhile();
            ordered = Level.NONE;
        }

        @Override
        public void markOpened(Migration migration) {
            meanwhile();
            markedOpened = !weakened.contains(Weakening.NO_MARK_OF_THE_OPENING);
        }

        @Override
        public boolean showsOpened(Migration migration) {
            meanwhile();
            return markedOpened;
        }

        @Override
        public void fenceClashingProducers(Migration migration) {}

        @Override
        public void prove(Migration migration) {
            meanwhile();
            if (enforced != migration.step().fence && !weakened.contains(Weakening.NO_PROOF)) {
                throw new NoAnswer("not yet");
            }
        }

        @Override
        public Map<String, Migration.Undecided> openTransactions(
                Migration migration, Map<PartitionId, SourceRange> before) {
            meanwhile();
            if (broken) {
                throw new IllegalStateException("unforeseen");
            }
            return transactionOpen && !weakened.contains(Weakening.NO_DRAIN)
                    ? Map.of(
                            "open",
                            new Migration.Undecided("log", 0, 1, before.get(LOG).end()))
                    : Map.of();
        }

        @Override
        public Map<String, Boolean> outcomes(Map<String, Migration.Undecided> transactions) {
            meanwhile();
            abortedFrom = transactions.get("open").fromOffset();
            var marker = markers.ceilingEntry(abortedFrom);
            return marker == null
                    ? Map.of()
                    : Map.of("open", marker.getValue() && !weakened.contains(Weakening.NO_OUTCOMES));
        }

        @Override
        public Set<String> offsetHolders(Migration migration) {
            return Set.of();
        }

        @Override
        public void abort(Set<String> transactionalIds) {
            meanwhile();
            end += transactionOpen ? 1 : 0;
            transactionOpen = false;
        }

        @Override
        public Map<PartitionId, SourceRange> ranges(Migration migration) {
            meanwhile();
            return Map.of(LOG, new SourceRange(0, end, 0));
        }

        @Override
        public Migration stored() {
            meanwhile();
            return stored;
        }

        @Override
        public void store(Migration current, Migration next) {
            meanwhile();
            if (!current.at().equals(stored.at())) {
                throw new NoAnswer("moved on");
            }
            if (next.step() == Step.OPEN) {
                assertThat(List.of(synced, enforced, transactionOpen))
                        .as("seed %d", seed)
                        .isEqualTo(List.of(end, Level.EVERYTHING, false));
            }
            fencedNanos = next.step() == Step.FENCING ? nanos : fencedNanos;
            stored = next;
            meanwhile();
        }

        @Override
        public Migration prepare(Migration migration) {
            meanwhile();
            return migration;
        }

        @Override
        public void reach(Migration migration, Map<PartitionId, SourceRange> ranges, boolean exactly) {
            meanwhile();
            if (copied < ranges.get(LOG).end() && !(exactly && weakened.contains(Weakening.NO_COMPARISON))) {
                throw new NoAnswer("behind");
            }
        }

        @Override
        public void sync(Migration migration) {
            meanwhile();
            synced = weakened.contains(Weakening.NO_SYNC) ? synced : copied;
        }

        @Override
        public void takeAccess(Migration migration) {
            meanwhile();
        }

        @Override
        public Map<String, Integer> takeOffsets(Migration migration, boolean last) {
            meanwhile();
            return Map.of();
        }
    }
}
