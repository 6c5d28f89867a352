package io.twinlog.cli;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.Rehearsals.DiscardRehearsal;
import io.twinlog.core.call.Rehearsals.ReportRehearsal;
import io.twinlog.core.call.Rehearsals.StartRehearsal;
import io.twinlog.core.report.RehearsalReport;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "rehearsal",
        description = "Run applications on a writable, throwaway clone of the standby, while mirroring goes on.",
        footer = {
            "  twinlog rehearsal start --bootstrap-server west-1:9092",
            "  twinlog rehearsal serve --bootstrap-server west-1:9092",
            "  twinlog rehearsal discard --bootstrap-server west-1:9092"
        },
        subcommands = {
            RehearsalCommands.Start.class,
            RehearsalCommands.Serve.class,
            RehearsalCommands.Report.class,
            RehearsalCommands.Discard.class
        })
final class RehearsalCommands {
    @Command(
            name = "start",
            description = "Make the clone's files on the standby's brokers.",
            footer = "  twinlog rehearsal start --bootstrap-server west-1:9092 --expire-after 2h")
    static final class Start extends ClusterCommand {
        @Option(
                names = "--expire-after",
                paramLabel = "TIME",
                defaultValue = "8h",
                description = "When it is discarded by itself. Default: ${DEFAULT-VALUE}.")
        Duration expireAfter;

        @Option(
                names = "--port-offset",
                paramLabel = "N",
                defaultValue = "100",
                description = "How far above its broker's ports each node listens. Default: ${DEFAULT-VALUE}.")
        int portOffset;

        @Option(
                names = "--keep-free",
                paramLabel = "BYTES",
                converter = Units.Bytes.class,
                description =
                        "It is discarded once a disk has less free. Default: 15%% of the disk, or half of what is free now if that is less.")
        long keepFree;

        @Override
        protected void run(Remote cluster) {
            RehearsalReport report =
                    cluster.order(new StartRehearsal(options.link(), expireAfter.toMillis(), portOffset, keepFree));
            output.result(RehearsalText.json(report), () -> RehearsalText.started(report.start()));
        }
    }

    @Command(
            name = "serve",
            description =
                    "Start this machine's nodes of the clone. Run it on each of the standby's brokers, as Kafka's user.",
            footer = "  twinlog rehearsal serve --bootstrap-server west-1:9092")
    static final class Serve extends ClusterCommand {
        @Option(
                names = "--heap",
                paramLabel = "SIZE",
                defaultValue = "2g",
                converter = Units.Heap.class,
                description = "Each node's largest heap. Default: ${DEFAULT-VALUE}.")
        String heap;

        @Override
        protected void run(Remote cluster) throws InterruptedException {
            RehearsalReport report = cluster.ask(new ReportRehearsal(options.link(), null));
            if (report.ending() != null) {
                throw new Refusal("The last rehearsal has ended; start another with 'twinlog rehearsal start'.");
            }
            List<Integer> served = new CloneLauncher(report.start(), heap, output::progress).serve();
            output.result(
                    RehearsalText.json(report).putPOJO("served", served),
                    () -> "The clone's nodes %s serve. Applications use %s."
                            .formatted(served, report.start().bootstrapServers()));
        }
    }

    @Command(
            name = "report",
            description = "Show what ran in a rehearsal, and what a failover would have lost.",
            footer = "  twinlog rehearsal report --bootstrap-server west-1:9092 --json")
    static final class Report extends ClusterCommand {
        @Option(
                names = "--id",
                paramLabel = "ID",
                description = "One that 'twinlog history' lists. Default: the latest.")
        @Nullable
        String id;

        @Override
        protected void run(Remote cluster) {
            RehearsalReport report = cluster.ask(new ReportRehearsal(options.link(), id));
            output.result(RehearsalText.json(report), () -> RehearsalText.report(report, cluster));
        }
    }

    @Command(
            name = "discard",
            description = "Stop the clone on every machine, delete its files, and keep the report.",
            footer = "  twinlog rehearsal discard --bootstrap-server west-1:9092")
    static final class Discard extends ClusterCommand {
        @Override
        protected void run(Remote cluster) {
            RehearsalReport report = cluster.order(new DiscardRehearsal(options.link()));
            output.result(RehearsalText.json(report), () -> RehearsalText.report(report, cluster));
        }
    }
}
