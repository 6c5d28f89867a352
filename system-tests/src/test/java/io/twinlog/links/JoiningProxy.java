package io.twinlog.links;

import io.twinlog.client.Endpoint;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;

/** Carries one TLS connection, and can deliver two of the server's records in one packet, as a long line does. */
final class JoiningProxy implements AutoCloseable {
    private static final int HEADER_BYTES = 5;

    private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    private final AtomicInteger toHold = new AtomicInteger();
    private final Socket server;

    JoiningProxy(Endpoint to) throws IOException {
        server = new Socket(to.host(), to.port());
        aside(() -> {
            try (Socket client = listener.accept()) {
                aside(() -> client.getInputStream().transferTo(server.getOutputStream()));
                passRecords(client);
            }
        });
    }

    private interface Work {
        void run() throws IOException;
    }

    private static void aside(Work work) {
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

    Endpoint endpoint() {
        return new Endpoint("127.0.0.1", listener.getLocalPort());
    }

    void joinNextTwoAnswers() {
        toHold.set(1);
    }

    private void passRecords(Socket client) throws IOException {
        DataInputStream in = new DataInputStream(server.getInputStream());
        ByteArrayOutputStream held = new ByteArrayOutputStream();
        for (byte[] header = new byte[HEADER_BYTES]; ; ) {
            in.readFully(header);
            held.write(header);
            held.write(in.readNBytes(ByteBuffer.wrap(header).getChar(HEADER_BYTES - 2)));
            if (toHold.getAndDecrement() <= 0) {
                held.writeTo(client.getOutputStream());
                held.reset();
            }
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        server.close();
    }
}
