package io.twinlog.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.ErrorCode;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.Members;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Transfer;
import io.twinlog.core.move.MoveNames;
import io.twinlog.core.store.Json;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Moving names between links that one cluster writes. */
final class MoveCommands {
    private static final int SHOWN = 8;

    private MoveCommands() {}

    abstract static class Moving extends ClusterCommand {
        private static final Duration FIRST_COPY_LIMIT = Duration.ofMinutes(10);
        private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

        @Option(
                names = "--dry-run",
                description = "Show what would move and what would span both links; change nothing.")
        boolean dryRun;

        @Option(
                names = "--drop-in-use",
                description = "Go on although transactions or share groups were seen to span the line.")
        boolean dropInUse;

        @Option(
                names = "--timeout",
                paramLabel = "TIME",
                description = "How long the names' clients may wait before the move is given up. 10s by default.")
        Duration timeout = Duration.ofSeconds(10);

        final void move(Remote cluster, MoveNames.Kind kind, String to, Patterns names) {
            if (timeout.compareTo(LONGEST_WAIT) > 0) {
                throw new Refusal(ErrorCode.WRONG_USAGE, "--timeout is 60s at most, since producers give up by then.");
            }
            var order = new MoveNames(
                    kind,
                    options.link(),
                    to,
                    NameOptions.changed(List.of(), names.topics),
                    NameOptions.changed(List.of(), names.groups),
                    NameOptions.changed(List.of(), names.transactionalIds),
                    dryRun,
                    dropInUse,
                    timeout.toMillis());
            long beganNanos = System.nanoTime();
            MoveNames.Outcome outcome = cluster.order(order);
            while (outcome.waitingFor() != null) {
                if (System.nanoTime() - beganNanos > FIRST_COPY_LIMIT.toNanos()) {
                    throw new Refusal(
                            ErrorCode.NOT_READY,
                            "Link '" + to + "' is made and has no names yet, since " + outcome.waitingFor()
                                    + ". Then repeat this command, or delete that link.");
                }
                output.progress("waiting until link '" + to + "' has the coordinators' logs, and is protected");
                outcome = cluster.order(order);
            }
            show(kind, outcome);
        }

        private void show(MoveNames.Kind kind, MoveNames.Outcome outcome) {
            ObjectNode json = Json.TEXT.valueToTree(outcome.findings());
            json.put("dry_run", dryRun).put("closed_ms", outcome.closedMs());
            json.set("from", json(outcome.from()));
            json.set("to", json(outcome.to()));
            output.result(json, () -> text(kind, outcome, dryRun));
        }
    }

    private static ObjectNode json(Transfer.Side side) {
        ObjectNode json = Json.TEXT.createObjectNode().put("link", side.name());
        json.putPOJO("topics", side.after().topics())
                .putPOJO("groups", side.after().groups());
        return json.putPOJO("transactional_ids", side.after().ids());
    }

    static String text(MoveNames.Kind kind, MoveNames.Outcome outcome, boolean dryRun) {
        MoveNames.Findings found = outcome.findings();
        String from = outcome.from().name();
        boolean merges = kind == MoveNames.Kind.MERGE;
        String end = dryRun
                ? "Dry run: nothing was changed."
                        + (found.spanningTransactions().isEmpty()
                                        && found.spanningShareGroups().isEmpty()
                                ? ""
                                : " The command would be refused without --drop-in-use.")
                : (outcome.closedMs() == 0
                                ? "No name had to move."
                                : "Moved. The names were closed for " + Text.time(outcome.closedMs()) + ".")
                        + (merges ? " Link '" + from + "' is deleted." : "");
        return """
                From link '%s' to link '%s'
                  Topics:             %s
                  Groups:             %s
                  Transactional IDs:  %s
                """.formatted(
                                from,
                                outcome.to().name(),
                                some(found.topics()),
                                some(found.groups()),
                                some(found.transactionalIds()))
                + (merges ? "" : patterns(outcome.from()))
                + patterns(outcome.to())
                + spanning("These transactions would span both links, and be refused:", found.spanningTransactions())
                + spanning("These share groups would span both links, and be refused:", found.spanningShareGroups())
                + spanning(
                        "These groups read across both links. They go on, but may lose results in a lossy failover:",
                        found.spanningGroups())
                + end;
    }

    private static String some(List<String> names) {
        return names.isEmpty() ? "none known" : Text.some(names, SHOWN);
    }

    private static String patterns(Transfer.Side side) {
        Members after = side.after();
        return "Link '%s' then has\n  Topics:             %s\n  Groups:             %s\n  Transactional IDs:  %s\n"
                .formatted(
                        side.name(),
                        LinkText.filter(after.topics()),
                        LinkText.filter(after.groups()),
                        after.ids().equals(NameFilter.ALL)
                                ? "all that no other link names"
                                : LinkText.filter(after.ids()));
    }

    private static String spanning(String heading, Map<String, Map<String, List<String>>> applications) {
        StringBuilder text = new StringBuilder(applications.isEmpty() ? "" : heading + "\n");
        applications.forEach((name, byLink) -> text.append("  ")
                .append(name)
                .append(byLink.entrySet().stream()
                        .map(link -> Text.some(link.getValue(), SHOWN) + " in " + link.getKey())
                        .collect(Collectors.joining("; ", ": ", "\n"))));
        return text.toString();
    }

    static final class Patterns {
        @Option(
                names = "--topics",
                paramLabel = "REGEX",
                description = "The topics that move. Repeatable, like the other patterns.")
        @Nullable
        List<String> topics;

        @Option(names = "--groups", paramLabel = "REGEX", description = "The groups that move.")
        @Nullable
        List<String> groups;

        @Option(names = "--transactional-ids", paramLabel = "REGEX", description = "The transactional IDs that move.")
        @Nullable
        List<String> transactionalIds;
    }

    @Command(
            name = "split",
            hidden = true,
            description =
                    "On the writer: give some of a link's names a new link, with the same settings and listeners.",
            footer = {
                "  twinlog link split --bootstrap-server east-1:9092 --link main --into cards \\",
                "      --topics 'cards\\..*' --groups 'cards-.*' --transactional-ids 'cards-.*' --dry-run"
            })
    static final class Split extends Moving {
        @Option(names = "--into", required = true, paramLabel = "NAME", description = "The new link.")
        String into;

        @Mixin
        Patterns names;

        @Override
        protected void run(Remote cluster) {
            move(cluster, MoveNames.Kind.SPLIT, into, names);
        }
    }

    @Command(
            name = "move",
            hidden = true,
            description = "On the writer of two links in one generation: move names from the one to the other.",
            footer = "  twinlog link move --bootstrap-server east-1:9092 --link main --to cards --topics fx")
    static final class Move extends Moving {
        @Option(names = "--to", paramLabel = "NAME", description = "The link that gets them.")
        @Nullable
        String to;

        @Mixin
        Patterns names;

        @Option(
                names = "--vouch-peer-dead",
                description = "Only give up a move that waits for its standby, on your word that the standby is dead.")
        boolean vouchPeerDead;

        @Mixin
        Confirmation confirmation;

        @Override
        protected void run(Remote cluster) {
            if (vouchPeerDead && !dryRun) {
                confirmation.ask("If the other cluster has been promoted, both will take writes. Give the move up?");
                String link = cluster.order(new MoveNames.GiveUpMove()).from().name();
                output.result(
                        Map.of("given_up", true, "link", link),
                        () -> "The move is given up, and the names are open in link '" + link + "'.");
            } else if (to == null || vouchPeerDead) {
                throw new Refusal(ErrorCode.WRONG_USAGE, "Give --to, or else --vouch-peer-dead without --dry-run.");
            } else {
                move(cluster, MoveNames.Kind.MOVE, to, names);
            }
        }
    }

    @Command(
            name = "merge",
            hidden = true,
            description = "On the writer of two links in one generation: move all names of the one, and delete it.",
            footer = "  twinlog link merge --bootstrap-server east-1:9092 --link cards --into main")
    static final class Merge extends Moving {
        @Option(names = "--into", required = true, paramLabel = "NAME", description = "The link that stays.")
        String into;

        @Override
        protected void run(Remote cluster) {
            move(cluster, MoveNames.Kind.MERGE, into, new Patterns());
        }
    }
}
