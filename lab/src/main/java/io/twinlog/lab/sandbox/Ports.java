package io.twinlog.lab.sandbox;

import io.twinlog.core.Refusal;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * A claim on a range of loopback ports. The claim is the range's first port, held open until the
 * relay holds the second, so sandboxes that start at the same moment never choose the same range.
 */
final class Ports implements AutoCloseable {
    private static final int FIRST = 10_000;
    private static final int LAST = 19_999;

    /** Ranges are whole blocks, which leaves room for brokers added later. */
    private static final int BLOCK = 200;

    private static final int CONNECT_TIMEOUT_MS = 200;

    private final ServerSocket claim;

    private Ports(ServerSocket claim) {
        this.claim = claim;
    }

    static Ports claim(int basePort, int count) {
        try {
            Ports ports = new Ports(bind(basePort));
            OptionalInt taken = IntStream.range(basePort + 1, basePort + count)
                    .filter(p -> !isFree(p))
                    .findFirst();
            if (taken.isEmpty()) {
                return ports;
            }
            ports.close();
            throw inUse(taken.getAsInt(), basePort, count);
        } catch (IOException e) {
            throw inUse(basePort, basePort, count);
        }
    }

    static Ports claimAny(int count) {
        int span = (count / BLOCK + 1) * BLOCK;
        for (int basePort = FIRST; basePort + span - 1 <= LAST; basePort += span) {
            try {
                return claim(basePort, span);
            } catch (Refusal taken) {
                continue;
            }
        }
        throw new Refusal("No range of ports from %d to %d is free; take a sandbox down or give --base-port."
                .formatted(FIRST, LAST));
    }

    static String address(int port) {
        return "127.0.0.1:" + port;
    }

    static boolean isFree(int port) {
        try {
            bind(port).close();
            return true;
        } catch (IOException | IllegalArgumentException e) {
            return false;
        }
    }

    static boolean answers(int port) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), CONNECT_TIMEOUT_MS);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    int base() {
        return claim.getLocalPort();
    }

    @Override
    public void close() {
        Disk.io(() -> {
            claim.close();
            return claim;
        });
    }

    private static ServerSocket bind(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }

    private static Refusal inUse(int port, int basePort, int count) {
        return new Refusal("Port %d is in use and the sandbox needs %d to %d; choose another --base-port."
                .formatted(port, basePort, basePort + count - 1));
    }
}
