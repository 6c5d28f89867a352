package io.twinlog.links;

import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import java.io.IOException;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.Properties;

/** Changes the settings files of a running sandbox. */
final class Settings {
    private Settings() {}

    static void restart(Sandbox sandbox, Node node, Map<String, String> base, Map<String, String> changes)
            throws IOException {
        sandbox.stop(node.name());
        write(Path.of(node.dir(), "server.properties"), base, changes);
        sandbox.start(node.name());
    }

    static void write(Path file, Map<String, String> base, Map<String, String> changes) throws IOException {
        Properties settings = new Properties();
        settings.putAll(base);
        settings.putAll(changes);
        Path draft = Path.of(file + ".new");
        try (Writer out = Files.newBufferedWriter(draft)) {
            settings.store(out, null);
        }
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    static int freePort() throws IOException {
        try (ServerSocket unused = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return unused.getLocalPort();
        }
    }
}
