package io.twinlog.cli;

import io.twinlog.client.Dialer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Map;

/**
 * Loads the classes that a flip's command needs, so that the launcher can have the JVM archive them. It dials only a port
 * of its own on which nothing listens.
 */
public final class Rehearsal {
    private Rehearsal() {}

    public static void main(String[] none) throws IOException {
        try (Socket reserved = new Socket()) {
            reserved.bind(new InetSocketAddress("127.0.0.1", 0));
            Twinlog.execute(
                    "failover", "--dry-run", "--json", "--bootstrap-server=127.0.0.1:" + reserved.getLocalPort());
        }
        Dialer.of(() -> Map.of("security.protocol", "SSL")).channelBuilder().close();
    }
}
