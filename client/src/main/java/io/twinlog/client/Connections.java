package io.twinlog.client;

import java.time.Duration;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;

/** Lends connections. Kafka serves one request of a connection at a time, so each call in flight has its own. */
public final class Connections implements AutoCloseable {
    private static final int MAX_IDLE_PER_ENDPOINT = 32;
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

    private final Dialer dialer;
    private final Map<Endpoint, Deque<KafkaConnection>> idle = new ConcurrentHashMap<>();

    public Connections(Dialer dialer) {
        this.dialer = dialer;
    }

    public Dialer dialer() {
        return dialer;
    }

    /** Runs blocking work on a connection, which is kept for later if the work succeeds. */
    public <T> T with(Endpoint endpoint, Duration timeout, Function<KafkaConnection, T> work) {
        Deque<KafkaConnection> pool = idle.computeIfAbsent(endpoint, key -> new ConcurrentLinkedDeque<>());
        KafkaConnection connection;
        while ((connection = pool.pollFirst()) != null && !connection.isOpen()) {
            connection.close();
        }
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
