package io.twinlog.cli.quarantine;

import io.twinlog.cli.ClusterCommand;
import io.twinlog.cli.Remote;
import io.twinlog.cli.Text;
import io.twinlog.core.call.Quarantined.Listing;
import io.twinlog.core.call.Quarantined.Saved;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "list",
        description = "List the saved ranges, or count their records by topic, producer, transaction or group.",
        footer = "  twinlog quarantine list --bootstrap-server east-1:9092 --by producer")
final class ListCommand extends ClusterCommand {
    @Mixin
    Selection selection;

    @Option(names = "--by", paramLabel = "WHAT", description = "One of: ${COMPLETION-CANDIDATES}.")
    @Nullable
    Grouping by;

    enum Grouping {
        TOPIC,
        PRODUCER,
        TRANSACTION,
        GROUP
    }

    @Override
    protected void run(Remote cluster) {
        Holdings holdings = new Holdings(cluster, options.link());
        List<Saved> ranges = selection.of(holdings, output);
        Grouping grouping = by;
        if (grouping == null) {
            output.result(new Listing(ranges), () -> table(ranges));
            return;
        }
        Map<String, Long> counts = new TreeMap<>();
        if (grouping == Grouping.TOPIC) {
            var sharing = ranges.stream().collect(Collectors.partitioningBy(new Overlaps(ranges)::mayShare));
            sharing.getOrDefault(false, List.of())
                    .forEach(saved -> counts.merge(saved.range().topic(), RangeReader.records(saved), Long::sum));
            holdings.eachOnce(
                    sharing.getOrDefault(true, List.of()),
                    output,
                    range -> range.forEach(record -> counts.merge(record.topic(), 1L, Long::sum)));
        } else if (grouping == Grouping.GROUP) {
            Readers readers = new Readers(holdings, ranges);
            holdings.eachOnce(ranges, output, range -> readers.count(range, counts));
        } else {
            Function<LostRecord, String> name =
                    grouping == Grouping.PRODUCER ? LostRecord::sender : ListCommand::transaction;
            holdings.eachOnce(
                    ranges, output, range -> range.forEach(record -> counts.merge(name.apply(record), 1L, Long::sum)));
        }
        output.result(
                Map.of("records", counts),
                () -> counts.isEmpty()
                        ? "There are none."
                        : Text.table(
                                List.copyOf(counts.entrySet()),
                                Integer.MAX_VALUE,
                                count -> List.of(count.getKey(), count.getValue()),
                                grouping.name(),
                                "RECORDS"));
    }

    private static String replayed(Saved saved) {
        if (saved.replayUnfinished()) {
            return "UNFINISHED";
        }
        return Long.toString(
                saved.replay() == null ? 0 : saved.replay().offsets().count());
    }

    private static String transaction(LostRecord record) {
        String end = record.transactionEnd() == null ? "" : " at " + record.transactionEnd();
        return record.transaction() == null
                ? "none"
                : "producer %s, %s in %s-%d%s"
                        .formatted(record.sender(), record.transaction(), record.topic(), record.partition(), end);
    }

    private static String table(List<Saved> ranges) {
        return Text.table(
                ranges,
                Integer.MAX_VALUE,
                saved -> List.of(
                        saved.id(),
                        saved.generation(),
                        saved.range().suffixStart(),
                        saved.range().suffixEnd(),
                        RangeReader.records(saved),
                        saved.bytes(),
                        replayed(saved)),
                "ID",
                "GENERATION",
                "START",
                "END",
                "RECORDS",
                "BYTES",
                "REPLAYED");
    }
}
