package io.twinlog.agent.mirror.copy;

import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.core.Futures;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection to one broker of the writer, dialled ahead for a {@link Feed} whose own falls silent. Its answer also shows
 * that neither that broker nor the line is at fault. Nothing here blocks.
 */
final class Spare {
    private static final Logger LOG = LoggerFactory.getLogger(Spare.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** Often enough for firewalls, and for Kafka's limit on idle connections. */
    private static final long KEEP_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** An answer that takes so much longer than a round trip has queued, as the feed's may. */
    private static final long QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Endpoint endpoint;
    private final Supplier<Dialer> dialer;
    private final Executor workers;
    private @Nullable Answered ready;
    private long triedNanos = System.nanoTime() - KEEP_NANOS;
    private boolean trying;
    private boolean closed;

    private record Answered(KafkaConnection connection, long askedNanos, long tookNanos) {}

    Spare(Endpoint endpoint, Supplier<Dialer> dialer, Executor workers) {
        this.endpoint = endpoint;
        this.dialer = dialer;
        this.workers = workers;
    }

    synchronized void keep() {
        tryAfter(KEEP_NANOS);
    }

    /** Whether it has answered promptly since then. If not, it is tried again. */
    synchronized boolean isProven(long sinceNanos, long roundTripNanos) {
        boolean proven = ready != null
                && ready.askedNanos() - sinceNanos > 0
                && ready.tookNanos() < roundTripNanos + QUEUE_NANOS;
        if (!proven) {
            tryAfter(RETRY_NANOS);
        }
        return proven;
    }

    /** The next is dialled at once. */
    synchronized Optional<KafkaConnection> take() {
        Optional<KafkaConnection> taken = Optional.ofNullable(ready).map(Answered::connection);
        ready = null;
        tryAfter(0);
        return taken;
    }

    synchronized void close() {
        closed = true;
        take().ifPresent(KafkaConnection::close);
    }

    private void tryAfter(long pauseNanos) {
        if (trying || closed || System.nanoTime() - triedNanos < pauseNanos) {
            return;
        }
        Optional<KafkaConnection> known = Optional.ofNullable(ready).map(Answered::connection);
        ready = null;
        trying = true;
        triedNanos = System.nanoTime();
        // Unlike supplyAsync, this also completes if no worker is free.
        CompletableFuture.completedFuture(known)
                .thenApplyAsync(this::ask, workers)
                .whenComplete((answered, failure) -> {
                    if (failure != null) {
                        LOG.debug("No spare connection to {}: {}", endpoint, Futures.message(failure));
                        known.ifPresent(KafkaConnection::close);
                    }
                    tried(answered);
                });
    }

    private Answered ask(Optional<KafkaConnection> known) {
        known.filter(KafkaConnection::isSuperseded).ifPresent(KafkaConnection::close);
        Optional<KafkaConnection> kept = known.filter(each -> !each.isSuperseded());
        KafkaConnection connection = kept.orElseGet(() -> KafkaConnection.open(endpoint, dialer.get(), TIMEOUT));
        try {
            long askedNanos = System.nanoTime();
            if (kept.isPresent()) {
                connection.exchange(new ApiVersionsRequest.Builder().build((short) 3), TIMEOUT);
            } else {
                // The same exchange, whose answer the feed will need.
                connection.serves(ApiKeys.FETCH, TIMEOUT);
            }
            return new Answered(connection, askedNanos, System.nanoTime() - askedNanos);
        } catch (RuntimeException e) {
            connection.close();
            throw e;
        }
    }

    private synchronized void tried(@Nullable Answered answered) {
        trying = false;
        ready = answered;
        if (closed) {
            close();
        }
    }
}
