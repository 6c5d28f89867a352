package io.twinlog.witness;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CallWindowTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @Test
    void connectionsThatDieJustAfterAPromptAnswerHoldUpNoRenewal() {
        CallWindow window = new CallWindow();
        for (int renewal = 0; renewal < 5; renewal++) {
            window.call(TIMEOUT, limit -> CompletableFuture.completedFuture("granted"))
                    .join();
        }
        List<Duration> sent = new ArrayList<>();
        for (int renewal = 0; renewal < 8; renewal++) {
            window.call(TIMEOUT, limit -> {
                sent.add(limit);
                return new CompletableFuture<>();
            });
        }

        assertThat(sent).hasSize(8);
    }
}
