package io.twinlog.lab.sandbox;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;

/**
 * The kernel completes connections to a frozen node, which a machine without power does not. It drops their packets once the
 * node's queue of connections is full, and until the node wakes. That needs no firewall.
 */
final class Backlog {
    private static final int CONNECT_MS = 250;
    /** Kafka's queue takes 50 by default, and Linux allows 4,096. */
    private static final int MOST_CONNECTIONS = 5_000;

    private Backlog() {}

    /** A connection keeps its place after it is closed. */
    static void fill(int port) {
        for (int count = 0; count < MOST_CONNECTIONS; count++) {
            try (Socket socket = new Socket()) {
                socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), CONNECT_MS);
            } catch (IOException fullOrDead) {
                return;
            }
        }
    }
}
