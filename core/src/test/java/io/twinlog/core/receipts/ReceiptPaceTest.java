package io.twinlog.core.receipts;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;

/** A standby that always has news sends it over a line of 60 ms. Times are in ms. */
class ReceiptPaceTest {
    private static final int ONE_WAY = 30;

    private record Sent(long at, long served) {}

    private final ReceiptPace pace = ReceiptPace.quick();
    private final Deque<Sent> unanswered = new ArrayDeque<>();
    private Sent last = new Sent(0, 0);
    private long now;
    private long answersHeldUntil;

    /** The longest that any news took until the writer had acted on it. */
    private long run(long millis, long turn) {
        long longest = 0;
        for (long end = now + millis; now < end; now++) {
            while (now >= answersHeldUntil
                    && !unanswered.isEmpty()
                    && unanswered.getFirst().served() + ONE_WAY <= now) {
                pace.answered(MILLISECONDS.toNanos(now - unanswered.remove().at()));
            }
            if (MILLISECONDS.toNanos(now - last.at()) >= pace.gapNanos(unanswered.size())) {
                Sent next = new Sent(now, Math.max(now + ONE_WAY, last.served()) + turn);
                longest = Math.max(longest, next.served() - last.at());
                unanswered.add(next);
                last = next;
            }
        }
        return longest;
    }

    @Test
    void aQuickWriterHearsWithinFiveMillisecondsOfTheLinesTime() {
        run(1000, 1);
        assertThat(run(60_000, 1)).isLessThanOrEqualTo(ONE_WAY + 1 + 5);
    }

    @Test
    void receiptsGoOnWhileTheirAnswersAreHeldUp() {
        run(1000, 1);
        answersHeldUntil = now + 1000;
        assertThat(run(1000, 1)).isLessThan(500);
    }

    @Test
    void aWriterThatIsSlowFromTheStartGetsNoLongQueue() {
        assertThat(run(10_000, 100)).isLessThan(1000);
    }

    @Test
    void theQueueOfOneThatSlowsDownIsShortAgainWithinSeconds() {
        run(1000, 1);
        assertThat(run(3000, 100)).isLessThan(2500);
        assertThat(run(10_000, 100)).isLessThan(1000);
    }
}
