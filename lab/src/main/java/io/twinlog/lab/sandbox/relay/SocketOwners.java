package io.twinlog.lab.sandbox.relay;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Tells which node opened a connection. All share one address, so only Linux's /proc knows. */
final class SocketOwners {
    /** The local port, the remote port and the inode. */
    private static final Pattern ROW = Pattern.compile(" *\\d+: \\w+:(\\w+) \\w+:(\\w+)(?: +\\S+){6} +(\\d+)");

    private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static Map<Ends, String> sockets = Map.of();
    private static long readNanos;

    /** As the node that opened the connection sees them. */
    record Ends(int localPort, int remotePort) {}

    private SocketOwners() {}

    static boolean supported() {
        return Files.exists(Path.of("/proc/net/tcp"));
    }

    static boolean owns(long pid, Ends ends) {
        try {
            String socket = socketAt(ends);
            try (DirectoryStream<Path> files = Files.newDirectoryStream(Path.of("/proc/" + pid, "fd"))) {
                for (Path file : files) {
                    if (linkTarget(file).equals(socket)) {
                        return true;
                    }
                }
            }
            return false;
        } catch (IOException processEnded) {
            return false;
        }
    }

    /** Reading the tables takes 100 ms on a busy machine, and holds up every line, so one reading serves all that it lists. */
    private static synchronized @Nullable String socketAt(Ends ends) throws IOException {
        if (System.nanoTime() - readNanos > FRESH_NANOS || !sockets.containsKey(ends)) {
            sockets = readSockets();
            readNanos = System.nanoTime();
        }
        return sockets.get(ends);
    }

    private static Map<Ends, String> readSockets() throws IOException {
        Map<Ends, String> read = new HashMap<>();
        for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
            for (String row : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
                Matcher fields = ROW.matcher(row);
                if (fields.lookingAt()) {
                    Ends ends = new Ends(Integer.parseInt(fields.group(1), 16), Integer.parseInt(fields.group(2), 16));
                    read.put(ends, "socket:[" + fields.group(3) + "]");
                }
            }
        }
        return read;
    }

    private static String linkTarget(Path file) throws IOException {
        try {
            return Files.readSymbolicLink(file).toString();
        } catch (NoSuchFileException closedMeanwhile) {
            return "";
        }
    }
}
