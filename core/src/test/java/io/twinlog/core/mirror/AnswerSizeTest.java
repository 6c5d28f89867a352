package io.twinlog.core.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AnswerSizeTest {
    private static final int LIMIT = 8 << 20;
    private static final int IN_FLIGHT = 4;

    private static int settledOn(long bytesPerSecond) {
        AnswerSize size = new AnswerSize();
        for (int i = 0; i < 50; i++) {
            int bytes = size.next(LIMIT);
            size.answered(bytes, TimeUnit.SECONDS.toNanos(IN_FLIGHT) * bytes / bytesPerSecond);
        }
        return size.next(LIMIT);
    }

    @Test
    void aBacklogsAnswersGrowAgainOnALineThatOthersCongest() {
        AnswerSize size = AnswerSize.forBacklog();
        size.timedOut();
        Random random = new Random(1);
        for (int i = 0; i < 50; i++) {
            size.answered(size.next(LIMIT), TimeUnit.MILLISECONDS.toNanos(random.nextInt(250, 1_500)));
        }
        assertThat(size.next(LIMIT)).isEqualTo(LIMIT);
    }

    @Test
    void aFastLineGetsTheLargestAnswers() {
        assertThat(settledOn(500_000_000)).isEqualTo(LIMIT);
    }

    @Test
    void aSlowLineHoldsUnderASecond() {
        assertThat(settledOn(1_000_000) * IN_FLIGHT).isBetween(250_000, 1_000_000);
    }

    @Test
    void aSmallAnswerThatWaitedForRecordsIsNoSignOfASlowLine() {
        AnswerSize size = new AnswerSize();
        int before = size.next(LIMIT);

        size.answered(100, TimeUnit.SECONDS.toNanos(1));

        assertThat(size.next(LIMIT)).isEqualTo(before);
    }
}
