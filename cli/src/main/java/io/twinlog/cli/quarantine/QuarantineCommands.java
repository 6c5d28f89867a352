package io.twinlog.cli.quarantine;

import io.twinlog.cli.ClusterCommand;
import io.twinlog.cli.Confirmation;
import io.twinlog.cli.Remote;
import io.twinlog.cli.Text;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Quarantined;
import io.twinlog.core.call.Quarantined.Listing;
import io.twinlog.core.call.Quarantined.Saved;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "quarantine",
        description = "See, export, replay and purge what this cluster truncated.",
        footer = "  twinlog quarantine list --bootstrap-server east-1:9092",
        subcommands = {
            ListCommand.class,
            QuarantineCommands.Export.class,
            ReplayCommand.class,
            QuarantineCommands.Purge.class
        })
public final class QuarantineCommands {
    private QuarantineCommands() {}

    @Command(
            name = "export",
            description = "Print the records as JSON Lines, with keys and values in base64.",
            footer = "  twinlog quarantine export --bootstrap-server east-1:9092 --topic payments > lost.jsonl")
    static final class Export extends ClusterCommand {
        @Mixin
        Selection selection;

        @Option(
                names = "--partial",
                description = "On a new writer, also its parts of the transactions that a lossy failover aborted.")
        boolean partial;

        @Override
        protected void run(Remote cluster) {
            Holdings holdings = new Holdings(cluster, options.link(), partial);
            List<Saved> ranges = selection.of(holdings, output);
            if (ranges.stream().anyMatch(Saved::partial)) {
                output.progress(
                        "These transactions are not known to be whole, and an open one may have committed on the old writer.");
            }
            try (JsonLines lines = new JsonLines(output)) {
                holdings.eachOnce(ranges, output, lines::print);
            }
        }
    }

    @Command(
            name = "purge",
            description = "Delete saved ranges for good.",
            footer = "  twinlog quarantine purge --bootstrap-server east-1:9092 --generation 3")
    static final class Purge extends ClusterCommand {
        private static final int RANGES_A_CALL = 200;

        @Mixin
        Selection selection;

        @Mixin
        Confirmation confirmation;

        @Option(names = "--all", description = "Every range.")
        boolean all;

        @Option(
                names = "--abandon-replay",
                description = "Also ranges whose replay was interrupted and will not be repeated.")
        boolean abandonReplay;

        @Option(names = "--partial", description = "Also the parts of transactions that only 'export --partial' shows.")
        boolean partial;

        @Override
        protected void run(Remote cluster) {
            selection.requireChoice(all);
            List<Saved> chosen = selection.of(new Holdings(cluster, options.link(), true), output);
            List<Saved> ranges =
                    chosen.stream().filter(saved -> partial || !saved.partial()).toList();
            if (ranges.size() < chosen.size()) {
                output.progress("This keeps " + Text.count(chosen.size() - ranges.size(), "range")
                        + " that only 'export --partial' shows; add --partial to purge that too.");
            }
            selection.requireOneLoss(ranges);
            for (Saved saved : ranges) {
                if (saved.replayUnfinished() && !abandonReplay) {
                    throw new Refusal("Nothing was purged, since a replay of " + saved.id()
                            + " has not ended; repeat that replay, or add --abandon-replay.");
                }
            }
            List<String> ids = ranges.stream().map(Saved::id).toList();
            confirmation.ask("Delete " + Text.count(ids.size(), "range") + ", which may be the last copy?");
            List<Set<String>> parts = new ArrayList<>();
            for (int from = 0; from < ids.size(); from += RANGES_A_CALL) {
                parts.add(Set.copyOf(ids.subList(from, Math.min(ids.size(), from + RANGES_A_CALL))));
            }
            Listing purged = new Listing(new ArrayList<>());
            Progress progress = new Progress(output, ids.size());
            Ahead.each(parts, part -> cluster.order(new Quarantined.PurgeQuarantine(part, abandonReplay)), part -> {
                purged.ranges().addAll(part.ranges());
                progress.add(part.ranges().size());
            });
            output.result(purged, () -> "Purged " + Text.count(purged.ranges().size(), "range") + ".");
        }
    }
}
