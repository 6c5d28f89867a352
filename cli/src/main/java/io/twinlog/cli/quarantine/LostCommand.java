package io.twinlog.cli.quarantine;

import io.twinlog.cli.ClusterCommand;
import io.twinlog.cli.PeerOptions;
import io.twinlog.cli.Remote;
import io.twinlog.cli.quarantine.Fates.Held;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Quarantined.Saved;
import io.twinlog.core.link.Link;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "lost",
        description =
                "Account for a failover: what is gone, from both clusters and counted once. Exits with 1 while that is not fully known.",
        footer = {
            "  twinlog lost --bootstrap-server west-1:9092",
            "  twinlog lost --bootstrap-server west-1:9092 --records > gone.jsonl"
        })
public final class LostCommand extends ClusterCommand {
    @Mixin
    PeerOptions peerOptions;

    @Option(
            names = "--generation",
            paramLabel = "N",
            description = "The failover that began this generation, if not the last.")
    @Nullable
    Integer generation;

    @Option(
            names = "--records",
            description = "Print the records that are gone as JSON Lines, as 'quarantine export' does.")
    boolean records;

    @Override
    protected void run(Remote cluster) {
        Link link = cluster.ask(new Operator.DescribeLink(options.link())).link();
        try (Remote peer = peerOptions.connect(cluster, link.spec(), options)) {
            Failover failover = Failover.find(link, cluster, peer, generation);
            if (failover == null) {
                String none =
                        "Link '%s' has had no failover that either cluster's history recalls.".formatted(link.name());
                if (records) {
                    output.progress(none);
                } else {
                    output.result(Map.of("link", link.name(), "complete", true, "records", 0), () -> none);
                }
                return;
            }
            LossTally tally = new LossTally(failover);
            try (JsonLines lines = new JsonLines(output);
                    WriterLogs logs = new WriterLogs(failover.writer())) {
                count(failover, new Fates(logs), tally, records ? lines::print : record -> {});
            }
            LossReport report = tally.report();
            if (records) {
                report.unknown().forEach(reason -> output.progress("This is not all that was lost: " + reason + "."));
            } else {
                output.result(report, () -> report.text());
            }
            failIf(!report.complete());
        }
    }

    /** A partition's ranges may overlap, and what a transaction wrote before the cut may have committed on the writer. */
    private static boolean isCountedByIndex(List<Held> ofPartition) {
        Saved saved = ofPartition.get(0).saved();
        return ofPartition.size() == 1 && RangeReader.records(saved) == saved.records();
    }

    private void count(Failover failover, Fates fates, LossTally tally, Consumer<LostRecord> print) {
        failover.holders().forEach(fates::learnFrom);
        // The old writer's longest range of a partition comes first, since it has the latest outcomes.
        Map<TopicPartition, List<Held>> ranges = Stream.concat(
                        failover.suffixes().stream()
                                .sorted(Comparator.comparing(
                                                Held::target,
                                                Comparator.comparing(TopicPartition::topic)
                                                        .thenComparingInt(TopicPartition::partition))
                                        .thenComparingLong(
                                                held -> -held.saved().range().suffixEnd())),
                        failover.cutOff().stream())
                .collect(Collectors.groupingBy(Held::target, LinkedHashMap::new, Collectors.toList()));
        if (failover.lossless()) {
            List<Held> indexed = ranges.values().stream()
                    .filter(LostCommand::isCountedByIndex)
                    .map(some -> some.get(0))
                    .toList();
            indexed.forEach(held -> {
                tally.addUnacknowledged(held.saved());
                ranges.remove(held.target());
            });
        }
        Predicate<RangeReplay> undecided = failover.lossless() ? RangeReplay::awaitsMarker : RangeReplay::awaitsRecords;
        Progress progress = new Progress(output, ranges.size());
        for (List<Held> batch :
                Fates.batches(ranges.values().stream().map(some -> some.get(0)).toList(), Fates.RANGES_A_READING)) {
            List<Held> all = batch.stream()
                    .flatMap(first -> ranges.getOrDefault(first.target(), List.of()).stream())
                    .toList();
            Set<Name> counted = new HashSet<>();
            for (RangeReplay range : fates.judge(all, undecided).ranges()) {
                if (!fates.histories
                        .beheaded(range.saved, range.reader.committedFrom())
                        .isEmpty()) {
                    tally.lacksPartsIn(RangeReplay.target(range.saved));
                }
                boolean alone = ranges.getOrDefault(RangeReplay.target(range.saved), List.of())
                                .size()
                        == 1;
                range.reader.forEach(record -> {
                    if ((alone || counted.add(Name.at(range.saved, record))) && tally.add(record, range.fate(record))) {
                        print.accept(record);
                    }
                });
            }
            progress.add(batch.size());
        }
    }
}
