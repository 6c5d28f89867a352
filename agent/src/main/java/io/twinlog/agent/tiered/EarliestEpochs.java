package io.twinlog.agent.tiered;

import io.twinlog.agent.log.Internals;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.agent.log.TierInternals;
import io.twinlog.core.mirror.RemoteCover;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.kafka.server.common.CheckpointFile;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteStorageManager.IndexType;
import org.apache.kafka.storage.internals.checkpoint.LeaderEpochCheckpointFile;
import org.apache.kafka.storage.internals.log.EpochEntry;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * A crash can undo a deletion that only one replica had heard of, but its epochs stay cut off. If it were elected, the
 * deletion would take effect after all. So as a follower it reads those epochs from the store, as a new one does.
 */
final class EarliestEpochs {
    private EarliestEpochs() {}

    static boolean areMissing(UnifiedLog log) {
        // In this order, since a deletion raises the start first.
        long filedFrom = filedFrom(log);
        long start = log.logStartOffset();
        return filedFrom > start && RemoteTier.isOnlyRemote(log, start);
    }

    private static long filedFrom(UnifiedLog log) {
        return log.leaderEpochCache()
                .earliestEntry()
                .map(EpochEntry::startOffset)
                .orElse(-1L);
    }

    /** Blocks. A segment is stored with its leader's epochs, and those are the log's if the segment's last record is. */
    static void recover(RemoteTier tier, BooleanSupplier unchanged) throws IOException {
        UnifiedLog log = tier.log();
        RemoteCover<RemoteLogSegmentMetadata> cover = tier.cover();
        List<RemoteLogSegmentMetadata> own = cover.parts().stream()
                .filter(part -> part.isWhole()
                        && part.segment().segmentLeaderEpochs().lastKey()
                                == cover.log().position(part.end()).leaderEpoch())
                .map(RemoteCover.Part::segment)
                .toList();
        // The first may be from before the deletion, and the last from a leader that never heard of it.
        for (int index : own.isEmpty() ? List.<Integer>of() : List.of(own.size() - 1, 0)) {
            if (areMissing(log)) {
                List<EpochEntry> epochs = epochsOf(tier, own.get(index));
                synchronized (Internals.lock(log)) {
                    if (unchanged.getAsBoolean()) {
                        TierInternals.prependEpochs(log, epochs);
                    }
                }
            }
        }
    }

    private static List<EpochEntry> epochsOf(RemoteTier tier, RemoteLogSegmentMetadata segment) throws IOException {
        String file = new String(tier.fetchIndex(segment, IndexType.LEADER_EPOCH), StandardCharsets.UTF_8);
        return new CheckpointFile.CheckpointReadBuffer<>(
                        "", new BufferedReader(new StringReader(file)), 0, LeaderEpochCheckpointFile.FORMATTER)
                .read();
    }
}
