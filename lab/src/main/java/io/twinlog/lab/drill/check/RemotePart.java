package io.twinlog.lab.drill.check;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/** What a replica has left to its cluster's store, read from the store's folder. It shares no logic with the agent's reading. */
final class RemotePart {
    /** By base offset. */
    final TreeMap<Long, RecordBatch> batches = new TreeMap<>();

    /** Of the segments that hold nothing but the replica's history. */
    final List<Path> abortIndexes = new ArrayList<>();

    /**
     * @param folder the replica's, in a sandbox
     * @param epochs by their first offset; a stored batch of another epoch was truncated
     */
    RemotePart(Path folder, TreeMap<Long, Integer> epochs, long localStart) throws IOException {
        Path store = folder.resolve("../../../store/objects").normalize();
        if (!Files.isDirectory(store)) {
            return;
        }
        try (DirectoryStream<Path> partitions =
                Files.newDirectoryStream(store, folder.getFileName() + "-" + "?".repeat(22))) {
            for (Path partition : partitions) {
                try (DirectoryStream<Path> segments = Files.newDirectoryStream(partition, "*.log")) {
                    for (Path segment : segments) {
                        add(segment, epochs, localStart);
                    }
                }
            }
        }
    }

    private void add(Path segment, TreeMap<Long, Integer> epochs, long localStart) throws IOException {
        boolean whole = true;
        for (RecordBatch batch : MemoryRecords.readableRecords(ByteBuffer.wrap(Files.readAllBytes(segment)))
                .batches()) {
            Map.Entry<Long, Integer> epoch = epochs.floorEntry(batch.lastOffset());
            boolean own = epoch != null && epoch.getValue() == batch.partitionLeaderEpoch();
            if (own && batch.baseOffset() < localStart) {
                batches.put(batch.baseOffset(), batch);
            }
            whole &= own || epoch == null;
        }
        Path aborts = Path.of(segment.toString().replaceFirst("log$", "txnindex"));
        if (whole && Files.exists(aborts)) {
            abortIndexes.add(aborts);
        }
    }
}
