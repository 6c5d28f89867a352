package io.twinlog.agent.log;

import io.twinlog.core.NoAnswer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * The replicas that have yet to learn from the remote store which sequence numbers and open transactions their local part
 * begins with. They take no append. A truncation cannot wait for the store, so a file keeps this across a restart.
 */
public final class UnknownProducers {
    private static final String FILE = "twinlog-producers-unknown";
    private static final Set<UnifiedLog> LOGS = ConcurrentHashMap.newKeySet();

    private UnknownProducers() {}

    private static Path file(UnifiedLog log) {
        return log.dir().toPath().resolve(FILE);
    }

    public static boolean exist() {
        return !LOGS.isEmpty();
    }

    /** Cheap. */
    public static boolean include(UnifiedLog log) {
        return exist() && LOGS.contains(log);
    }

    public static void requireKnown(UnifiedLog log) {
        if (include(log)) {
            throw new NoAnswer("it has yet to read its producers' state from the remote store");
        }
    }

    /** For a log that has just been loaded. Returns whether it is one of them. */
    public static boolean load(UnifiedLog log) {
        return Files.exists(file(log)) && LOGS.add(log);
    }

    public static void add(UnifiedLog log) throws IOException {
        LOGS.add(log);
        Files.write(file(log), new byte[0]);
        Utils.flushDir(log.dir().toPath());
    }

    public static void remove(UnifiedLog log) throws IOException {
        if (include(log)) {
            Files.deleteIfExists(file(log));
            forget(log);
        }
    }

    /** For a log that this broker no longer has. */
    public static void forget(UnifiedLog log) {
        LOGS.remove(log);
    }
}
