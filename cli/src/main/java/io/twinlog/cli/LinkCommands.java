package io.twinlog.cli;

import io.twinlog.core.call.ClusterNames;
import io.twinlog.core.call.Operator.AlterLink;
import io.twinlog.core.call.Operator.CreateLink;
import io.twinlog.core.call.Operator.DeleteLink;
import io.twinlog.core.call.Operator.DescribeLink;
import io.twinlog.core.call.Operator.LinkInfo;
import io.twinlog.core.call.Operator.ListLinks;
import io.twinlog.core.link.ClosedListeners;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.NameFilter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "link",
        description = "Manage links: named sets of topics and groups that flip together.",
        footer = "  twinlog link list --bootstrap-server east-1:9092",
        subcommands = {
            LinkCommands.Create.class,
            LinkCommands.ListAll.class,
            LinkCommands.Describe.class,
            AlterCommand.class,
            MoveCommands.Split.class,
            MoveCommands.Move.class,
            MoveCommands.Merge.class,
            ExportCommand.class,
            ApplyCommand.class,
            LinkCommands.Pause.class,
            LinkCommands.Resume.class,
            ArmingCommands.Disarm.class,
            ArmingCommands.Arm.class,
            DeletedTopicCommands.ListKept.class,
            DeletedTopicCommands.Restore.class,
            DeletedTopicCommands.Accept.class,
            ReplaceStandbyCommand.class,
            AcceptRestoreCommand.class,
            LinkCommands.Delete.class,
            LinkCommands.Reopen.class
        })
final class LinkCommands {
    @Command(
            name = "create",
            description = "Link this cluster, which goes on writing, to a standby. The name is 'main' without --link.",
            footer = {
                "  twinlog link create --bootstrap-server east-1:9092 --standby west-1:9092 \\",
                "      --witness https://witness:9470 --topics 'payments.*' --follow-listener CLIENTS"
            })
    static final class Create extends ClusterCommand {
        @Option(
                names = "--standby",
                required = true,
                paramLabel = "HOST:PORT,...",
                description = "Where this cluster's brokers reach the standby.")
        Addresses standby;

        @Option(
                names = "--writer",
                paramLabel = "HOST:PORT,...",
                description = "Where the standby's brokers reach this cluster, if not at --bootstrap-server.")
        @Nullable
        Addresses writer;

        @Option(names = "--witness", required = true, paramLabel = "URL", description = "The witness.")
        String witness;

        @Option(
                names = "--standby-witness",
                paramLabel = "URL",
                description = "Where the standby reaches the same witness, if not at --witness.")
        @Nullable
        String standbyWitness;

        @Mixin
        FilterOptions filters;

        @Option(names = "--name", paramLabel = "NAME", description = "What prompts and reports call this cluster.")
        @Nullable
        String name;

        @Option(names = "--standby-name", paramLabel = "NAME", description = "What they call the standby.")
        @Nullable
        String standbyName;

        @Mixin
        PolicyOptions policy;

        @Option(
                names = "--throttle",
                paramLabel = "BYTES",
                converter = Units.Bytes.class,
                description = "The most that each broker copies a second while catching up, from the first byte.")
        long throttle;

        @Option(names = "--dry-run", description = "Run every check, and create nothing.")
        boolean dryRun;

        @Option(
                names = "--drop-in-use",
                description = "Let a listener follow the link although its clients use other topics or groups.")
        boolean dropInUse;

        @Option(
                names = "--vouch-producers-restarted",
                description =
                        "Your word that no producer runs with an ID that the standby issued before it was first linked.")
        boolean producersRestarted;

        @Override
        protected void run(Remote cluster) {
            LinkInfo info = create(cluster, dryRun);
            String last = dryRun
                    ? "Dry run: every check passed, and nothing was created."
                    : "Created. 'twinlog status' on the standby shows when it is promotable.";
            WriteCost cost = WriteCost.of(cluster, info.link().spec());
            output.result(
                    cost.addTo(LinkText.json(info, cluster).put("dry_run", dryRun)),
                    () -> LinkText.of(info, cluster) + cost.text() + last);
        }

        LinkInfo create(Remote cluster, boolean onlyCheck) {
            FailoverPolicy wanted = policy.ofNewLink();
            String link = Objects.requireNonNullElse(options.link(), "main");
            var naming = new ClusterNames.NameClusters(link, name, standbyName);
            LinkInfo created = cluster.order(new CreateLink(
                    link,
                    standby.list(),
                    Objects.requireNonNullElse(writer, options.bootstrap).list(),
                    witness,
                    Objects.requireNonNullElse(standbyWitness, witness),
                    filters.topics(NameFilter.ALL),
                    filters.groups(NameFilter.ALL),
                    filters.principals(NameFilter.ALL),
                    filters.followingListeners(List.of()),
                    onlyCheck,
                    throttle,
                    filters.discardDifferences,
                    dropInUse,
                    producersRestarted,
                    wanted,
                    filters.transactionalIds()));
            if (!onlyCheck && (name != null || standbyName != null)) {
                cluster.name(naming);
            }
            return policy.applyToCreated(cluster, options.bootstrap, created, onlyCheck);
        }
    }

    @Command(
            name = "list",
            description = "List this cluster's links.",
            footer = "  twinlog link list --bootstrap-server east-1:9092")
    static final class ListAll extends ClusterCommand {
        @Override
        protected void run(Remote cluster) {
            List<Link> links = cluster.ask(new ListLinks()).links();
            String table = Text.table(
                    links,
                    Integer.MAX_VALUE,
                    link -> List.of(
                            link.name(),
                            link.phase().role() + LinkText.marks(link),
                            link.generation(),
                            cluster.peerName(link),
                            LinkText.filter(link.spec().topics())),
                    "LINK",
                    "ROLE",
                    "GENERATION",
                    "OTHER CLUSTER",
                    "TOPICS");
            output.result(
                    Map.of("links", links.stream().map(LinkText::json).toList()),
                    () -> links.isEmpty() ? "This cluster has no link; 'twinlog link create' makes one." : table);
        }
    }

    /** A command that ends by showing the link as it now is. */
    abstract static class Showing extends ClusterCommand {
        abstract LinkInfo act(Remote cluster);

        @Override
        protected final void run(Remote cluster) {
            LinkInfo info = act(cluster);
            output.result(LinkText.json(info, cluster), () -> LinkText.of(info, cluster));
        }

        final AlterLink pausing(boolean paused) {
            return new AlterLink(options.link(), null, null, null, null, null, null, null, null, paused);
        }
    }

    @Command(
            name = "describe",
            description = "Show a link's settings and the topics that it covers.",
            footer = "  twinlog link describe --bootstrap-server east-1:9092 --link main")
    static final class Describe extends Showing {
        @Override
        LinkInfo act(Remote cluster) {
            return cluster.ask(new DescribeLink(options.link()));
        }
    }

    @Command(
            name = "pause",
            description = "Stop mirroring for now. The writer goes on, and the standby falls behind.",
            footer = "  twinlog link pause --bootstrap-server east-1:9092")
    static final class Pause extends Showing {
        @Override
        LinkInfo act(Remote cluster) {
            return cluster.order(pausing(true));
        }
    }

    @Command(
            name = "resume",
            description = "Mirror a paused link again.",
            footer = "  twinlog link resume --bootstrap-server east-1:9092")
    static final class Resume extends Showing {
        @Override
        LinkInfo act(Remote cluster) {
            return cluster.order(pausing(false));
        }
    }

    @Command(
            name = "delete",
            description = "Remove a link from both clusters. Each keeps its copy of the topics.",
            footer = "  twinlog link delete --bootstrap-server east-1:9092 --link main")
    static final class Delete extends ClusterCommand {
        @Option(
                names = "--vouch-peer-dead",
                description = "Remove it here only, on your word that the other cluster will never return.")
        boolean vouchPeerDead;

        @Option(
                names = "--accept-loss",
                description =
                        "Go on although the standby's copy may lose confirmed commits, or keep parts of transactions.")
        boolean acceptLoss;

        @Mixin
        Confirmation confirmation;

        @Override
        protected void run(Remote cluster) {
            Link link = cluster.ask(new DescribeLink(options.link())).link();
            String name = link.name();
            confirmation.ask(() -> "Remove link '%s' between %s and %s, and end its protection?"
                    .formatted(name, cluster.name(), cluster.peerName(link)));
            cluster.order(new DeleteLink(name, vouchPeerDead, acceptLoss));
            output.result(
                    Map.of("deleted", name),
                    () -> "Link '" + name
                            + "' is deleted. On the cluster that did not write, its following listeners stay closed until 'link reopen-listeners'.");
        }
    }

    @Command(
            name = "reopen-listeners",
            description = "Let a former standby serve clients on the listeners that followed a deleted link.",
            footer = "  twinlog link reopen-listeners --bootstrap-server west-1:9092")
    static final class Reopen extends ClusterCommand {
        @Mixin
        Confirmation confirmation;

        @Override
        protected void run(Remote cluster) {
            confirmation.ask(() -> "Have the other cluster's applications all restarted without the addresses of "
                    + cluster.name() + "?");
            Set<String> reopened =
                    cluster.order(new ClosedListeners.ReopenListeners()).names();
            output.result(
                    Map.of("reopened", reopened),
                    () -> reopened.isEmpty()
                            ? "No listener was closed."
                            : "Reopened " + String.join(", ", reopened) + ".");
        }
    }
}
