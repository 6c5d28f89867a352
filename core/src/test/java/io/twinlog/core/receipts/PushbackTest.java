package io.twinlog.core.receipts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Simulates one broker, whose logs share a line equally. An offset is a byte. No producer waits for its answers. */
class PushbackTest {
    private static final int STEP_MS = 25;
    private static final int MB = 1_000_000;

    private final Pushback<Log, Producer> pushback = new Pushback<>(0);
    private final List<Log> logs = new ArrayList<>();
    private final List<Producer> producers = new ArrayList<>();
    private long bytesASecond = MB;
    private boolean standbyIsAway;
    private long now;
    private long mostLacked;

    private final class Log {
        final Flow flow;
        long end;
        long seenEnd;
        long receipt;

        Log(long backlog) {
            end = backlog;
            seenEnd = backlog;
            flow = new Flow(0, backlog, backlog);
            logs.add(this);
        }
    }

    /** Sends a write at every step, unless its last one is held. */
    private final class Producer {
        final Map<Log, Integer> write = new HashMap<>();
        boolean held;
        long wroteAt;
        long longestWait;

        Producer(int bytes, Log... to) {
            List.of(to).forEach(log -> write.put(log, bytes));
            producers.add(this);
        }

        void send() {
            if (!held) {
                held = !pushback.admits(this, write);
                if (!held) {
                    append();
                }
            }
            longestWait = Math.max(longestWait, now - wroteAt);
        }

        void append() {
            write.forEach((log, bytes) -> log.end += bytes);
            held = false;
            wroteAt = now;
        }
    }

    private void run(int seconds) {
        mostLacked = 0;
        for (long until = now + 1000L * seconds; now < until; now += STEP_MS) {
            copy();
            Map<Log, Flow.Look> looks = new HashMap<>();
            for (Log log : logs) {
                looks.put(log, log.flow.look(log.end, log.end - log.seenEnd, log.receipt, 0));
                log.seenEnd = log.end;
            }
            pushback.review(
                            standbyIsAway ? Map.of() : looks,
                            standbyIsAway ? Set.copyOf(logs) : Set.of(),
                            TimeUnit.MILLISECONDS.toNanos(now))
                    .forEach(Producer::append);
            producers.forEach(Producer::send);
            mostLacked = Math.max(mostLacked, written() - copied());
        }
    }

    private void copy() {
        long left = bytesASecond * STEP_MS / 1000;
        for (int round = 0; round < 3; round++) {
            List<Log> behind =
                    logs.stream().filter(log -> log.receipt < log.seenEnd).toList();
            long share = left / Math.max(1, behind.size());
            for (Log log : behind) {
                long bytes = Math.min(share, log.seenEnd - log.receipt);
                log.receipt += bytes;
                left -= bytes;
            }
        }
    }

    private long written() {
        return logs.stream().mapToLong(log -> log.end).sum();
    }

    private long copied() {
        return logs.stream().mapToLong(log -> log.receipt).sum();
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 1000000", "1, 16, 1000000", "1, 200, 1000", "100, 100, 1000000", "1000, 1000, 16000"})
    void underAnyLoadTheLineIsFullAndOnlySecondsOfItAwaitAReceipt(int logCount, int producerCount, int bytes) {
        for (int i = 0; i < producerCount; i++) {
            new Producer(bytes, i < logCount ? new Log(0) : logs.get(0));
        }
        run(120);
        assertThat(mostLacked).isLessThan(8L * MB);
        assertThat(copied()).isGreaterThan(115L * MB);
        assertThat(logs).allMatch(pushback::isClose);
    }

    @ParameterizedTest
    @CsvSource({"1, 1000000", "1, 10000", "30, 1000000", "30, 10000"})
    void aBacklogShrinksAtHalfTheLinesRateWhileWritesGoOn(int logCount, int bytes) {
        for (int i = 0; i < 30; i++) {
            new Producer(bytes, i < logCount ? new Log(60L * MB / logCount) : logs.get(0));
        }
        run(60);
        assertThat(written() - 60L * MB).isBetween(27L * MB, 34L * MB);
        assertThat(logs).noneMatch(pushback::isClose);
        run(60);
        assertThat(logs).allMatch(pushback::isClose);
    }

    @Test
    void aBacklogOfHoursLeavesTheWritesMostOfTheLine() {
        new Producer(100_000, new Log(10_000L * MB));
        run(100);
        assertThat(written() - 10_000L * MB).isBetween(85L * MB, 92L * MB);
    }

    @Test
    void aBrokerThatFillsTheLineLeavesHalfOfItToAnothersBacklog() {
        new Producer(100_000, new Log(0));
        Producer cold = new Producer(500, new Log(0));
        runBesideABacklog(20);

        long before = written();
        runBesideABacklog(40);
        assertThat(written() - before).isBetween(18L * MB, 24L * MB);
        assertThat(cold.longestWait).isZero();

        before = written();
        run(40);
        assertThat(written() - before).isGreaterThan(36L * MB);
    }

    @Test
    void anothersBacklogSlowsNoBrokerThatHasRoom() {
        Producer modest = new Producer(20_000, new Log(0));

        runBesideABacklog(60);

        assertThat(modest.longestWait).isZero();
    }

    private void runBesideABacklog(int seconds) {
        for (int second = 0; second < seconds; second++) {
            pushback.heard(2, new Arrears(30L * MB, MB), TimeUnit.MILLISECONDS.toNanos(now));
            run(1);
        }
    }

    @Test
    void aStandbyThatCatchesUpQuicklySlowsNobody() {
        Producer modest = new Producer(5000, new Log(60L * MB));
        run(120);
        assertThat(modest.longestWait).isLessThanOrEqualTo(2L * STEP_MS);
    }

    @Test
    void aColdLogWaitsForNoHotOneAndAWideWriteGetsItsTurn() {
        Producer cold = new Producer(500, new Log(0));
        Producer wide = new Producer(100_000, new Log(20L * MB), new Log(0));
        for (int i = 0; i < 20; i++) {
            new Producer(10_000, logs.get(1 + i % 2));
        }
        run(120);
        assertThat(cold.longestWait).isZero();
        assertThat(wide.longestWait).isLessThan(2000);
    }

    @Test
    void aWideLineIsFilledWithinHalfASecond() {
        bytesASecond = 200L * MB;
        Log log = new Log(0);
        for (int i = 0; i < 10; i++) {
            new Producer(MB, log);
        }
        run(2);
        assertThat(copied()).isGreaterThan(300L * MB);
    }

    @Test
    void nothingWaitsForAStandbyThatIsAway() {
        Producer producer = new Producer(MB, new Log(60L * MB));
        run(5);
        bytesASecond = 0;
        standbyIsAway = true;
        run(1);
        producer.longestWait = 0;
        run(10);
        assertThat(producer.longestWait).isZero();
    }
}
