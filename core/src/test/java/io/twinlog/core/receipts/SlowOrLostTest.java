package io.twinlog.core.receipts;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.receipts.Lateness.Limit;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Simulates one broker of a writer, whose 250 busy logs are copied by two brokers of the standby. Times are in ms. */
class SlowOrLostTest {
    private static final int STEP = 25;
    private static final int LAG = 100;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Progress progress = new Progress(0);
    private final List<Log> logs =
            IntStream.range(0, 250).mapToObj(i -> new Log(i < 200 ? "a" : "b")).toList();
    private final List<Log> ledByB = logs.subList(200, 250);
    private boolean eachLogAlone;
    private long now;

    private final class Log {
        final Lateness lateness = new Lateness(false, 0);
        String leader;
        long stillUntil;
        private long receipt = Lateness.NO_RECEIPT;
        private Progress.@Nullable Sender sender;

        Log(String leader) {
            this.leader = leader;
        }

        void step() {
            long nanos = TimeUnit.MILLISECONDS.toNanos(now);
            if (now >= stillUntil) {
                Progress.Sender from = progress.heard(leader, leader, nanos);
                progress.moved(sender, from, nanos);
                sender = from;
                receipt = Math.max(0, now - LAG);
            }
            if (!eachLogAlone) {
                lateness.othersMoved(progress.movedNanos(sender));
            }
            lateness.observe(now, receipt, false, Duration.ofSeconds(1), nanos);
        }
    }

    /** Runs until then, or until a log is overdue. */
    private Optional<Limit> run(long until) {
        while (now < until) {
            now += STEP;
            logs.forEach(Log::step);
            for (Log log : logs) {
                if (log.lateness.isOverdue()) {
                    return log.lateness.overdue().map(Lateness.Overdue::limit);
                }
            }
        }
        return Optional.empty();
    }

    private Optional<Limit> runWithSlowCopies() {
        Optional<Limit> passed = run(5000);
        while (passed.isEmpty() && now < 60_000) {
            logs.get((int) (now / 250) % logs.size()).stillUntil = now + random.nextInt(3500);
            passed = run(now + 250);
        }
        return passed;
    }

    @Test
    void copiesThatStandStillWhileTheirLeaderGetsOthersFurtherDegradeNothing() {
        assertThat(runWithSlowCopies()).isEmpty();
    }

    @Test
    void theyWouldIfEachLogWereJudgedAlone() {
        eachLogAlone = true;
        assertThat(runWithSlowCopies()).contains(Limit.NO_PROGRESS);
    }

    @Test
    void aLostBrokerIsNoticedInOneSecondThoughAnotherGoesOn() {
        assertThat(run(5000)).isEmpty();
        ledByB.forEach(log -> log.stillUntil = Long.MAX_VALUE);
        assertThat(run(60_000)).contains(Limit.NO_PROGRESS);
        assertThat(now).isBetween(6000L, 6050L);
    }

    @Test
    void oneCopyThatNeverMovesAgainCostsTen() {
        assertThat(run(5000)).isEmpty();
        logs.get(0).stillUntil = Long.MAX_VALUE;
        assertThat(run(60_000)).contains(Limit.STUCK);
        assertThat(now).isBetween(14_750L, 15_050L);
    }

    @Test
    void afterThatALostBrokerIsStillNoticedInOne() {
        assertThat(run(5000)).isEmpty();
        logs.get(0).stillUntil = 15_100;
        assertThat(run(60_000)).contains(Limit.STUCK);
        assertThat(now).isBetween(14_750L, 15_050L);

        logs.get(0).stillUntil = 0;
        assertThat(run(20_000)).isEmpty();
        ledByB.forEach(log -> log.stillUntil = Long.MAX_VALUE);
        assertThat(run(60_000)).contains(Limit.NO_PROGRESS);
        assertThat(now).isBetween(21_000L, 21_050L);
    }

    @Test
    void theFirstCopyToBeTakenOverFromADeadBrokerGivesTheOthersTime() {
        assertThat(run(5000)).isEmpty();
        for (int i = 0; i < ledByB.size(); i++) {
            ledByB.get(i).leader = "successor " + i;
            ledByB.get(i).stillUntil = now + 800 + 20L * i;
        }
        assertThat(run(20_000)).isEmpty();
    }

    @Test
    void aStandbyThatGivesNoFirstReceiptCostsThree() {
        logs.forEach(log -> log.stillUntil = Long.MAX_VALUE);
        assertThat(run(60_000)).contains(Limit.NO_PROGRESS);
        assertThat(now).isEqualTo(3000);
    }
}
