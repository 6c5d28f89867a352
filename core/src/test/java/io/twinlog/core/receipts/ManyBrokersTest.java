package io.twinlog.core.receipts;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Simulates 48 brokers of a writer. Any log can degrade their link, and it returns only while none lags. Each gets a record of 1 KB a
 * millisecond, unless its broker holds its last write back. Times are in ms.
 */
class ManyBrokersTest {
    private static final int STEP = 100;
    private static final int RECORD = 1000;
    private static final long NEVER = -1;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Broker> brokers = Stream.generate(Broker::new).limit(48).toList();
    private final List<Log> logs =
            brokers.stream().flatMap(broker -> broker.led.stream()).toList();
    private boolean degraded;
    private boolean pushesBack = true;
    private int stallEveryMs = Integer.MAX_VALUE;
    private int longestStallMs;
    private long now;

    private final class Log {
        final Lateness lateness = new Lateness(false, 0);
        final Flow flow = new Flow(0, 0, 0);
        long end;
        long seenEnd;
        long receipt;
        long stillUntil;
        double copiedPerMs = 20;
        boolean held;

        Flow.Look step() {
            if (now >= stillUntil) {
                receipt = Math.min(seenEnd, receipt + (long) (copiedPerMs * STEP));
            }
            lateness.othersMoved(nanos());
            lateness.observe(end, receipt, degraded, Duration.ofSeconds(1), nanos());
            long appended = (end - seenEnd) * RECORD;
            seenEnd = end;
            return flow.look(end, appended, receipt, 0);
        }
    }

    private final class Broker {
        final List<Log> led = Stream.generate(Log::new).limit(8).toList();
        final Pushback<Log, Log> pushback = new Pushback<>(0);

        void step() {
            for (Log log : led) {
                if (!log.held) {
                    log.held = pushesBack && !pushback.admits(log, Map.of(log, STEP * RECORD));
                    log.end += log.held ? 0 : STEP;
                }
            }
            var looks = led.stream().collect(Collectors.toMap(log -> log, Log::step));
            for (Log admitted :
                    pushback.review(new Pushback.Sight<>(looks, Set.of(), Set.of(), degraded), nanos(), now)) {
                admitted.held = false;
                admitted.end += STEP;
            }
            led.forEach(log -> log.lateness.measured(pushback.isClose(log)));
        }
    }

    private long nanos() {
        return TimeUnit.MILLISECONDS.toNanos(now);
    }

    /** When the condition first holds, within ten minutes. */
    private long until(BooleanSupplier condition) {
        while (now < 600_000) {
            now += STEP;
            if (now % stallEveryMs == 0) {
                Log slow = logs.get(random.nextInt(logs.size()));
                slow.stillUntil = now + random.nextInt(longestStallMs / 2, longestStallMs);
            }
            brokers.forEach(Broker::step);
            if (condition.getAsBoolean()) {
                return now;
            }
        }
        return NEVER;
    }

    /** The standby is away for the first three seconds. */
    private long untilItReturns() {
        degraded = true;
        logs.forEach(log -> log.stillUntil = 3000);
        return until(() -> now > 3000 && logs.stream().noneMatch(log -> log.lateness.lagsBehind()));
    }

    private void giveEachBrokerAHotLog() {
        for (Broker broker : brokers) {
            broker.led.get(0).copiedPerMs = random.nextDouble(0.7, 0.95);
            broker.led.get(0).end = random.nextInt(20_000);
        }
    }

    @Test
    void aCopyThatIsSlowNowAndThenDegradesNothing() {
        stallEveryMs = 10_000;
        longestStallMs = 5500;
        assertThat(until(() -> logs.stream().anyMatch(log -> log.lateness.isOverdue())))
                .isEqualTo(NEVER);
    }

    @Test
    void theLinkReturnsThoughSomeCopyIsAlwaysASecondBehind() {
        stallEveryMs = STEP;
        longestStallMs = 2400;
        assertThat(untilItReturns()).isBetween(5000L, 10_000L);
    }

    @Test
    void aLogThatLagsForAMomentSlowsNoOther() {
        degraded = true;
        stallEveryMs = 5000;
        longestStallMs = 5500;
        assertThat(until(() -> logs.stream().anyMatch(log -> log.held && now > log.stillUntil + 1000)))
                .isEqualTo(NEVER);
    }

    @Test
    void theLinkReturnsThoughEveryBrokerHasALogThatIsTooHotForItsConnection() {
        giveEachBrokerAHotLog();
        assertThat(untilItReturns()).isBetween(20_000L, 75_000L);
    }

    @Test
    void itWouldNotIfNoWriteWereHeldBack() {
        pushesBack = false;
        giveEachBrokerAHotLog();
        assertThat(untilItReturns()).isEqualTo(NEVER);
    }
}
