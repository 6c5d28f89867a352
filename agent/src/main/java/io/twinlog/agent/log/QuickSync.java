package io.twinlog.agent.log;

import java.io.File;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * One sync of a log that is being written, in one turn of its disk. Kafka's own takes six in a row, and holds an index's lock
 * for four of them, at which the log's appends stop, and with them a follower's other partitions. See journal/tails-of-a-flip.md.
 */
final class QuickSync {
    private final UnifiedLog log;
    private final LogDirFailureChannel failures;
    private final List<Part> parts = new ArrayList<>();
    private final long end;
    private volatile boolean incomplete;

    /** @param file for tests and errors */
    record Part(File file, QuickSync of, Force force) {
        void run() {
            of.attempt(force);
        }
    }

    interface Force {
        void run() throws IOException;
    }

    QuickSync(UnifiedLog log, LogDirFailureChannel failures) {
        this.log = log;
        this.failures = failures;
        // An append moves the end before it writes the index of aborts.
        synchronized (Internals.lock(log)) {
            end = log.logEndOffset();
            long synced = Math.min(end, log.recoveryPoint());
            for (LogSegment segment : log.logSegments(synced, end)) {
                attempt(() -> plan(segment, synced));
            }
        }
    }

    /** Below the recovery point every file is on the disk. The index of times grows only with that of offsets, or at a roll. */
    private void plan(LogSegment segment, long synced) throws IOException {
        FileChannel records = segment.log().channel();
        parts.add(new Part(segment.log().file(), this, () -> records.force(false)));
        if (segment.txnIndex().file().exists()) {
            parts.add(new Part(segment.txnIndex().file(), this, segment.txnIndex()::flush));
        }
        if (segment != log.activeSegment() || segment.offsetIndex().lastOffset() >= synced) {
            add(segment.offsetIndex().file());
            add(segment.timeIndex().file());
        }
        if (segment.baseOffset() >= synced) {
            add(log.dir());
        }
    }

    /** By another descriptor, which covers what was written through the mapping too, and needs no lock. */
    private void add(File file) {
        Path path = file.toPath();
        parts.add(new Part(file, this, () -> {
            try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
                channel.force(file.isDirectory());
            }
        }));
    }

    /** To be run side by side, so that the file system commits them together. */
    List<Part> parts() {
        return parts;
    }

    /** Once every part has run. */
    void finish() {
        if (incomplete) {
            log.flush(false);
            return;
        }
        synchronized (Internals.lock(log)) {
            Internals.local(log).markFlushed(Math.min(end, log.logEndOffset()));
        }
    }

    private void attempt(Force force) {
        try {
            force.run();
        } catch (ClosedChannelException | NoSuchFileException gone) {
            // The segment was deleted or moved meanwhile.
            incomplete = true;
        } catch (IOException e) {
            // Linux reports a failed write once, so the next sync of this file would succeed.
            failures.maybeAddOfflineLogDir(log.parentDir(), "Could not sync " + log.topicPartition(), e);
            throw new KafkaStorageException(e);
        }
    }
}
