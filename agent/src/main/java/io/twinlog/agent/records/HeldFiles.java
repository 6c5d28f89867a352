package io.twinlog.agent.records;

import java.io.IOException;
import java.io.UncheckedIOException;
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
import java.util.function.Consumer;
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
    private final Lister lister;

    interface Lister {
        Stream<Path> list(Path disk) throws IOException;
    }

    record Part(Path file, int bytes) {}

    record Contents(List<Part> parts, long records) {}

    HeldFiles(List<Path> disks) {
        this(disks, Files::list);
    }

    HeldFiles(List<Path> disks, Lister lister) {
        this.disks = disks;
        this.lister = lister;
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

    /**
     * Empty unless the files reach the end in that epoch. A crash or an early truncation may have left them short.
     *
     * @throws IOException also if they may be on a disk that cannot be listed
     */
    Optional<Contents> read(UUID key, long end, int lastEpoch) throws IOException {
        List<Path> unlisted = new ArrayList<>();
        List<Path> files = files(key, unlisted::add);
        if (files.isEmpty() && !unlisted.isEmpty()) {
            throw new IOException("cannot list " + unlisted);
        }
        List<Part> parts = new ArrayList<>();
        long records = 0;
        for (Path file : files) {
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
        for (Path file : files(key, unlisted -> {})) {
            Files.deleteIfExists(file);
        }
    }

    Set<UUID> keys() {
        Set<UUID> keys = new HashSet<>();
        all(unlisted -> {}).forEach(file -> keyOf(file).ifPresent(keys::add));
        return keys;
    }

    private List<Path> files(UUID key, Consumer<Path> unlisted) {
        return all(unlisted).stream()
                .filter(file -> keyOf(file).equals(Optional.of(key)))
                .sorted()
                .toList();
    }

    /** A failed disk must not hide the others. One range's files are all on one disk. */
    private List<Path> all(Consumer<Path> unlisted) {
        List<Path> all = new ArrayList<>();
        for (Path disk : disks.stream().filter(Files::isDirectory).toList()) {
            try (Stream<Path> files = lister.list(disk)) {
                all.addAll(files.filter(file -> keyOf(file).isPresent()).toList());
            } catch (IOException | UncheckedIOException e) {
                unlisted.accept(disk);
            }
        }
        return all;
    }

    private static Optional<UUID> keyOf(Path file) {
        Matcher name = NAME.matcher(file.getFileName().toString());
        return name.matches() ? Optional.of(UUID.fromString(name.group(1))) : Optional.empty();
    }
}
