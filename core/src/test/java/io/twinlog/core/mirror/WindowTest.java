package io.twinlog.core.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;

/** A feed against a writer that serves one request at a time, on a clock of its own. */
class WindowTest {
    private static final long MS = 1_000_000;
    private static final long WRITERS_CLOCK = -123_456_789 * MS;
    private static final int MOST_BYTES = 2 << 20;

    private record Flight(long asked, long served, long arrives, int bytes) {}

    private final Deque<Flight> flights = new ArrayDeque<>();
    private Window window = new Window(60 * MS, 0);
    private Transit transit = new Transit(60 * MS);
    private long now;
    private long served;
    private long queuedMs;
    private long delayMs;
    private long betweenMs;

    private void run(long roundTripMs, long serviceMs, long lineMs, int bytes) {
        for (long end = now + 20_000 * MS; now < end; ) {
            while (flights.size() < window.requests(false, now)) {
                served = Math.max(served + serviceMs * MS, now + roundTripMs * MS / 2);
                flights.add(new Flight(now, served, served + (roundTripMs / 2 + lineMs) * MS, bytes));
            }
            Flight answer = flights.remove();
            betweenMs = Math.max(now < end - 1_000 * MS ? 0 : betweenMs, (answer.arrives() - now) / MS);
            now = Math.max(now, answer.arrives());
            queuedMs = (answer.served() - answer.asked()) / MS - roundTripMs / 2;
            delayMs = transit.delayNanos(answer.asked(), answer.served() + WRITERS_CLOCK, now) / MS;
            window.answered(answer.bytes(), false, now);
        }
    }

    @Test
    void aBusyWriterIsNeitherFloodedNorTakenForASlowLine() {
        window = new Window(200 * MS, 0);
        transit = new Transit(200 * MS);
        run(60, 90, 0, 10_000);
        assertThat(queuedMs).isLessThan(700);
        assertThat(delayMs).isZero();
    }

    @Test
    void aRequestIsAlwaysWaitingAlsoAfterTheLineHasGrownLonger() {
        run(60, 3, 0, 1_000);
        assertThat(betweenMs).isEqualTo(3);
        run(300, 20, 0, 1_000);
        assertThat(betweenMs).isEqualTo(20);
    }

    @Test
    void aQueueOnTheLineShowsAlsoIfItWasThereFromTheStart() {
        run(60, 20, 2_000, 1_000);
        assertThat(delayMs).isBetween(1_800L, 2_000L);
        run(60, 20, 0, 1_000);
        assertThat(delayMs).isZero();
        run(60, 20, 500, 1_000);
        assertThat(delayMs).isBetween(450L, 500L);
    }

    @Test
    void anIdleFeedAsksLittleUnlessClientsWaitForIt() {
        run(60, 60, 0, 0);
        assertThat(window.requests(false, now)).isEqualTo(2);
        assertThat(window.requests(true, now)).isEqualTo(8);
    }

    @Test
    void manyRequestsShareTheBytesOfFourButLeaveRoomForTheRate() {
        run(60, 3, 0, 1_000);
        assertThat(window.requests(false, now) * window.bytes(Window.MOST, MOST_BYTES))
                .isEqualTo(4 * MOST_BYTES);
        run(60, 20, 0, 840_000);
        assertThat(window.bytes(window.requests(false, now), MOST_BYTES)).isEqualTo(MOST_BYTES);
        window.answered(MOST_BYTES, true, now);
        assertThat(window.requests(false, now)).isEqualTo(8);
    }
}
