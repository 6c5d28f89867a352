package io.twinlog.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Outlasting;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.point.Marks;
import java.time.Duration;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The real {@link DeletionSteps} delete a topic under writes and one long transaction, while drivers die or sleep past their
 * holds and the line is cut. After every tick, a lossless failover must find the topic whole or gone.
 */
class DeletionSimulationTest {
    private static final int SEEDS = 300;

    enum Weakening {
        NONE,
        WRITER_DELETES_FIRST,
        HOLDS_ARE_TRUSTED,
        OPEN_TRANSACTIONS_ARE_NOT_NOTED
    }

    enum Broken {
        HALF_DELETED,
        RECORDS_IN_NO_COPY,
        COMMIT_IN_NO_COPY
    }

    @Test
    void theTopicIsWholeOrGoneAndACopyHasAll() {
        assertThat(broken(Weakening.NONE)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "WRITER_DELETES_FIRST, HALF_DELETED",
        "HOLDS_ARE_TRUSTED, RECORDS_IN_NO_COPY",
        "OPEN_TRANSACTIONS_ARE_NOT_NOTED, COMMIT_IN_NO_COPY"
    })
    void aWeakenedFormBreaksItsPromise(Weakening weakening, Broken promise) {
        assertThat(broken(weakening)).containsExactly(promise);
    }

    private static Set<Broken> broken(Weakening weakening) {
        return IntStream.range(0, SEEDS)
                .boxed()
                .flatMap(seed -> new World(seed, weakening).deleteTopic().stream())
                .collect(Collectors.toSet());
    }

    private static final class World implements DeletionSteps.Writer, Leaving.Pair {
        static final TopicSpec TOPIC = new TopicSpec("pay", new UUID(0, 1), 1, 1, Map.of(), List.of(0));
        static final PartitionId LOG = new PartitionId(TOPIC.id(), 0);
        static final long PRODUCER = 7;
        static final Duration TICK = Duration.ofMillis(100);
        static final int HOLD_TICKS = 100;

        final Random random;
        final Weakening weakening;
        final Set<Broken> broken = EnumSet.noneOf(Broken.class);
        final long commitTick;
        long ticks;
        long closedUntil;
        long cutUntil;
        boolean degraded;
        Deletion stored = new Deletion(1, TOPIC.id(), false, null, null);

        /** The transaction's record is at offset 0. */
        long end = 1;

        long marker = Long.MAX_VALUE;
        long lastEndRead;
        boolean onWriter = true;
        boolean ownCopy;
        long copied;
        boolean onStandby = true;

        World(int seed, Weakening weakening) {
            random = new Random(seed * 7919L);
            this.weakening = weakening;
            commitTick = 1 + random.nextInt(120);
        }

        Set<Broken> deleteTopic() {
            while (onWriter) {
                try {
                    if (stored.decided()) {
                        DeletionSteps.finish(this, Map.of(TOPIC, stored));
                    } else {
                        DeletionSteps.decide(this, Map.of(TOPIC, stored));
                    }
                } catch (NoAnswer nextDriver) {
                    run(random.nextInt(2 * HOLD_TICKS));
                }
            }
            run(2 * HOLD_TICKS);
            if (!ownCopy && copied < end) {
                broken.add(Broken.RECORDS_IN_NO_COPY);
            }
            Outlasting noted = stored.outlasting();
            if (marker >= end
                    && (noted == null
                            || !noted.withCommits(Set.of(PRODUCER)).commits(0, ownCopy ? end : copied, PRODUCER, 0))) {
                broken.add(Broken.COMMIT_IN_NO_COPY);
            }
            return broken;
        }

        void run(int steps) {
            for (int i = 0; i < steps; i++) {
                ticks++;
                if (onWriter && ticks == commitTick) {
                    marker = end++;
                } else if (onWriter && !stored.decided() && ticks > closedUntil) {
                    end += random.nextInt(2);
                }
                cutUntil = random.nextInt(200) == 0 ? ticks + random.nextInt(2 * HOLD_TICKS) : cutUntil;
                degraded |= ticks < cutUntil && random.nextInt(HOLD_TICKS) == 0;
                if (onStandby && onWriter && ticks >= cutUntil) {
                    copied = Math.min(end, copied + random.nextInt(4));
                }
                // The tombstones of its offsets cross at once, and its markers are dropped.
                if (onStandby && !onWriter && !degraded) {
                    broken.add(Broken.HALF_DELETED);
                }
                onStandby &= !(stored.decided() && ticks >= cutUntil && random.nextInt(10) == 0);
            }
        }

        /** Before each step takes effect, the driver may die, or sleep for longer than a hold lasts. */
        void step() {
            run(random.nextInt(100) == 0 ? 2 * HOLD_TICKS : random.nextInt(2));
            if (random.nextInt(100) == 0) {
                throw new NoAnswer("the driver has died");
            }
        }

        @Override
        public Leaving.Pair pair(Collection<TopicSpec> topics) {
            return this;
        }

        @Override
        public Map<String, List<Outlasting.Transaction>> unfinished(Collection<TopicSpec> topics) {
            step();
            return ticks >= commitTick || weakening == Weakening.OPEN_TRANSACTIONS_ARE_NOT_NOTED
                    ? Map.of()
                    : Map.of(TOPIC.name(), List.of(new Outlasting.Transaction("payer", 0, PRODUCER, 0, 60_000)));
        }

        @Override
        public void store(Map<TopicSpec, Deletion> decided) {
            step();
            run(random.nextInt(4) == 0 ? 2 * HOLD_TICKS : 0);
            stored = Objects.requireNonNull(decided.get(TOPIC));
        }

        @Override
        public void awaitStandby() {
            while (onStandby && !degraded && weakening != Weakening.WRITER_DELETES_FIRST) {
                step();
            }
        }

        @Override
        public void keepOwn(List<TopicSpec> topics, Leaving.Ends ends) {
            delete(topics);
            ownCopy = true;
        }

        @Override
        public void delete(Collection<TopicSpec> topics) {
            step();
            onWriter = false;
        }

        @Override
        public Leaving.Ends hold(Leaving.Stage stage) {
            step();
            closedUntil = stage == Leaving.Stage.CLOSED ? ticks + HOLD_TICKS : 0;
            lastEndRead = stored.decided() && weakening == Weakening.HOLDS_ARE_TRUSTED ? lastEndRead : end;
            boolean busy = ticks < commitTick;
            return new Leaving.Ends(
                    new Marks(Map.of(LOG, new Mark(lastEndRead, 0, lastEndRead))),
                    busy,
                    busy ? Set.of(TOPIC.id()) : Set.of());
        }

        @Override
        public OptionalLong lacking(Marks asked) {
            step();
            return ticks < cutUntil
                    ? OptionalLong.empty()
                    : OptionalLong.of(Math.max(0, asked.byPartition().get(LOG).offset() - copied));
        }

        @Override
        public long nanos() {
            return TICK.toNanos() * ticks;
        }

        @Override
        public void pause() {
            run(1);
        }
    }
}
