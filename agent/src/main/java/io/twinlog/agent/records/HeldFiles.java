package io.twinlog.agent.records;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** A replica's tail as plain files in its log directory, where Kafka ignores them. It would refuse to start with a folder. */
final class HeldFiles {
    private static final Pattern NAME = Pattern.compile("twinlog-held\\.([0-9a-f-]{36})\\.[0-9]{20}");

    private final List<Path> disks;

    record Part(Path file, int bytes) {}

    record Contents(List<Part> parts, long records) {}

    HeldFiles(List<Path> disks) {
        this.disks = disks;
    }

    /**
     * Blocks until the files are synced. Kafka deletes the segments after a cut, so a link keeps each. It truncates the
     * one with the cut, whose tail is copied.
     */
    void keep(UUID key, UnifiedLog log, long start, long end) throws IOException {
        for (LogSegment segment : List.copyOf(log.logSegments(start, end))) {
            Path to = Path.of(
                    log.parentDir(), String.format(Locale.ROOT, "twinlog-held.%s.%020d", key, segment.baseOffset()));
            if (segment.baseOffset() <= start) {
                var first = segment.translateOffset(start);
                copy(segment.log(), first == null ? segment.size() : first.position, to);
            } else {
                try {
                    Files.createLink(to, segment.log().file().toPath());
                } catch (FileSystemException | UnsupportedOperationException withoutHardLinks) {
                    copy(segment.log(), 0, to);
                }
            }
            try (FileChannel kept = FileChannel.open(to, StandardOpenOption.WRITE)) {
                kept.force(true);
            }
        }
        Utils.flushDir(Path.of(log.parentDir()));
    }

    private static void copy(FileRecords from, int position, Path to) throws IOException {
        try (FileChannel out = FileChannel.open(to, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            long size = from.sizeInBytes();
            for (long at = position, moved = 1; at < size && moved > 0; at += moved) {
                moved = from.channel().transferTo(at, size - at, out);
            }
        }
    }

    /** Empty unless the files reach the end in that epoch. A crash or an early truncation may have left them short. */
    Optional<Contents> read(UUID key, long end, int lastEpoch) throws IOException {
        List<Part> parts = new ArrayList<>();
        long records = 0;
        for (Path file : files(key)) {
            try (FileRecords held = FileRecords.open(file.toFile(), false)) {
                int bytes = 0;
                for (RecordBatch batch : held.batches()) {
                    bytes += batch.sizeInBytes();
                    records += Attempt.count(batch);
                    if (batch.nextOffset() >= end) {
                        parts.add(new Part(file, bytes));
                        return batch.partitionLeaderEpoch() == lastEpoch
                                ? Optional.of(new Contents(parts, records))
                                : Optional.empty();
                    }
                }
                if (bytes < held.sizeInBytes()) {
                    return Optional.empty();
                }
                parts.add(new Part(file, bytes));
            } catch (KafkaException damaged) {
                return Optional.empty();
            }
        }
        return Optional.empty();
    }

    void delete(UUID key) throws IOException {
        for (Path file : files(key)) {
            Files.deleteIfExists(file);
        }
    }

    Set<UUID> keys() throws IOException {
        Set<UUID> keys = new HashSet<>();
        all().forEach(file -> keyOf(file).ifPresent(keys::add));
        return keys;
    }

    private List<Path> files(UUID key) throws IOException {
        return all().stream()
                .filter(file -> keyOf(file).equals(Optional.of(key)))
                .sorted()
                .toList();
    }

    private List<Path> all() throws IOException {
        List<Path> all = new ArrayList<>();
        for (Path disk : disks.stream().filter(Files::isDirectory).toList()) {
            try (Stream<Path> files = Files.list(disk)) {
                files.filter(file -> keyOf(file).isPresent()).forEach(all::add);
            }
        }
        return all;
    }

    private static Optional<UUID> keyOf(Path file) {
        Matcher name = NAME.matcher(file.getFileName().toString());
        return name.matches() ? Optional.of(UUID.fromString(name.group(1))) : Optional.empty();
    }
}
