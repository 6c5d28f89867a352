package io.twinlog.mirror;

import io.twinlog.lab.sandbox.Node;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/** A replica's files, read without asking its broker. */
record ReplicaFiles(Path folder) {
    static ReplicaFiles of(Node node, TopicPartition partition) {
        return new ReplicaFiles(node.logDirs().stream()
                .map(disk -> Path.of(disk, partition.toString()))
                .filter(Files::exists)
                .findFirst()
                .orElse(Path.of(node.logDir(), partition.toString())));
    }

    private List<Path> segments() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(".log"))
                    .sorted()
                    .toList();
        }
    }

    Path firstSegment() throws IOException {
        return segments().get(0);
    }

    /** All segments, joined. Empty while the replica is missing or its files are changing. */
    byte[] bytes() {
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        try {
            for (Path segment : segments()) {
                all.write(Files.readAllBytes(segment));
            }
            return all.toByteArray();
        } catch (NoSuchFileException e) {
            return new byte[0];
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Each record as key=value, or key=null. */
    List<String> records() {
        return recordsIn(bytes());
    }

    static List<String> recordsIn(byte[] bytes) {
        List<String> records = new ArrayList<>();
        for (RecordBatch batch :
                MemoryRecords.readableRecords(ByteBuffer.wrap(bytes)).batches()) {
            if (!batch.isControlBatch()) {
                batch.forEach(record -> records.add(text(record.key()) + "=" + text(record.value())));
            }
        }
        return records;
    }

    /** Whether a transaction's marker is at an offset. Compaction may leave its batch behind, empty. */
    boolean hasMarkerAt(long offset) {
        for (RecordBatch batch :
                MemoryRecords.readableRecords(ByteBuffer.wrap(bytes())).batches()) {
            if (batch.baseOffset() == offset) {
                return batch.isControlBatch() && batch.iterator().hasNext();
            }
        }
        return false;
    }

    private static String text(ByteBuffer bytes) {
        return bytes == null ? "null" : StandardCharsets.UTF_8.decode(bytes).toString();
    }

    /** "epoch offset" for each epoch's first batch, which is what the epoch file should list. */
    List<String> epochsOfBatches() {
        Map<Integer, String> epochs = new LinkedHashMap<>();
        MemoryRecords.readableRecords(ByteBuffer.wrap(bytes()))
                .batches()
                .forEach(batch -> epochs.putIfAbsent(
                        batch.partitionLeaderEpoch(), batch.partitionLeaderEpoch() + " " + batch.baseOffset()));
        return List.copyOf(epochs.values());
    }

    List<String> epochFile() throws IOException {
        return Files.readAllLines(folder.resolve("leader-epoch-checkpoint")).stream()
                .skip(2)
                .toList();
    }

    /** Does to the first segment what a power loss does to unsynced writes. */
    void loseBytesFrom(long position) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(firstSegment().toFile(), "rw")) {
            file.setLength(position);
        }
    }

    /** Flips the bits of one byte in the first segment. */
    void flipByte(long position) throws IOException {
        flipBits(position, 0xFF);
    }

    void flipBits(long position, int mask) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(firstSegment().toFile(), "rw")) {
            file.seek(position);
            int old = file.read();
            file.seek(position);
            file.write(old ^ mask);
        }
    }
}
