package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.plan.Layout;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** P1 and P6 for the replicas that no client was served by: at the end all of them, on both clusters, hold the same batches. */
public final class ReplicaCheck {
    private ReplicaCheck() {}

    /** @param logDirs the data directories of all brokers, which have stopped */
    public static Verdict judge(Layout layout, List<Path> logDirs) {
        Findings findings = new Findings();
        LongAdder compared = new LongAdder();
        IntStream.range(0, layout.profile().partitions()).parallel().forEach(partition -> {
            List<ReplicaLog> replicas = ReplicaLog.of(layout, partition, logDirs);
            replicas.stream().max(Comparator.comparingLong(ReplicaLog::end)).ifPresent(longest -> {
                for (ReplicaLog replica : replicas) {
                    long shared = replica.sharedBelow(longest, layout.compacted(layout.topicOf(partition)));
                    // Retention may have emptied one replica just before the others.
                    if (shared < longest.end()
                            && (replica.end() > 0 || !layout.profile().shortRetention())) {
                        findings.add(
                                Rule.REPLICAS_EQUAL,
                                "%s, which ends at %d, differs from offset %d on from %s, which ends at %d"
                                        .formatted(
                                                replica.folder, replica.end(), shared, longest.folder, longest.end()));
                    }
                }
            });
            replicas.forEach(replica -> replica.misfiledBatch()
                    .ifPresent(what -> findings.add(Rule.EPOCHS_FILED, replica.folder + ": " + what)));
            compared.add(replicas.size());
            replicas.forEach(ReplicaLog::close);
        });
        return new Verdict(findings.violations(), Map.of("replicas_compared", compared.sum()), List.of());
    }
}
