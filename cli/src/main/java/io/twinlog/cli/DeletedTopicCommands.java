package io.twinlog.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.call.DeletedTopics.Doubts;
import io.twinlog.core.call.DeletedTopics.ListDeletedTopics;
import io.twinlog.core.call.DeletedTopics.RestoreTopic;
import io.twinlog.core.call.DeletedTopics.Summary;
import io.twinlog.core.call.Operator.AcceptDeletion;
import io.twinlog.core.store.Json;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands about the copies that a cluster keeps of topics that its writer deleted. */
final class DeletedTopicCommands {
    private DeletedTopicCommands() {}

    /** A drained topic's copy has no offsets, and nor has one whose leaders did not answer. So zero is not known. */
    static JsonNode shown(Summary kept) {
        ObjectNode json = Json.TEXT.valueToTree(kept);
        return kept.offsets() == 0 ? json.putNull("offsets") : json;
    }

    @Command(
            name = "deleted-topics",
            description = "List the copies that this cluster keeps of topics that its writer deleted.",
            footer = "  twinlog link deleted-topics --bootstrap-server west-1:9092")
    static final class ListKept extends ClusterCommand {
        @Override
        protected void run(Remote cluster) {
            List<Summary> kept = cluster.ask(new ListDeletedTopics()).topics().stream()
                    .filter(each -> options.link() == null || each.link().equals(options.link()))
                    .toList();
            String table = Text.table(
                    kept,
                    Integer.MAX_VALUE,
                    each -> List.of(
                            each.topic(),
                            each.id(),
                            time(each.deletedMs()),
                            time(each.expiresMs()),
                            each.offsets() == 0 ? "unknown" : each.offsets(),
                            each.groups()),
                    "TOPIC",
                    "ID",
                    "DELETED",
                    "KEPT UNTIL",
                    "OFFSETS",
                    "GROUPS");
            output.result(
                    Map.of(
                            "topics",
                            kept.stream().map(DeletedTopicCommands::shown).toList()),
                    () -> kept.isEmpty() ? "This cluster keeps no deleted topic." : table);
        }

        private static Instant time(long ms) {
            return Instant.ofEpochMilli(ms).truncatedTo(ChronoUnit.SECONDS);
        }
    }

    @Command(
            name = "restore-topic",
            description = "Make the copy of a deleted topic a topic of this cluster again, with its groups' offsets.",
            footer = "  twinlog link restore-topic --bootstrap-server west-1:9092 --topic orders")
    static final class Restore extends ClusterCommand {
        @Option(names = "--topic", required = true, paramLabel = "NAME", description = "The deleted topic.")
        String topic;

        @Option(names = "--id", paramLabel = "ID", description = "Its topic ID, if several of that name are kept.")
        @Nullable
        String id;

        @Option(names = "--as", paramLabel = "NAME", description = "The name that it gets, if not its old one.")
        @Nullable
        String as;

        @Option(
                names = "--accept-partial",
                description = "Restore it although it may hold only part of its last transactions, and list those.")
        boolean acceptPartial;

        @Override
        protected void run(Remote cluster) {
            String name = Objects.requireNonNullElse(as, topic);
            Summary restored = cluster.order(new RestoreTopic(topic, id, name, acceptPartial));
            output.result(
                    Map.of("restored", name, "from", shown(restored)),
                    () -> "Restored '" + name + "', with the offsets of " + Text.count(restored.groups(), "group") + "."
                            + (restored.omission() == null ? "" : " " + restored.omission())
                            + toReconcile(restored.doubts()));
        }

        private static String toReconcile(@Nullable Doubts doubts) {
            if (doubts == null) {
                return "";
            }
            String table = Text.table(
                    doubts.partial(),
                    Integer.MAX_VALUE,
                    each -> List.of(
                            String.valueOf(each.producerId()),
                            each.partition(),
                            each.transactions(),
                            each.firstOffset(),
                            each.lastOffset()),
                    "PRODUCER",
                    "PARTITION",
                    "TRANSACTIONS",
                    "FIRST OFFSET",
                    "LAST OFFSET");
            return (doubts.unread().isEmpty() ? "" : " Partitions " + doubts.unread() + " could not be checked.")
                    + (table.isEmpty() ? "" : " Other partitions may lack their part of these transactions:\n" + table);
        }
    }

    @Command(
            name = "accept-deletion",
            description = "Drop now the copies that this cluster keeps of a topic that its writer deleted.",
            footer = "  twinlog link accept-deletion --bootstrap-server west-1:9092 --topic orders")
    static final class Accept extends ClusterCommand {
        @Option(
                names = "--topic",
                required = true,
                paramLabel = "NAME",
                description = "The deleted topic, or its ID if several of that name are kept.")
        String topic;

        @Mixin
        Confirmation confirmation;

        @Override
        protected void run(Remote cluster) {
            confirmation.ask("Destroy the last copy of '" + topic + "'?");
            cluster.order(new AcceptDeletion(options.link(), topic));
            output.result(Map.of("deleted", topic), () -> "The old copy of '" + topic + "' is deleted.");
        }
    }
}
