package io.twinlog.core.receipts;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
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
    private boolean degraded;
    private boolean standbyIsAway;
    private boolean lineIsFull;
    private int lumpMs = STEP_MS;
    private int compression = 1;
    private long now;
    private long mostLacked;

    private final class Log {
        final Flow flow;
        long end;
        long seenEnd;
        long receipt;

        /** By its follower on the standby. */
        long mostBytesASecond = Integer.MAX_VALUE;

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
        int everyMs = STEP_MS;
        int waits;

        /** With one, it has a single write under way, and the broker takes it for 5 s. */
        long patienceMs;

        long sentAt;
        long answeredFrom;
        int doubled;
        boolean held;
        long wroteAt;
        long longestWait;

        Producer(int bytes, Log... to) {
            List.of(to).forEach(log -> write.put(log, bytes));
            producers.add(this);
        }

        boolean isUnanswered() {
            return write.keySet().iterator().next().receipt < answeredFrom;
        }

        void send() {
            if (patienceMs > 0 && now - sentAt >= patienceMs) {
                doubled += !held && isUnanswered() ? 1 : 0;
                pushback.withdraw(this::equals);
                held = false;
                answeredFrom = 0;
            }
            if (!held && now % everyMs == 0 && !isUnanswered()) {
                sentAt = now;
                long deadline = nanos() + TimeUnit.SECONDS.toNanos(5);
                held = !pushback.admits(this, write, patienceMs > 0 ? OptionalLong.of(deadline) : OptionalLong.empty());
                waits += held ? 1 : 0;
                if (!held) {
                    append();
                }
            }
            longestWait = Math.max(longestWait, now - wroteAt);
        }

        void append() {
            write.forEach((log, bytes) -> log.end += bytes / compression);
            answeredFrom = patienceMs > 0 ? write.keySet().iterator().next().end : 0;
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
                            new Pushback.Sight<>(
                                    looks,
                                    standbyIsAway ? Set.copyOf(logs) : Set.of(),
                                    lineIsFull ? Set.copyOf(logs) : Set.of(),
                                    degraded),
                            nanos(),
                            now)
                    .forEach(Producer::append);
            if (degraded && now % 2000 == 0) {
                pushback.arrears().ifPresent(arrears -> pushback.heard(1, arrears, nanos()));
            }
            producers.forEach(Producer::send);
            mostLacked = Math.max(mostLacked, written() - copied());
        }
    }

    private long nanos() {
        return TimeUnit.MILLISECONDS.toNanos(now);
    }

    private void copy() {
        if ((now + STEP_MS) % lumpMs != 0) {
            return;
        }
        long left = standbyIsAway ? 0 : bytesASecond * lumpMs / 1000;
        Map<Log, Long> reach = new HashMap<>();
        logs.forEach(log -> reach.put(log, Math.min(log.seenEnd, log.receipt + log.mostBytesASecond * lumpMs / 1000)));
        lineIsFull =
                logs.stream().mapToLong(log -> reach.get(log) - log.receipt).sum() > left;
        for (int round = 0; round < 3; round++) {
            List<Log> behind =
                    logs.stream().filter(log -> log.receipt < reach.get(log)).toList();
            long share = left / Math.max(1, behind.size());
            for (Log log : behind) {
                long bytes = Math.min(share, reach.get(log) - log.receipt);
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

    @Test
    void aNewWriterTakesAPausesBacklogAtOnceIfItKnowsTheRate() {
        Crossed steady = new Crossed(0);
        for (long ms = 0; ms <= 20_000; ms += 100) {
            steady.add(42 * MB / 250 / 10, TimeUnit.MILLISECONDS.toNanos(ms));
        }
        for (int i = 0; i < 250; i++) {
            new Producer(16_000, new Log(0));
        }
        bytesASecond = 100 * MB;
        lumpMs = 400;

        pushback.inherit(logs.stream().collect(toMap(log -> log, log -> steady.bytesAt(steady.lastNanos()))), 0);
        run(1);

        assertThat(written()).isGreaterThan(84L * MB);
    }

    @Test
    void anInheritedRateThatTheLineBackLacksSoonFades() {
        Log log = new Log(0);
        new Producer(MB, log);
        pushback.inherit(Map.of(log, 20.0 * MB), 0);
        run(40);

        run(20);
        assertThat(mostLacked).isLessThan(8L * MB);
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
        degraded = true;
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
        degraded = true;
        Producer modest = new Producer(20_000, new Log(0));

        runBesideABacklog(60);

        assertThat(modest.longestWait).isZero();
    }

    private void runBesideABacklog(int seconds) {
        for (int second = 0; second < seconds; second++) {
            pushback.heard(2, new Arrears(40L * MB - now * 500, MB), nanos());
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
        degraded = true;
        Producer producer = new Producer(MB, new Log(60L * MB));
        run(5);
        assertThat(producer.longestWait).isPositive();
        bytesASecond = 0;
        standbyIsAway = true;
        run(1);
        producer.longestWait = 0;
        run(10);
        assertThat(producer.longestWait).isZero();
    }

    @ParameterizedTest
    @CsvSource({"true, 30", "true, 300", "false, 300"})
    void aLogWithASlowFollowerSlowsNoOther(boolean isDegraded, int backlogMb) {
        degraded = isDegraded;
        bytesASecond = 1000L * MB;
        Log late = new Log((long) backlogMb * MB);
        late.mostBytesASecond = 7L * MB;
        Producer hot = new Producer(250_000, late);
        List<Producer> others = new ArrayList<>();
        for (int i = 0; i < 249; i++) {
            others.add(new Producer(i % 10 == 0 ? 100_000 : 4200, new Log(0)));
            others.get(i).everyMs = i % 10 == 0 ? 5000 + i * STEP_MS : STEP_MS;
        }
        run(10);
        others.forEach(other -> other.waits = 0);

        run(50);

        assertThat(hot.waits).isPositive();
        assertThat(others).allMatch(other -> other.waits == 0);
    }

    @ParameterizedTest
    @CsvSource({"25, 100", "2000, 100", "10000, 100", "1000, 10"})
    void aReturnSlowsNobodyWhoLeavesTheLineRoomAndEndsOnlyOnceItHasCaughtUp(int answerMs, int awaySeconds) {
        degraded = true;
        bytesASecond = 770_000;
        for (int i = 0; i < 8; i++) {
            new Producer(1560, new Log(0));
        }
        standbyIsAway = true;
        run(awaySeconds);
        standbyIsAway = false;
        lumpMs = answerMs;
        run(1 + answerMs / 1000);

        for (int second = 0; second < 200 && !logs.stream().allMatch(pushback::isClose); second++) {
            run(1);
        }

        assertThat(producers).allMatch(producer -> producer.waits == 0);
        assertThat(written() - copied()).isLessThan(bytesASecond * Math.max(answerMs, 1000) / 1000);
    }

    @ParameterizedTest
    @CsvSource({"26000, 40, 120", "1000000, 40, 120", "1000000, 200, 2200"})
    void aBacklogThatDoesNotShrinkByItselfIsShrunk(int bytes, int backlogMb, int seconds) {
        degraded = true;
        Log log = new Log((long) backlogMb * MB);
        new Producer(bytes, log);

        for (int second = 0; second < seconds; second++) {
            run(1);
            assertThat(pushback.hasLetGo() && !pushback.isClose(log)).isFalse();
            degraded &= second < 5 || !pushback.isClose(log);
        }

        assertThat(degraded).isFalse();
    }

    @Test
    void slowingThatShrinksNothingEndsAndIsTriedAgainLater() {
        degraded = true;
        Producer producer = new Producer(50_000, new Log(0));
        runBesideABacklogThatStays(30);
        assertThat(producer.waits).isPositive();
        runBesideABacklogThatStays(10);
        assertThat(pushback.hasLetGo()).isTrue();

        producer.waits = 0;
        runBesideABacklogThatStays(259);
        assertThat(producer.waits).isZero();

        runBesideABacklogThatStays(70);
        assertThat(producer.waits).isPositive();
    }

    private void runBesideABacklogThatStays(int seconds) {
        for (int second = 0; second < seconds; second++) {
            pushback.heard(2, new Arrears(30L * MB + now * 200, MB), nanos());
            run(1);
        }
    }

    @ParameterizedTest
    @CsvSource({"20, 1000000", "100, 5000000"})
    void aBrokersOwnCompressionIsNoBacklog(int ratio, int bytes) {
        compression = ratio;
        bytesASecond = 100L * MB;
        Producer producer = new Producer(bytes, new Log(0));
        run(5);
        producer.waits = 0;

        run(20);

        assertThat(producer.waits).isZero();
    }

    @Test
    void writesThatWereRefusedLetInNoFlood() {
        Log log = new Log(0);
        for (int i = 0; i < 100; i++) {
            new Producer(MB, log);
        }
        compression = Integer.MAX_VALUE;
        run(1);
        compression = 1;

        run(10);

        assertThat(mostLacked).isLessThan(20L * MB);
    }

    @Test
    void aDrainEmptiesTheHotLogsWhileAQuietOneGoesOnAndEndsByItself() {
        Log hot = new Log(0);
        Producer busy = new Producer(100_000, hot);
        Producer quiet = new Producer(100, new Log(0));
        run(20);
        quiet.longestWait = 0;

        assertThat(pushback.drain(TimeUnit.MILLISECONDS.toNanos(now)).bytes()).isGreaterThan(2L * MB);
        for (int second = 0; second < 8; second++) {
            run(1);
            pushback.drain(TimeUnit.MILLISECONDS.toNanos(now));
        }
        assertThat(hot.receipt).isEqualTo(hot.end);
        assertThat(pushback.drain(TimeUnit.MILLISECONDS.toNanos(now)).bytes()).isZero();
        assertThat(quiet.longestWait).isLessThanOrEqualTo(STEP_MS);

        run(4);
        assertThat(busy.wroteAt).isGreaterThan(now - 1000);
    }

    @ParameterizedTest
    @CsvSource({"5000", "60000"})
    void aWriteIsNotAppendedWhereItsAnswerWouldJustMissItsClient(long realPatienceMs) {
        Log log = new Log(0);
        for (int i = 0; i < 8; i++) {
            new Producer(MB, log).patienceMs = realPatienceMs;
        }
        run(10);
        producers.forEach(producer -> producer.doubled = 0);
        long before = copied();

        run(100);

        assertThat(producers).allMatch(producer -> producer.doubled == 0);
        assertThat(copied() - before).isGreaterThan(60L * MB);
    }
}
