package io.twinlog.agent.tiered;

import io.twinlog.agent.log.RemoteTier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * A follower that is behind its leader's disk starts where that does, and takes its epochs and producers from the store. Kafka
 * would let one go on that failed half-way, and it would then show aborted records. Here it begins again.
 */
final class Joins {
    /** Only a crash leaves it. Nothing else tells such a replica from a whole one that has freed all its segments. */
    private static final String UNDER_WAY = "twinlog-joining";

    private Joins() {}

    private static Path mark(UnifiedLog log) {
        return log.dir().toPath().resolve(UNDER_WAY);
    }

    static void begin(UnifiedLog log) throws IOException {
        Files.write(mark(log), new byte[0]);
        Utils.flushDir(log.dir().toPath());
    }

    /** Kafka would delete the producer snapshot that it fetches, with the empty one of the same name. */
    static void forgetEmptySnapshot(UnifiedLog log) throws IOException {
        log.producerStateManager().truncateFullyAndReloadSnapshots();
    }

    static void end(UnifiedLog log, boolean halfWay) throws IOException {
        if (halfWay) {
            log.truncateFullyAndStartAt(0, Optional.empty());
        }
        Utils.flushFileIfExists(
                LogFileUtils.producerSnapshotFile(log.dir(), log.logEndOffset()).toPath());
        Files.deleteIfExists(mark(log));
        Utils.flushDir(log.dir().toPath());
    }

    static void loaded(UnifiedLog log) throws IOException {
        if (Files.isRegularFile(mark(log))) {
            end(log, RemoteTier.hasRemoteHead(log) && log.size() == 0);
        }
    }
}
