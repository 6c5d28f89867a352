package io.twinlog.cli.quarantine;

import io.twinlog.cli.ClusterCommand;
import io.twinlog.cli.PeerOptions;
import io.twinlog.cli.Remote;
import io.twinlog.cli.quarantine.Fates.Held;
import io.twinlog.core.call.Operator;
import io.twinlog.core.link.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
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
        try (Remote peer = peerOptions.connect(link.spec(), options)) {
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
                    WriterLogs logs = new WriterLogs(failover.writer().clientSettings())) {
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

    private void count(Failover failover, Fates fates, LossTally tally, Consumer<LostRecord> print) {
        failover.holders().forEach(fates::learnFrom);
        Progress progress = new Progress(output, failover.suffixes().size());
        Map<TopicPartition, List<Held>> cutOff =
                failover.cutOff().stream().collect(Collectors.groupingBy(Held::target));
        for (List<Held> batch : Fates.batches(failover.suffixes())) {
            List<Held> both = new ArrayList<>(batch);
            batch.forEach(suffix -> both.addAll(Objects.requireNonNullElse(cutOff.remove(suffix.target()), List.of())));
            countOnce(fates.judge(both, record -> true).ranges(), tally, print);
            progress.add(batch.size());
        }
        for (List<Held> batch :
                Fates.batches(cutOff.values().stream().flatMap(List::stream).toList())) {
            countOnce(fates.judge(batch, record -> true).ranges(), tally, print);
        }
    }

    /** The old writer's range of a partition comes first, since it has the later outcomes. */
    private static void countOnce(List<RangeReplay> ranges, LossTally tally, Consumer<LostRecord> print) {
        Map<TopicPartition, List<RangeReplay>> counted = new HashMap<>();
        for (RangeReplay range : ranges) {
            List<RangeReplay> earlier =
                    counted.computeIfAbsent(RangeReplay.target(range.saved), same -> new ArrayList<>());
            Set<Long> twice = new HashSet<>();
            earlier.forEach(twin -> twice.addAll(range.sharedWith(twin)));
            earlier.add(range);
            range.reader.forEach(record -> {
                if (!twice.contains(record.offset()) && tally.add(record, range.fate(record))) {
                    print.accept(record);
                }
            });
        }
    }
}
