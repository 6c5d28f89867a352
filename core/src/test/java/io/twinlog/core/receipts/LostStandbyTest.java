package io.twinlog.core.receipts;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.receipts.Lateness.Limit;
import io.twinlog.core.receipts.SendReceipts.Heartbeat;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Simulates pairs of brokers. Each writer has a busy log, whose copy is led by its twin and followed by the next two. Times
 * are in ms.
 */
class LostStandbyTest {
    private static final int STEP = 25;
    private static final long NEVER = -1;
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private List<Pair> pairs = List.of();
    private boolean heartbeatIsProgress;
    private boolean oneViewDecides;
    private long now;

    private final class Pair {
        final int id;
        final Progress progress = new Progress(0);
        final Lateness lateness = new Lateness(false, 0);
        final Progress.Sender twin = progress.heard("twin", "twin", 0);
        boolean idle;
        boolean frozen;
        boolean deaf;
        private long heardWriter;
        private long end;
        private long receipt;

        Pair(int id) {
            this.id = id;
        }

        void step(long nanos) {
            end += idle ? 0 : 1;
            heardWriter = deaf ? heardWriter : now;
            if (!frozen) {
                twin.beat(new Heartbeat(id, heartbeatIsProgress ? 0 : now - heardWriter), nanos);
            }
            boolean replicates = IntStream.range(id, id + 3).noneMatch(each -> pairs.get(each % pairs.size()).frozen);
            if (replicates && !deaf && receipt < end) {
                receipt = end;
                progress.moved(twin, twin, nanos);
            }
            lateness.othersMoved(progress.movedNanos(twin));
            lateness.observe(end, receipt, false, PATIENCE, nanos);
        }

        Hearing hearing() {
            return progress.hearing(Stream.of(twin), PATIENCE, MILLISECONDS.toNanos(now));
        }

        boolean degrades() {
            Optional<Limit> passed = lateness.overdue().map(Lateness.Overdue::limit);
            Hearing all = pairs.stream().map(Pair::hearing).reduce(Hearing.NOBODY, Hearing::plus);
            return passed.equals(Optional.of(Limit.STUCK))
                    || (passed.isPresent() && hearing().mayBeLost() && (oneViewDecides ? hearing() : all).isLost());
        }
    }

    /** How long writes wait until the link degrades, once the first so many pairs have had a fault. */
    private long waitAfter(int brokers, int struck, Consumer<Pair> fault) {
        pairs = IntStream.range(0, brokers).mapToObj(Pair::new).toList();
        assertThat(run()).isEqualTo(NEVER);
        pairs.subList(0, struck).forEach(fault);
        return run();
    }

    private long run() {
        for (long start = now; now < start + 15_000; ) {
            now += STEP;
            pairs.forEach(pair -> pair.step(MILLISECONDS.toNanos(now)));
            if (pairs.stream().anyMatch(Pair::degrades)) {
                return now - start;
            }
        }
        return NEVER;
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 12})
    void oneFrozenBrokerHasTenSecondsToBeReplaced(int brokers) {
        assertThat(waitAfter(brokers, 1, pair -> pair.frozen = true)).isBetween(10_000L, 10_100L);
    }

    @Test
    void itWouldHaveOneIfOneBrokersViewDecided() {
        oneViewDecides = true;
        assertThat(waitAfter(3, 1, pair -> pair.frozen = true)).isLessThan(1100);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 12})
    void overHalfOfTheStandbyCostsOneSecond(int brokers) {
        assertThat(waitAfter(brokers, brokers / 2 + 1, pair -> pair.frozen = true))
                .isBetween(1000L, 1100L);
    }

    @Test
    void soDoesALineThatIsCutOnlyTowardsTheStandby() {
        assertThat(waitAfter(3, 3, pair -> pair.deaf = true)).isBetween(1000L, 1100L);
    }

    @Test
    void itWouldCostTenIfAHeartbeatCountedAsProgress() {
        heartbeatIsProgress = true;
        assertThat(waitAfter(3, 3, pair -> pair.deaf = true)).isGreaterThan(10_000);
    }

    @Test
    void idleBrokersTellOfALostStandbyAndOfASoundOne() {
        assertThat(waitAfter(12, 12, pair -> {
                    pair.idle = pair.id > 0;
                    pair.frozen = true;
                }))
                .isBetween(1000L, 1100L);
        assertThat(waitAfter(12, 12, pair -> {
                    pair.idle = pair.id > 0;
                    pair.frozen = !pair.idle;
                }))
                .isGreaterThan(10_000);
    }
}
