package io.twinlog.suite;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.stream.IntStream;

/** The ports of one case. The claim is the last of them, held open, so that other checkouts' runs pass them over. */
record CasePorts(int base, ServerSocket claim) implements AutoCloseable {
    /** Above the ranges that sandboxes claim by themselves, and below those that Linux hands out. */
    private static final int FIRST = 28_000;

    private static final int END = 32_600;
    private static final int COUNT = 200;
    private static final long RETRY_MS = 1000;
    private static final int TRIES = 600;

    /** Waits while all ranges are taken. */
    static synchronized CasePorts take() throws IOException, InterruptedException {
        for (int i = 0; i < TRIES; i++) {
            for (int base = FIRST; base < END; base += COUNT) {
                if (IntStream.range(base, base + COUNT).allMatch(CasePorts::isFree)) {
                    try {
                        return new CasePorts(base, bind(base + COUNT - 1));
                    } catch (IOException takenMeanwhile) {
                        continue;
                    }
                }
            }
            Thread.sleep(RETRY_MS);
        }
        throw new IOException("No range of ports from %d to %d came free.".formatted(FIRST, END));
    }

    @Override
    public void close() throws IOException {
        claim.close();
    }

    private static boolean isFree(int port) {
        try {
            bind(port).close();
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static ServerSocket bind(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }
}
