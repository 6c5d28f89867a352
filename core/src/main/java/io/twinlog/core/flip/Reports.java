package io.twinlog.core.flip;

import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.report.Suffix;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Builds flip reports. */
final class Reports {
    private static final Comparator<Suffix> BY_PARTITION = Comparator.comparing(Suffix::topic)
            .thenComparingInt(Suffix::partition)
            .thenComparingLong(Suffix::suffixStart);

    private Reports() {}

    /** A report without its list of cuts. */
    static FlipReport of(
            Link link, Order order, int generation, boolean dryRun, Findings found, Map<String, Long> phaseMs) {
        return new FlipReport(
                link.name(),
                order.kind(),
                generation,
                dryRun,
                order.orderedBy(),
                order.vouched(),
                List.of(),
                found.suffixes.stream().sorted(BY_PARTITION).toList(),
                List.copyOf(found.aborted),
                List.copyOf(found.kept),
                List.of(),
                List.copyOf(found.rewoundGroups),
                phaseMs,
                order.kind() == FlipReport.Kind.FAILOVER ? found.gaps : List.of(),
                List.copyOf(found.lostCommits),
                found.lossWindow(),
                order.lossless(),
                order.doubt(),
                List.copyOf(found.attention));
    }

    static FlipReport withoutLists(FlipReport report) {
        return new FlipReport(
                report.link(),
                report.kind(),
                report.generation(),
                report.dryRun(),
                report.orderedBy(),
                report.vouched(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                report.phaseMs(),
                null,
                List.of(),
                report.lossWindow(),
                report.lossless(),
                report.doubt(),
                List.of());
    }

    static FlipReport withCuts(FlipReport report, Cuts cuts, List<LocalCluster.Topic> topics) {
        List<FlipReport.PartitionCut> partitions = new ArrayList<>();
        List<String> pending = new ArrayList<>();
        for (LocalCluster.Topic topic : topics.stream()
                .sorted(Comparator.comparing(LocalCluster.Topic::name))
                .toList()) {
            for (int index = 0; index < topic.partitions(); index++) {
                PartitionId id = new PartitionId(topic.id(), index);
                Position cut = cuts.positions().get(id);
                if (cut != null) {
                    partitions.add(new FlipReport.PartitionCut(topic.name(), index, cut.offset()));
                } else if (cuts.pending().contains(id)) {
                    pending.add(topic.name() + "-" + index);
                }
            }
        }
        return new FlipReport(
                report.link(),
                report.kind(),
                report.generation(),
                report.dryRun(),
                report.orderedBy(),
                report.vouched(),
                partitions,
                report.suffixes(),
                report.abortedTransactions(),
                report.keptTransactions(),
                pending,
                report.rewoundGroups(),
                report.phaseMs(),
                report.gaps(),
                report.lostCommits(),
                report.lossWindow(),
                report.lossless(),
                report.doubt(),
                report.needsAttention());
    }
}
