package io.twinlog.lab.sandbox;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.FileLogInputStream.FileChannelRecordBatch;
import org.apache.kafka.common.record.internal.FileRecords;

/**
 * Takes from a killed node's logs what a loss of power could. Each partition's last segment loses its own share of the
 * bytes that Kafka had not synced and the kernel need not have written yet. The metadata log is synced at each append.
 */
final class PowerLoss {
    /** Linux writes a dirty page back by then. */
    private static final Duration WRITE_BACK = Duration.ofSeconds(30);

    private static final String SYNCED = "recovery-point-offset-checkpoint";
    private static final String BOOT = "twinlog-boot";
    private static final int CHECKPOINT_HEADER_LINES = 2;

    private PowerLoss() {}

    /** Returns the first offset that was lost, by the name of each partition's folder that lost any. */
    static Map<String, Long> strike(Node node, RandomGenerator random) {
        Map<String, Long> lostFrom = new HashMap<>();
        for (String logDir : node.logDirs()) {
            // A machine that has lost power starts under a new boot ID, which the sandbox's machine does not.
            Disk.io(() -> Files.writeString(Path.of(logDir, BOOT), "before the loss of power"));
            Map<String, Long> synced = syncedOffsets(Path.of(logDir, SYNCED));
            for (Path folder : list(Path.of(logDir))) {
                String name = folder.getFileName().toString();
                if (Files.isDirectory(folder) && !name.startsWith("__cluster_metadata")) {
                    lastSegment(folder)
                            .flatMap(file -> Disk.io(() -> shorten(file, synced.getOrDefault(name, 0L), random)))
                            .ifPresent(offset -> lostFrom.put(name, offset));
                }
            }
        }
        return lostFrom;
    }

    private static Optional<Long> shorten(Path segment, long syncedOffset, RandomGenerator random) throws IOException {
        long writtenBackMs = System.currentTimeMillis() - WRITE_BACK.toMillis();
        List<FileChannelRecordBatch> dirty = new ArrayList<>();
        try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE);
                FileRecords records = FileRecords.open(segment.toFile(), false)) {
            for (FileChannelRecordBatch batch : records.batches()) {
                if (batch.baseOffset() < syncedOffset || batch.maxTimestamp() < writtenBackMs) {
                    dirty.clear();
                } else {
                    dirty.add(batch);
                }
            }
            int kept = random.nextInt(dirty.size() + 1);
            if (kept == dirty.size()) {
                return Optional.empty();
            }
            FileChannelRecordBatch torn = dirty.get(kept);
            file.truncate((long) torn.position() + random.nextInt(torn.sizeInBytes()));
            return Optional.of(torn.baseOffset());
        }
    }

    private static Map<String, Long> syncedOffsets(Path checkpoint) {
        Map<String, Long> offsets = new HashMap<>();
        if (Files.exists(checkpoint)) {
            Disk.io(() -> Files.readAllLines(checkpoint)).stream()
                    .skip(CHECKPOINT_HEADER_LINES)
                    .map(line -> line.split(" "))
                    .forEach(words -> offsets.put(words[0] + "-" + words[1], Long.parseLong(words[2])));
        }
        return offsets;
    }

    private static Optional<Path> lastSegment(Path folder) {
        return list(folder).stream()
                .filter(file -> file.toString().endsWith(".log"))
                .max(Comparator.naturalOrder());
    }

    private static List<Path> list(Path folder) {
        try (Stream<Path> files = Disk.io(() -> Files.list(folder))) {
            return files.sorted().toList();
        }
    }
}
