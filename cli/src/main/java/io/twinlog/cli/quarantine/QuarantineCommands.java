package io.twinlog.cli.quarantine;

import io.twinlog.cli.ClusterCommand;
import io.twinlog.cli.Confirmation;
import io.twinlog.cli.Remote;
import io.twinlog.cli.Text;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Quarantined;
import io.twinlog.core.call.Quarantined.Listing;
import io.twinlog.core.call.Quarantined.Saved;
import io.twinlog.core.store.Json;
import java.io.PrintWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "quarantine",
        description = "See, export, replay and purge what this cluster truncated.",
        footer = "  twinlog quarantine list --bootstrap-server east-1:9092",
        subcommands = {
            QuarantineCommands.ListRanges.class,
            QuarantineCommands.Export.class,
            QuarantineCommands.ReplayRecords.class,
            QuarantineCommands.Purge.class
        })
public final class QuarantineCommands {
    private QuarantineCommands() {}

    private static String table(List<Saved> ranges) {
        return ranges.isEmpty()
                ? "No such range is in quarantine."
                : Text.table(
                        ranges,
                        Integer.MAX_VALUE,
                        saved -> List.of(
                                saved.id(),
                                saved.generation(),
                                saved.range().suffixStart(),
                                saved.range().suffixEnd(),
                                saved.records(),
                                saved.bytes(),
                                saved.replay() == null ? "no" : "yes"),
                        "ID",
                        "GENERATION",
                        "START",
                        "END",
                        "RECORDS",
                        "BYTES",
                        "REPLAYED");
    }

    @Command(
            name = "list",
            description = "List the saved ranges, or count their records by topic, producer or transaction.",
            footer = "  twinlog quarantine list --bootstrap-server east-1:9092 --by producer")
    static final class ListRanges extends ClusterCommand {
        @Mixin
        Selection selection;

        @Option(names = "--by", paramLabel = "WHAT", description = "One of: ${COMPLETION-CANDIDATES}.")
        @Nullable
        Grouping by;

        enum Grouping {
            TOPIC,
            PRODUCER,
            TRANSACTION;

            String of(LostRecord record) {
                String producer = Objects.toString(record.producerId(), "none");
                return switch (this) {
                    case TOPIC -> record.topic();
                    case PRODUCER -> producer;
                    case TRANSACTION ->
                        record.transaction() == null
                                ? "none"
                                : "producer %s, %s in %s-%d%s"
                                        .formatted(
                                                producer,
                                                record.transaction(),
                                                record.topic(),
                                                record.partition(),
                                                record.transactionEnd() == null
                                                        ? ""
                                                        : " at " + record.transactionEnd());
                };
            }
        }

        @Override
        protected void run(Remote cluster) {
            List<Saved> ranges = selection.of(cluster, options.link());
            Grouping grouping = by;
            if (grouping == null) {
                output.result(new Listing(ranges), () -> table(ranges));
                return;
            }
            Map<String, Long> counts = new TreeMap<>();
            ranges.forEach(saved ->
                    RangeReader.of(cluster, saved).forEach(record -> counts.merge(grouping.of(record), 1L, Long::sum)));
            output.result(
                    Map.of("records", counts),
                    () -> Text.table(
                            List.copyOf(counts.entrySet()),
                            Integer.MAX_VALUE,
                            count -> List.of(count.getKey(), count.getValue()),
                            grouping.name(),
                            "RECORDS"));
        }
    }

    @Command(
            name = "export",
            description = "Print the records as JSON Lines, with keys and values in base64.",
            footer = "  twinlog quarantine export --bootstrap-server east-1:9092 --topic payments > lost.jsonl")
    static final class Export extends ClusterCommand {
        @Mixin
        Selection selection;

        @Override
        protected void run(Remote cluster) {
            // The command line's own writer flushes each line.
            PrintWriter out = new PrintWriter(new java.io.BufferedWriter(output.out(), 1 << 16));
            selection
                    .of(cluster, options.link())
                    .forEach(
                            saved -> RangeReader.of(cluster, saved).forEach(record -> out.println(Json.write(record))));
            if (out.checkError()) {
                throw new Refusal("The export could not be written in full; check the free space and repeat it.");
            }
        }
    }

    @Command(
            name = "replay",
            description = "Write chosen records to the writer again, once, with the header " + Replayer.HEADER + ".",
            footer = "  twinlog quarantine replay --bootstrap-server east-1:9092 --writer west-1:9092 --topic payments")
    static final class ReplayRecords extends ClusterCommand {
        @Mixin
        Selection selection;

        @Mixin
        Confirmation confirmation;

        @Option(
                names = "--writer",
                required = true,
                paramLabel = "HOST:PORT",
                split = ",",
                description = "The cluster that writes now.")
        List<String> writer;

        @Option(names = "--all", description = "Every range.")
        boolean all;

        @Option(names = "--producer-id", paramLabel = "N", description = "Only this producer's records.")
        @Nullable
        Long producerId;

        @Option(
                names = "--transactions",
                split = ",",
                paramLabel = "OUTCOME",
                description =
                        "Also records of transactions that were committed, open or aborted here. Such a transaction's earlier records may lie before the cut, so it may not be whole.")
        Set<Outcome> transactions = new HashSet<>();

        @Option(names = "--dry-run", description = "Count the records and write nothing.")
        boolean dryRun;

        enum Outcome {
            COMMITTED,
            OPEN,
            ABORTED
        }

        private boolean chosen(LostRecord record) {
            return (producerId == null || producerId.equals(record.producerId()))
                    && (record.transaction() == null
                            || transactions.contains(
                                    Outcome.valueOf(record.transaction().toUpperCase(Locale.ROOT))));
        }

        @Override
        protected void run(Remote cluster) {
            selection.requireChoice(all);
            if (!dryRun) {
                confirmation.ask("Write the chosen records to the writer?");
            }
            try (Replayer replayer = new Replayer(cluster, writer, dryRun)) {
                // Listed only now that an earlier replay is fenced.
                List<Replayer.Outcome> outcomes = selection.of(cluster, options.link()).stream()
                        .map(saved -> replayer.replay(saved, this::chosen))
                        .toList();
                output.result(
                        Map.of("dry_run", dryRun, "ranges", outcomes),
                        () -> Text.table(
                                outcomes,
                                Integer.MAX_VALUE,
                                one -> List.of(
                                        one.id(), one.replayed(), one.replayedBefore(), one.resent(), one.notChosen()),
                                "ID",
                                dryRun ? "WOULD REPLAY" : "REPLAYED",
                                "REPLAYED BEFORE",
                                "RESENT BY PRODUCER",
                                "NOT CHOSEN"));
            } catch (KafkaException e) {
                throw new Refusal("The replay stopped ("
                        + Objects.requireNonNullElse(e.getCause(), e).getMessage()
                        + "); check that --writer names the writer and repeat it, which writes no record twice.");
            }
        }
    }

    @Command(
            name = "purge",
            description = "Delete saved ranges for good.",
            footer = "  twinlog quarantine purge --bootstrap-server east-1:9092 --generation 3")
    static final class Purge extends ClusterCommand {
        @Mixin
        Selection selection;

        @Mixin
        Confirmation confirmation;

        @Option(names = "--all", description = "Every range.")
        boolean all;

        @Override
        protected void run(Remote cluster) {
            selection.requireChoice(all);
            Set<String> ids = selection.of(cluster, options.link()).stream()
                    .map(Saved::id)
                    .collect(Collectors.toSet());
            confirmation.ask("Delete " + Text.count(ids.size(), "range") + ", which may be the last copy?");
            Listing purged = cluster.order(new Quarantined.PurgeQuarantine(ids));
            output.result(purged, () -> "Purged " + Text.count(purged.ranges().size(), "range") + ".");
        }
    }
}
