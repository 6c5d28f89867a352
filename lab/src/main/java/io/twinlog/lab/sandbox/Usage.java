package io.twinlog.lab.sandbox;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;

/**
 * What a node holds on to.
 *
 * @param heapKb of live objects
 * @param files open descriptors, sockets included, beyond one for each of the segments
 * @param segments Kafka's log segments, their indexes of aborts and the metadata snapshots that are open, which go only with their retention
 * @param metadata the newest snapshot of the metadata log, which is its live state
 */
public record Usage(long heapKb, long threads, long files, long segments, MetadataSnapshot metadata) {
    static Usage of(Node node, long pid) {
        String jcmd = Path.of(Installation.java()).resolveSibling("jcmd").toString();
        // The histogram collects first, and its last word is the total of bytes.
        String[] words = JavaProcess.tool(jcmd, String.valueOf(pid), "GC.class_histogram")
                .strip()
                .split("\\s+");
        byte[] snapshot = Arrays.stream(list(Path.of(node.logDir(), "__cluster_metadata-0")))
                .filter(file -> file.getName().endsWith(".checkpoint"))
                .max(Comparator.naturalOrder())
                .map(file -> Disk.io(() -> Files.readAllBytes(file.toPath())))
                .orElse(new byte[0]);
        File[] descriptors = list(Path.of("/proc/" + pid, "fd"));
        long segments = Arrays.stream(descriptors)
                .map(descriptor -> Disk.io(descriptor::getCanonicalPath))
                .filter(file -> file.matches(".*/[0-9-]{20,}\\.(log|txnindex|checkpoint)"))
                .distinct()
                .count();
        return new Usage(
                Long.parseLong(words[words.length - 1]) / 1_000,
                list(Path.of("/proc/" + pid, "task")).length,
                descriptors.length - segments,
                segments,
                MetadataSnapshot.of(snapshot));
    }

    private static File[] list(Path folder) {
        return Objects.requireNonNull(folder.toFile().listFiles(), folder.toString());
    }
}
