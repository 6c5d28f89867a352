package io.twinlog.agent.log;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/**
 * Puts the end of one replica on its disk without moving Kafka's recovery point. A standby's log may be truncated during a sync, and
 * Kafka would then take what replaces its end for synced. Each truncation below that point also rewrites the whole disk's checkpoint.
 */
public final class UnsyncedTail {
    private final UnifiedLog log;
    private final LogDirFailureChannel failures;

    /** Kafka makes a new end at each append, roll and truncation. So the same object, unlike an equal one, shows that nothing has changed. */
    private volatile @Nullable LogOffsetMetadata synced;

    private volatile @Nullable LogOffsetMetadata forced;
    private @Nullable LogOffsetMetadata seen;

    private interface Sync {
        void run() throws IOException;
    }

    public UnsyncedTail(UnifiedLog log, LogDirFailureChannel failures) {
        this.log = log;
        this.failures = failures;
    }

    /** At most, since the kernel may have written some. Kafka syncs each segment that it has rolled. */
    public long bytes() {
        LogOffsetMetadata end = log.logEndOffsetMetadata();
        LogOffsetMetadata last = forced;
        long onDisk = last != null && last.onSameSegment(end) ? last.relativePositionInSegment : 0;
        return SyncedLogs.isUnsynced(log) ? Math.max(0, end.relativePositionInSegment - onDisk) : 0;
    }

    /** Whether the log has not changed since this was last asked. For one thread. */
    public boolean standsStill() {
        LogOffsetMetadata before = seen;
        seen = log.logEndOffsetMetadata();
        return seen == before;
    }

    public boolean needsSync() {
        return SyncedLogs.isUnsynced(log) && synced != log.logEndOffsetMetadata();
    }

    /** Writes out the last segment's records, which leaves a later sync little to do. It takes no lock, so appends go on. */
    public void force() {
        LogOffsetMetadata end = log.logEndOffsetMetadata();
        attempt(() -> {
            log.activeSegment().log().channel().force(false);
            forced = end;
        });
    }

    /** Syncs all that Kafka would. An append waits while an index is written. */
    public void sync() {
        LogOffsetMetadata end;
        // An append moves the end before it writes the index of aborts.
        synchronized (Internals.lock(log)) {
            end = log.logEndOffsetMetadata();
        }
        attempt(() -> {
            Internals.local(log).flush(end.messageOffset);
            forced = end;
            synced = end;
        });
    }

    /** Moves Kafka's recovery point to the log's end, if nothing has changed since a {@link #sync} began. */
    public void credit() {
        synchronized (Internals.lock(log)) {
            if (synced == log.logEndOffsetMetadata()) {
                Internals.local(log).markFlushed(log.logEndOffset());
            }
        }
    }

    private void attempt(Sync sync) {
        try {
            sync.run();
        } catch (ClosedChannelException | NoSuchFileException | FileNotFoundException gone) {
            // The segment was deleted or moved meanwhile.
        } catch (IOException e) {
            // Linux reports a failed write once, so the next sync of this file would succeed.
            failures.maybeAddOfflineLogDir(log.parentDir(), "Could not sync " + log.topicPartition(), e);
        }
    }
}
