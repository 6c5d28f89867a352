package io.twinlog.lab.sandbox.relay;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;

/** One thread that carries the connections of some routes. */
final class Loop implements Runnable {
    private static final int READ_BYTES = 256 << 10;

    private final Conditions conditions;
    private final Selector selector = Selector.open();
    private final ByteBuffer scratch = ByteBuffer.allocateDirect(READ_BYTES);

    /** Connections with an event or a timer. Idle ones cost nothing. */
    private final Set<Connection> busy = new HashSet<>();

    private long conditionsVersion;

    Loop(Conditions conditions) throws IOException {
        this.conditions = conditions;
    }

    void listen(ServerSocketChannel server, Route route) throws IOException {
        server.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT, route);
    }

    void wake() {
        selector.wakeup();
    }

    @Override
    public void run() {
        try {
            while (true) {
                long waitNanos = advance();
                long waitMs = waitNanos == Pipe.NEVER ? 0 : Math.max(1, (waitNanos + 500_000) / 1_000_000);
                selector.select(waitMs);
                for (SelectionKey key : selector.selectedKeys()) {
                    onReady(key);
                }
                selector.selectedKeys().clear();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void onReady(SelectionKey key) throws IOException {
        if (key.attachment() instanceof Connection connection) {
            connection.onReady(key, scratch, System.nanoTime());
            busy.add(connection);
        } else {
            SocketChannel caller = ((ServerSocketChannel) key.channel()).accept();
            if (caller != null) {
                busy.add(new Connection(caller, (Route) key.attachment(), conditions, selector));
            }
        }
    }

    private long advance() {
        if (conditionsVersion != conditions.version()) {
            conditionsVersion = conditions.version();
            for (SelectionKey key : selector.keys().toArray(new SelectionKey[0])) {
                if (key.attachment() instanceof Connection connection) {
                    busy.add(connection);
                }
            }
        }
        long soonestNanos = Pipe.NEVER;
        for (Iterator<Connection> all = busy.iterator(); all.hasNext(); ) {
            Connection connection = all.next();
            long waitNanos = connection.isOpen() ? connection.advance(System.nanoTime()) : Pipe.NEVER;
            if (waitNanos == Pipe.NEVER) {
                all.remove();
            }
            soonestNanos = Math.min(soonestNanos, waitNanos);
        }
        return soonestNanos;
    }
}
