package io.twinlog.agent.bells;

import io.twinlog.core.call.Loop;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * Closes the socket by which a client started, once that has done its work. Java leaves it open for nine minutes, and after a
 * ring would ask there, though it may lead to the silent region. Its closing also makes a producer without idempotence ask
 * for metadata, just when a lure is ready.
 */
final class BootstrapSockets {
    private static final int MAX_CONNECTIONS = 20_000;
    private static final int TRIES = 20;

    private final Loop loop;
    private final Map<String, Greeting> unused = new ConcurrentHashMap<>();

    BootstrapSockets(Loop loop) {
        this.loop = loop;
    }

    /** @param steady false during a flip, when the client may still be waiting on it */
    void closeAfter(Duration delay, Greeting greeting, BooleanSupplier steady) {
        String connection = greeting.connection();
        if (unused.size() < MAX_CONNECTIONS && unused.putIfAbsent(connection, greeting) == null) {
            loop.schedule(delay, () -> close(delay, connection, steady, TRIES));
        }
    }

    private void close(Duration delay, String connection, BooleanSupplier steady, int tries) {
        if (steady.getAsBoolean()) {
            Greeting greeting = unused.remove(connection);
            if (greeting != null) {
                greeting.hangUp();
            }
        } else if (tries > 1) {
            loop.schedule(delay, () -> close(delay, connection, steady, tries - 1));
        } else {
            unused.remove(connection);
        }
    }

    /** For a request that no client sends before it knows the brokers. A client can be set to name no node in any greeting. */
    void isInUse(String connection) {
        unused.remove(connection);
    }
}
