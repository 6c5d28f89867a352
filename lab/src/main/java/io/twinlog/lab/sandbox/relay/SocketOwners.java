package io.twinlog.lab.sandbox.relay;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells which node opened a connection. All share one address, so only Linux's /proc knows. */
final class SocketOwners {
    private static final int LOCAL_ADDRESS = 1;
    private static final int INODE = 9;

    private SocketOwners() {}

    static boolean supported() {
        return Files.exists(Path.of("/proc/net/tcp"));
    }

    static boolean owns(long pid, int localPort) {
        try {
            Set<String> sockets = socketsAt(localPort);
            try (DirectoryStream<Path> files = Files.newDirectoryStream(Path.of("/proc/" + pid, "fd"))) {
                for (Path file : files) {
                    if (sockets.contains(linkTarget(file))) {
                        return true;
                    }
                }
            }
            return false;
        } catch (IOException processEnded) {
            return false;
        }
    }

    private static Set<String> socketsAt(int localPort) throws IOException {
        String port = String.format(":%04X", localPort);
        Set<String> sockets = new HashSet<>();
        for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
            for (String row : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
                String[] fields = row.contains(port) ? row.trim().split(" +") : new String[0];
                if (fields.length > INODE && fields[LOCAL_ADDRESS].endsWith(port)) {
                    sockets.add("socket:[" + fields[INODE] + "]");
                }
            }
        }
        return sockets;
    }

    private static String linkTarget(Path file) throws IOException {
        try {
            return Files.readSymbolicLink(file).toString();
        } catch (NoSuchFileException closedMeanwhile) {
            return "";
        }
    }
}
