package io.twinlog.agent.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InFlightRequestsTest {
    private static final int REQUESTS = 200;

    private record Numbered(int number) {}

    private final InFlightRequests requests = new InFlightRequests();

    @Test
    void answersLeaveOneAtATimeAndInOrderHoweverTheyAreReady() {
        int deepest = 0;
        for (int seed = 0; seed < 500; seed++) {
            deepest = Math.max(deepest, run(new Random(seed)));
        }
        assertThat(deepest).isGreaterThan(5);
    }

    private static int run(Random random) {
        InFlightRequests connection = new InFlightRequests();
        Numbered latest = new Numbered(0);
        List<Numbered> unanswered = new ArrayList<>(List.of(latest));
        Deque<Integer> sending = new ArrayDeque<>();
        List<Integer> sent = new ArrayList<>();
        int deepest = 0;
        for (int step = 0; step < 100 * REQUESTS && sent.size() < REQUESTS; step++) {
            int action = random.nextInt(4);
            if (action == 0 && connection.mayRead() && latest.number() < REQUESTS - 1) {
                latest = new Numbered(latest.number() + 1);
                unanswered.add(latest);
                connection.received();
            } else if (action == 1 && sent.size() <= latest.number()) {
                connection.waits(latest, 0);
            } else if (action == 2 && !unanswered.isEmpty() && random.nextBoolean()) {
                Numbered ready = unanswered.remove(random.nextInt(unanswered.size()));
                connection.turnOf(ready).thenRun(() -> sending.add(ready.number()));
            } else if (action == 3 && !sending.isEmpty()) {
                sent.add(sending.remove());
                connection.sent();
            }
            assertThat(sending).hasSizeLessThan(2);
            deepest = Math.max(deepest, latest.number() - sent.size());
        }
        assertThat(sent).isEqualTo(IntStream.range(0, REQUESTS).boxed().toList());
        assertThat(connection.isIdle()).isTrue();
        return deepest;
    }

    @ParameterizedTest
    @CsvSource({"300, 4096", "1048576, 64"})
    void nothingIsReadWhileARequestIsHandledAQuotaIsExceededOrTooMuchWaits(int bytes, int most) {
        assertThat(requests.mayRead()).isFalse();
        requests.waits(new Object(), bytes);
        assertThat(requests.mayRead()).isTrue();

        requests.throttleStarted();
        requests.throttleStarted();
        requests.throttleEnded();
        assertThat(requests.mayRead()).isFalse();
        requests.throttleEnded();

        for (int waiting = 1; waiting < most; waiting++) {
            assertThat(requests.mayRead()).isTrue();
            requests.received();
            requests.waits(new Object(), bytes);
        }
        assertThat(requests.mayRead()).isFalse();
        requests.sent();
        assertThat(requests.mayRead()).isTrue();
    }

    @Test
    void aClosedConnectionKeepsNoAnswerWaiting() {
        requests.waits(new Object(), 0);
        var behind = requests.turnOf(new Object());
        assertThat(behind).isNotDone();
        requests.closed();
        assertThat(behind).isDone();
        assertThat(requests.turnOf(new Object())).isDone();
    }
}
