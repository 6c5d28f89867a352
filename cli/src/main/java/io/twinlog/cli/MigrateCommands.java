package io.twinlog.cli;

import io.twinlog.core.Refusal;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.migration.Migration;
import io.twinlog.core.migration.Migration.Step;
import io.twinlog.core.migration.MigrationCalls;
import io.twinlog.core.migration.MigrationCalls.DescribeMigration;
import io.twinlog.core.migration.MigrationCalls.Preview;
import io.twinlog.core.migration.MigrationCalls.StartMigration;
import io.twinlog.core.migration.MigrationCalls.Status;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "migrate",
        description = "Move topics into this cluster from a Kafka that has no agent, with the same offsets.",
        subcommands = {
            MigrateCommands.Start.class,
            MigrateCommands.Show.class,
            MigrateCommands.CutOver.class,
            MigrateCommands.Abort.class,
            MigrateCommands.Forget.class
        },
        footer = "  twinlog migrate start --bootstrap-server new-1:9092 --source old-1:9092")
final class MigrateCommands {
    private static final long POLL_MS = 50;

    private MigrateCommands() {}

    /** The order is stored, so the command only watches. */
    private static Status await(Remote cluster, Output output) throws InterruptedException {
        Set<String> said = new HashSet<>();
        while (true) {
            Status status = cluster.insist(new DescribeMigration(false), output::progress);
            if (!status.state().isUnderWay()) {
                return status;
            }
            if (said.add(MigrationText.step(status))) {
                output.progress(MigrationText.step(status));
            }
            Thread.sleep(POLL_MS);
        }
    }

    @Command(
            name = "start",
            description = "Begin to copy the source's topics, settings, ACLs and offsets. The source's clients go on.",
            footer = "  twinlog migrate start --bootstrap-server new-1:9092 --source old-1:9092 --topics 'orders.*'")
    static final class Start extends ClusterCommand {
        @Option(
                names = "--source",
                required = true,
                paramLabel = "HOST:PORT,...",
                description = "The old cluster, as this one's brokers reach it.")
        Addresses source;

        @Mixin
        NameOptions names;

        @Option(names = "--dry-run", description = "Only say what would cross, and what would not.")
        boolean dryRun;

        @Override
        protected void run(Remote cluster) {
            var choice = new Migration.Choice(
                    source.list(),
                    names.topics(NameFilter.ALL),
                    names.groups(NameFilter.ALL),
                    names.principals(NameFilter.ALL));
            Preview preview = cluster.order(new StartMigration(choice, dryRun));
            output.result(preview, () -> MigrationText.preview(preview, dryRun));
        }
    }

    @Command(
            name = "status",
            description = "Show the lag and the time left, or after the cut-over what the source has taken since.",
            footer = "  twinlog migrate status --bootstrap-server new-1:9092")
    static final class Show extends ClusterCommand {
        @Override
        protected void run(Remote cluster) {
            Status status = cluster.ask(new DescribeMigration(true));
            output.result(status, () -> MigrationText.status(status));
            failIf(!status.grown().isEmpty() || status.fenceMissing());
        }
    }

    @Command(
            name = "cutover",
            description = "Fence the source, copy the rest, and open the topics here. There is no way back.",
            footer = "  twinlog migrate cutover --bootstrap-server new-1:9092")
    static final class CutOver extends ClusterCommand {
        @Option(
                names = "--producers-stopped",
                description = "Your word that nothing writes to the source, where it cannot be fenced in full.")
        boolean producersStopped;

        @Option(
                names = "--transaction-wait",
                paramLabel = "TIME",
                description = "How long open transactions get before they are aborted. The default is 10s.")
        Duration transactionWait = Duration.ofSeconds(10);

        @Option(
                names = "--timeout",
                paramLabel = "TIME",
                description = "How long to wait for the copies, and then to keep the source fenced. The default is 2m.")
        Duration timeout = Duration.ofMinutes(2);

        @Mixin
        Confirmation confirmation;

        @Override
        protected void run(Remote cluster) throws InterruptedException {
            confirmation.ask(() -> {
                Status before = cluster.ask(new DescribeMigration(true));
                return MigrationText.status(before) + MigrationText.list(before.notices())
                        + "Fence the source for good?";
            });
            cluster.order(
                    new MigrationCalls.OrderCutover(producersStopped, transactionWait.toMillis(), timeout.toMillis()));
            Status status = await(cluster, output);
            if (status.state() == Step.ABORTED) {
                throw new Refusal("The migration was aborted meanwhile; begin again with 'twinlog migrate start'.");
            }
            if (status.state() != Step.OPEN) {
                throw new Refusal(
                        "The cut-over was given up; the source is as before, and copying goes on. " + status.failure());
            }
            output.result(
                    status,
                    () -> MigrationText.status(status) + "Restart the applications with this cluster's address.");
        }
    }

    @Command(
            name = "abort",
            description = "Put the source back as it was, and delete the copies. Only before they are open.",
            footer = "  twinlog migrate abort --bootstrap-server new-1:9092")
    static final class Abort extends ClusterCommand {
        @Option(
                names = "--source-gone",
                description = "Delete the copies without the source, and leave any fence on it.")
        boolean sourceGone;

        @Mixin
        Confirmation confirmation;

        @Override
        protected void run(Remote cluster) throws InterruptedException {
            confirmation.ask("Delete what the migration has copied?");
            cluster.order(new MigrationCalls.AbortMigration(sourceGone));
            Status status = await(cluster, output);
            output.result(status, () -> MigrationText.status(status));
        }
    }

    @Command(
            name = "forget",
            description = "Stop watching the source of a migration that has ended. The source stays fenced.",
            footer = "  twinlog migrate forget --bootstrap-server new-1:9092")
    static final class Forget extends ClusterCommand {
        @Override
        protected void run(Remote cluster) {
            cluster.order(new MigrationCalls.ForgetMigration());
            output.result(Map.of("forgotten", true), () -> "This cluster no longer contacts the source.");
        }
    }
}
