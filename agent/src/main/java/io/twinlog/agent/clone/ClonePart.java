package io.twinlog.agent.clone;

import io.twinlog.agent.clone.CloneCalls.Tally;
import io.twinlog.client.CloneFolder;
import io.twinlog.core.call.Loop;
import io.twinlog.core.report.RehearsalReport.Ending;
import io.twinlog.core.report.RehearsalReport.GroupRun;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.checkpoint.OffsetCheckpointFile;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;

/** This broker's part of a clone once it is made. All is in its folder, so it outlasts a restart of the broker. */
record ClonePart(CloneFolder folder, CloneFolder.Terms terms, Loop clock) {
    static final String DATA = "data";

    private static final String WATERMARKS = "replication-offset-checkpoint";
    private static final Duration CHECKPOINT_WAIT = Duration.ofSeconds(5);
    private static final Duration STOP_WAIT = Duration.ofSeconds(1);
    private static final Duration POLL = Duration.ofMillis(50);

    /**
     * How it began.
     *
     * @param ends by the name of each log's folder
     * @param shared the size and time of each segment that is the standby's too
     */
    record Origin(Map<String, Long> ends, Map<String, String> shared) {
        void share(Path segment) {
            shared.put(segment.toString(), stamp(segment.toFile()));
        }

        /** The clone may delete its own link at any time. */
        Optional<File> changed() {
            return shared.keySet().stream()
                    .map(File::new)
                    .filter(file -> !stamp(file).equals(shared.get(file.getPath())) && file.exists())
                    .findAny();
        }

        private static String stamp(File file) {
            return file.length() + "@" + file.lastModified();
        }
    }

    /** The standby truncates a closed segment when it follows an unclean election, or rejoins. */
    Optional<Ending> ending() {
        return folder.read(Ending.class)
                .or(() -> folder.read(Origin.class).flatMap(Origin::changed).map(this::truncation))
                .or(() -> folder.ending(clock.wallMillis()));
    }

    private Ending truncation(File segment) {
        return new Ending(
                CloneFolder.time(clock.wallMillis()),
                "the standby truncated " + segment.getParentFile().getName() + ", whose files the clone shares",
                true);
    }

    /** Has the node stop first if it shares the segment. The standby waits only once, and not for a node that is frozen. */
    void beforeTruncation(Path segment) throws IOException {
        Path name = segment.subpath(segment.getNameCount() - 2, segment.getNameCount());
        for (Path logDir : logDirs()) {
            Path own = logDir.resolve(name);
            if (Files.exists(own)
                    && Files.isSameFile(own, segment)
                    && folder.read(Ending.class).isEmpty()) {
                folder.end(truncation(segment.toFile()));
                folder.awaitStopped(STOP_WAIT);
            }
        }
    }

    /** Stops the node and frees the disk. The tally stays until the driver has recorded it. */
    Tally end(Ending ordered) throws IOException {
        if (folder.read(Tally.class).isEmpty()) {
            awaitCheckpoint();
            folder.end(ending().orElse(ordered));
            folder.awaitStopped();
            folder.write(count());
        }
        for (Path logDir : logDirs()) {
            Utils.delete(logDir.toFile());
        }
        return tally();
    }

    Tally tally() throws IOException {
        Optional<Tally> last = folder.read(Tally.class);
        if (last.isPresent()) {
            return last.get();
        }
        awaitCheckpoint();
        return count();
    }

    /** The second checkpoint from now has all that has been written. */
    private void awaitCheckpoint() {
        long deadline = clock.nanos() + CHECKPOINT_WAIT.toNanos();
        Set<Long> seen = new HashSet<>();
        while (seen.size() <= 2 * logDirs().size() && folder.isRunning() && deadline - clock.nanos() > 0) {
            seen.add(logDirs().stream()
                    .mapToLong(dir -> dir.resolve(WATERMARKS).toFile().lastModified())
                    .sum());
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    private Tally count() throws IOException {
        Map<String, Long> began = folder.read(Origin.class).map(Origin::ends).orElse(Map.of());
        Map<String, Map<Integer, Long>> written = new HashMap<>();
        List<GroupRun> groups = new ArrayList<>();
        for (Path logDir : logDirs()) {
            File file = logDir.resolve(WATERMARKS).toFile();
            Map<TopicPartition, Long> ends =
                    file.exists() ? new OffsetCheckpointFile(file, new LogDirFailureChannel(1)).read() : Map.of();
            for (Map.Entry<TopicPartition, Long> end : ends.entrySet()) {
                TopicPartition log = end.getKey();
                long first = began.getOrDefault(log.toString(), 0L);
                if (end.getValue() > first && log.topic().equals(Topic.GROUP_METADATA_TOPIC_NAME)) {
                    groups.addAll(ClonedGroups.runs(logDir.resolve(log.toString()), first));
                } else if (end.getValue() > first && !Topic.isInternal(log.topic())) {
                    written.computeIfAbsent(log.topic(), absent -> new HashMap<>())
                            .put(log.partition(), end.getValue() - first);
                }
            }
        }
        Set<String> deleted = began.keySet().stream()
                .filter(log -> logDirs().stream().noneMatch(dir -> Files.exists(dir.resolve(log))))
                .map(log -> log.substring(0, log.lastIndexOf('-')))
                .collect(Collectors.toSet());
        return new Tally(Files.exists(folder.served()), written, deleted, groups, ending().orElse(null));
    }

    private List<Path> logDirs() {
        return terms.keepFree().keySet().stream()
                .map(root -> Path.of(root, DATA))
                .toList();
    }
}
