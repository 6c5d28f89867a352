package io.twinlog.agent.clone;

import io.twinlog.agent.log.Internals;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.UndoneCommits;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.producers.Outcomes;
import io.twinlog.core.report.AbortedTransaction;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.storage.internals.checkpoint.PartitionMetadataFile;
import org.apache.kafka.storage.internals.log.EpochEntry;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.ProducerStateManager;
import org.apache.kafka.storage.internals.log.SnapshotFile;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * One partition's folder in a clone. Whole segments below the cut are hard links. The segment with the cut is a copy, so that
 * it is the only one that the clone's Kafka recovers and appends to. Nothing is synced, since a clone is thrown away.
 *
 * @param ownFrom where the copied segment begins
 * @param end after the markers of what was open
 * @param shared the segments that are hard links
 */
record ClonedLog(long start, long ownFrom, long end, List<Path> shared, List<AbortedTransaction> aborted) {
    /** Copying less than this is cheaper than a roll. */
    private static final int SMALL_BYTES = 64 << 10;

    /** Leaves little to copy, however much is stored. */
    static void closeSegment(UnifiedLog log) {
        try {
            if (log.activeSegment().size() > SMALL_BYTES) {
                log.roll();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** @param startBefore where the log began before the point. A later deletion may rest on results beyond the cuts */
    static ClonedLog make(UnifiedLog log, long startBefore, long cut, Outcomes outcomes, Path to) throws IOException {
        name(to, log.topicId().orElseThrow());
        List<Path> shared = new ArrayList<>();
        LogSegment last = null;
        long start;
        // Retention and the cleaner replace segments under this lock.
        synchronized (Internals.lock(log)) {
            List<LogSegment> segments = List.copyOf(log.logSegments());
            start = Math.max(
                    Math.min(startBefore, log.logStartOffset()), segments.get(0).baseOffset());
            for (LogSegment segment : segments) {
                if (segment.baseOffset() <= cut) {
                    if (last != null) {
                        shared.add(link(log.dir(), last.baseOffset(), to));
                    }
                    last = segment;
                }
            }
            if (last == null || cut < start) {
                throw new NoAnswer(log.topicPartition() + " no longer reaches back to the recovery point");
            }
            copyProducers(log, last.baseOffset(), to);
            writeEpochs(log, to);
        }
        List<AbortedTransaction> open = UndoneCommits.openAt(log, cut);
        writeTail(last, cut, open, outcomes, log, to.toFile());
        return new ClonedLog(
                start,
                last.baseOffset(),
                cut + open.size(),
                shared,
                open.stream().filter(each -> !outcomes.commits(each)).toList());
    }

    /** Kafka's own writers of these small files would sync each. */
    static void name(Path folder, Uuid topicId) throws IOException {
        Files.createDirectory(folder);
        Files.writeString(PartitionMetadataFile.newFile(folder.toFile()).toPath(), "version: 0\ntopic_id: " + topicId);
    }

    private static void writeEpochs(UnifiedLog log, Path to) throws IOException {
        List<EpochEntry> epochs = log.leaderEpochCache().epochEntries();
        List<String> lines = new ArrayList<>(List.of("0", String.valueOf(epochs.size())));
        epochs.forEach(entry -> lines.add(entry.epoch() + " " + entry.startOffset()));
        Files.write(to.resolve("leader-epoch-checkpoint"), lines);
    }

    private static Path link(File from, long base, Path to) throws IOException {
        File records = LogFileUtils.logFile(from, base);
        for (File file : List.of(
                LogFileUtils.offsetIndexFile(from, base),
                LogFileUtils.timeIndexFile(from, base),
                LogFileUtils.transactionIndexFile(from, base))) {
            if (file.exists()) {
                Files.createLink(to.resolve(file.getName()), file.toPath());
            }
        }
        return Files.createLink(to.resolve(records.getName()), records.toPath());
    }

    /** Without a snapshot, Kafka would read the whole log. */
    private static void copyProducers(UnifiedLog log, long upTo, Path to) throws IOException {
        Optional<File> snapshot = ProducerStateManager.listSnapshotFiles(log.dir()).stream()
                .filter(each -> each.offset <= upTo)
                .max(Comparator.comparingLong(each -> each.offset))
                .map(SnapshotFile::file);
        if (snapshot.isPresent()) {
            Files.copy(snapshot.get().toPath(), to.resolve(snapshot.get().getName()));
        }
    }

    private static void writeTail(
            LogSegment from, long cut, List<AbortedTransaction> open, Outcomes outcomes, UnifiedLog log, File to)
            throws IOException {
        // The size first: a batch that arrives after it is then found, and left out.
        int size = from.size();
        var next = from.translateOffset(cut);
        long bytes = next == null ? size : next.position;
        Files.createFile(LogFileUtils.offsetIndexFile(to, from.baseOffset()).toPath());
        Files.createFile(LogFileUtils.timeIndexFile(to, from.baseOffset()).toPath());
        try (FileChannel tail = FileChannel.open(
                LogFileUtils.logFile(to, from.baseOffset()).toPath(),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.WRITE)) {
            while (tail.position() < bytes) {
                if (from.log().channel().transferTo(tail.position(), bytes - tail.position(), tail) == 0) {
                    throw new NoAnswer(log.topicPartition() + " was truncated meanwhile");
                }
            }
            long offset = cut;
            for (AbortedTransaction transaction : open) {
                MemoryRecords.withEndTransactionMarker(
                                offset++,
                                System.currentTimeMillis(),
                                Logs.lineage(log).position(cut).leaderEpoch(),
                                transaction.producerId(),
                                (short) transaction.producerEpoch(),
                                new EndTransactionMarker(
                                        outcomes.commits(transaction)
                                                ? ControlRecordType.COMMIT
                                                : ControlRecordType.ABORT,
                                        Integer.MAX_VALUE))
                        .writeFullyTo(tail);
            }
        }
    }
}
