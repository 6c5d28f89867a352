package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.record.Event;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;

/** P1, P5 and P6 for the replicas that no client was served by: at the end all of them, on both clusters, would serve the same. */
public final class ReplicaCheck {
    /** Three on each cluster. */
    private static final int REPLICAS = 6;

    private final Layout layout;
    private final Findings findings = new Findings();
    private final LongAdder compared = new LongAdder();

    private ReplicaCheck(Layout layout) {
        this.layout = layout;
    }

    /** @param logDirs the data directories of all brokers, which have stopped */
    public static Verdict judge(Layout layout, List<Path> logDirs, List<Event> general) {
        ReplicaCheck check = new ReplicaCheck(layout);
        HeadCheck.finalStarts(layout, general)
                .forEach((partition, start) -> check.requireHead(ReplicaLog.of(partition, logDirs), start));
        IntStream.range(0, layout.profile().partitions())
                .parallel()
                .forEach(partition -> check.compare(partition, ReplicaLog.of(layout, partition, logDirs)));
        internalPartitions(logDirs).parallelStream()
                .forEach(folders -> check.compareInternal(
                        folders.stream().map(ReplicaLog::new).toList()));
        return new Verdict(check.findings.violations(), Map.of("replicas_compared", check.compared.sum()), List.of());
    }

    private void compare(int partition, List<ReplicaLog> replicas) {
        boolean compacted = layout.compacted(layout.topicOf(partition));
        if (replicas.size() != REPLICAS) {
            findings.add(
                    Rule.REPLICAS_EQUAL,
                    layout.name(partition) + " has " + replicas.size() + " replicas on disk, not " + REPLICAS);
        }
        replicas.stream()
                .max(Comparator.comparingLong(ReplicaLog::end))
                .ifPresent(longest -> replicas.forEach(replica -> requireWhole(replica, longest, compacted)));
        if (layout.transactional(layout.topicOf(partition))) {
            compareViews(replicas.stream().filter(replica -> !replica.midSwap).toList(), compacted);
        }
        finish(replicas);
    }

    private void requireWhole(ReplicaLog replica, ReplicaLog longest, boolean compacted) {
        boolean expires = layout.profile().shortRetention();
        long shared = compacted || expires || replica.start() == longest.start()
                ? replica.sharedBelow(longest, compacted)
                : Math.min(replica.start(), longest.start());
        // Retention may have emptied one replica just before the others.
        if (shared < longest.end() && (replica.end() > 0 || !expires || compacted)) {
            differs(replica, longest, shared);
        }
    }

    /** Any replica may be elected, so each must hold all that the writer serves. */
    private void requireHead(List<ReplicaLog> replicas, long start) {
        long end = replicas.stream().mapToLong(ReplicaLog::end).max().orElse(0);
        for (ReplicaLog replica : replicas) {
            if (start < end && (replica.start() > start || replica.batches.isEmpty())) {
                findings.add(
                        Rule.HEAD_KEPT,
                        "%s holds offsets %d to %d, but the writer serves them from %d"
                                .formatted(replica.folder, replica.start(), replica.end(), start));
            }
        }
        finish(replicas);
    }

    private void compareViews(List<ReplicaLog> replicas, boolean compacted) {
        ReplicaView.Compacted first = null;
        for (ReplicaLog replica : replicas) {
            ReplicaView view = new ReplicaView(replica);
            view.misfiledAbort().ifPresent(what -> findings.add(Rule.ABORTS_FILED, replica.folder + ": " + what));
            if (compacted) {
                ReplicaView.Compacted left = view.compacted();
                first = first == null ? left : first;
                left.difference(first)
                        .ifPresent(what -> findings.add(
                                Rule.REPLICAS_EQUAL,
                                replica.folder + " differs from " + replicas.get(0).folder + ": " + what));
            }
        }
    }

    /** Kafka's and Twinlog's own topics are written until the brokers stop, so a replica may be short. */
    private void compareInternal(List<ReplicaLog> replicas) {
        ReplicaLog longest =
                replicas.stream().max(Comparator.comparingLong(ReplicaLog::end)).orElseThrow();
        for (ReplicaLog replica : replicas) {
            long shared = replica.sharedBelow(longest, true);
            if (shared < replica.end()) {
                differs(replica, longest, shared);
            }
        }
        finish(replicas);
    }

    private void differs(ReplicaLog replica, ReplicaLog longest, long offset) {
        findings.add(
                Rule.REPLICAS_EQUAL,
                "%s, which ends at %d, differs from offset %d on from %s, which ends at %d"
                        .formatted(replica.folder, replica.end(), offset, longest.folder, longest.end()));
    }

    private void finish(List<ReplicaLog> replicas) {
        for (ReplicaLog replica : replicas) {
            replica.misfiledBatch().ifPresent(what -> findings.add(Rule.EPOCHS_FILED, replica.folder + ": " + what));
            replica.close();
        }
        compared.add(replicas.size());
    }

    /** The folders of each partition of an internal topic, cluster by cluster. */
    private static Collection<List<Path>> internalPartitions(List<Path> logDirs) {
        Map<String, List<Path>> partitions = new HashMap<>();
        for (Path logDir : logDirs) {
            try (Stream<Path> folders = Files.list(logDir)) {
                String cluster = Utils.loadProps(
                                logDir.resolve("meta.properties").toString())
                        .getProperty("cluster.id");
                folders.filter(folder -> folder.getFileName().toString().matches("__(?!cluster_metadata).*-\\d+"))
                        .forEach(folder -> partitions
                                .computeIfAbsent(cluster + "/" + folder.getFileName(), name -> new ArrayList<>())
                                .add(folder));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return partitions.values();
    }
}
