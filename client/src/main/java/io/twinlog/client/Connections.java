package io.twinlog.client;

import java.time.Duration;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Lends connections. Kafka serves one request of a connection at a time, so each call in flight has its own. */
public final class Connections implements AutoCloseable {
    /** How often {@link #pingIdle} is to be called by whoever wants connections kept ready. */
    public static final Duration PING_EVERY = Duration.ofSeconds(4);

    /** Firewalls forget idle connections without a word, and to find that out costs a whole timeout. */
    private static final Duration TRUSTED_SILENCE = Duration.ofSeconds(15);

    private static final int MAX_IDLE_PER_ENDPOINT = 32;
    private static final int PINGED_PER_ENDPOINT = 4;
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

    private final Dialer dialer;
    private final Duration trustedSilence;
    private final Map<Endpoint, Deque<KafkaConnection>> idle = new ConcurrentHashMap<>();

    public Connections(Dialer dialer) {
        this(dialer, TRUSTED_SILENCE);
    }

    Connections(Dialer dialer, Duration trustedSilence) {
        this.dialer = dialer;
        this.trustedSilence = trustedSilence;
    }

    public Dialer dialer() {
        return dialer;
    }

    /** Runs blocking work on a connection, which is kept for later if the work succeeds. */
    public <T> T with(Endpoint endpoint, Duration timeout, Function<KafkaConnection, T> work) {
        Deque<KafkaConnection> pool = pool(endpoint);
        KafkaConnection connection = take(pool);
        if (connection == null) {
            connection = KafkaConnection.open(endpoint, dialer, Collections.min(List.of(timeout, CONNECT_TIMEOUT)));
        }
        T result;
        try {
            result = work.apply(connection);
        } catch (RuntimeException e) {
            connection.close();
            // A silent line kills its idle connections too, and each would cost a timeout to find out.
            drain(pool);
            throw e;
        }
        if (pool.size() < MAX_IDLE_PER_ENDPOINT) {
            pool.addFirst(connection);
        } else {
            connection.close();
        }
        return result;
    }

    /** Whether work would start on an open connection now. */
    boolean hasIdle(Endpoint endpoint) {
        Deque<KafkaConnection> pool = pool(endpoint);
        KafkaConnection connection = take(pool);
        return connection != null && pool.offerFirst(connection);
    }

    /** Keeps a few connections to each endpoint in use and closes the dead and the spare, so that a flip need not. It waits for no answer. */
    public void pingIdle() {
        for (Deque<KafkaConnection> pool : idle.values()) {
            int rank = 0;
            for (KafkaConnection connection : List.copyOf(pool)) {
                boolean wanted = rank++ < PINGED_PER_ENDPOINT;
                if (pool.remove(connection)) {
                    if (connection.isSound(trustedSilence)
                            && (!wanted || connection.pingIfSilent(trustedSilence.dividedBy(5)))) {
                        pool.addLast(connection);
                    } else {
                        connection.close();
                    }
                }
            }
        }
    }

    private Deque<KafkaConnection> pool(Endpoint endpoint) {
        return idle.computeIfAbsent(endpoint, key -> new ConcurrentLinkedDeque<>());
    }

    private @Nullable KafkaConnection take(Deque<KafkaConnection> pool) {
        KafkaConnection connection;
        while ((connection = pool.pollFirst()) != null && !connection.isSound(trustedSilence)) {
            connection.close();
        }
        return connection;
    }

    private static void drain(Deque<KafkaConnection> pool) {
        KafkaConnection connection;
        while ((connection = pool.poll()) != null) {
            connection.close();
        }
    }

    @Override
    public void close() {
        idle.values().forEach(Connections::drain);
    }
}
