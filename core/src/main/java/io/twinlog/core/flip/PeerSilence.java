package io.twinlog.core.flip;

import io.twinlog.core.call.Address;
import io.twinlog.core.call.ProtocolVersion.AskVersion;
import io.twinlog.core.link.Order;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a switchover's old writer that the other cluster is gone, so that writes need not pause for the whole timeout.
 * A slow one is not: an answer of any broker counts, even one that took seconds. But without a controller it cannot open.
 */
final class PeerSilence {
    private static final Logger LOG = LoggerFactory.getLogger(Driver.class);

    private static final Duration GREET_EVERY = Duration.ofMillis(500);
    private static final Duration NOTABLE = Duration.ofSeconds(2);

    /** Leaves time to take the link back and degrade it within 10 s. */
    private static final long SHORTEST_MS = 6000;

    /** An operator who allows a longer pause gets more patience too. */
    private static final int SHARE_OF_TIMEOUT = 5;

    private final Job job;
    private final Duration limit;
    private final CompletableFuture<Duration> gone = new CompletableFuture<>();

    /** Counted in greetings, so that a stall of this process is not held against the other cluster. */
    private Duration unanswered = Duration.ZERO;

    private PeerSilence(Job job, Duration limit) {
        this.job = job;
        this.limit = limit;
    }

    /** Ends with the length of the silence, if it comes to that while the job lasts. */
    static CompletableFuture<Duration> await(Job job, Order switchover) {
        PeerSilence silence = new PeerSilence(job, limit(switchover));
        silence.greet();
        return silence.gone;
    }

    static Duration limit(Order switchover) {
        return Duration.ofMillis(Math.max(SHORTEST_MS, switchover.timeoutMs() / SHARE_OF_TIMEOUT));
    }

    private void greet() {
        if (unanswered.compareTo(limit) >= 0) {
            gone.complete(unanswered);
            return;
        }
        if (unanswered.equals(NOTABLE)) {
            LOG.info("The other cluster is silent in a switchover: link={}", job.link.name());
        }
        unanswered = unanswered.plus(GREET_EVERY);
        // Unlike the drivers' own calls, this one does not wait for a driver's thread.
        job.call(Address.peer(job.link.spec()), new AskVersion(), Duration.ofMillis(SHORTEST_MS))
                .thenRun(() -> unanswered = job.contacts.peerLacksController() ? unanswered : Duration.ZERO);
        job.sleep(GREET_EVERY).thenRun(this::greet);
    }
}
