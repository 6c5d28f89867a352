package io.twinlog.links;

import io.twinlog.client.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** Forwards connections as a NAT does: one that has been idle for too long is forgotten, and neither end is told. */
final class Gateway implements AutoCloseable {
    static final Duration IDLE_LIMIT = Duration.ofSeconds(20);

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

    interface Work {
        void run() throws IOException;
    }

    Gateway(Endpoint to) throws IOException {
        aside(() -> {
            while (true) {
                Socket client = listener.accept();
                aside(() -> carry(client, to));
            }
        });
    }

    String address() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    private void carry(Socket accepted, Endpoint to) throws IOException {
        try (Socket client = accepted;
                Socket server = new Socket(to.host(), to.port())) {
            AtomicLong usedNanos = new AtomicLong(System.nanoTime());
            aside(() -> pass(server, client, usedNanos));
            pass(client, server, usedNanos);
        }
    }

    private void pass(Socket from, Socket target, AtomicLong usedNanos) throws IOException {
        try (Socket to = target) {
            to.setTcpNoDelay(true);
            byte[] bytes = new byte[1 << 16];
            boolean forgotten = false;
            for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
                forgotten |= System.nanoTime() - usedNanos.get() > IDLE_LIMIT.toNanos();
                if (!forgotten) {
                    usedNanos.set(System.nanoTime());
                    to.getOutputStream().write(bytes, 0, count);
                }
            }
        }
    }

    static void aside(Work work) {
        Thread thread = new Thread(() -> {
            try {
                work.run();
            } catch (IOException closed) {
                // One end has left, or the test is over.
            }
        });
        thread.setDaemon(true);
        thread.start();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}
