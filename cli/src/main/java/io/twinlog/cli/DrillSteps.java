package io.twinlog.cli;

import io.twinlog.client.SettingsFile;
import io.twinlog.lab.drill.ManualDrill;
import io.twinlog.lab.drill.Report;
import io.twinlog.lab.drill.load.Bootstraps;
import io.twinlog.lab.drill.load.Shard;
import io.twinlog.lab.drill.load.Topics;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Profiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The parts of a drill as separate commands, for clusters on other machines. */
final class DrillSteps {
    private DrillSteps() {}

    /** A linked pair in which east writes at first. */
    static final class Pair {
        @Option(
                names = "--east",
                required = true,
                paramLabel = "HOST:PORT,...",
                description = "Direct listeners of the cluster that writes first.")
        Addresses east;

        @Option(
                names = "--west",
                required = true,
                paramLabel = "HOST:PORT,...",
                description = "Direct listeners of the other cluster.")
        Addresses west;

        @Option(
                names = "--command-config",
                paramLabel = "FILE",
                description = "Kafka client settings, such as TLS and SASL.")
        @Nullable
        Path commandConfig;

        Bootstraps with(List<String> clients) {
            return new Bootstraps(
                    String.join(",", clients),
                    String.join(",", east.list()),
                    String.join(",", west.list()),
                    commandConfig == null
                            ? Map.of()
                            : Map.copyOf(
                                    SettingsFile.checked(commandConfig, SettingsFile.kafkaClientNames(), key -> true)));
        }
    }

    /** A step that reads or adds to the evidence. */
    abstract static class InFolder extends Narrated {
        @Mixin
        DrillCommand.Choice choice;

        @Option(names = "--dir", required = true, description = "The folder for this machine's evidence.")
        Path dir;

        final ManualDrill drill() {
            return new ManualDrill(choice.profile(), dir);
        }
    }

    @Command(
            name = "prepare",
            description = "Create a profile's topics on a linked pair.",
            footer = "  twinlog drill prepare --profile kestrel --east east-1:9092 --west west-1:9092")
    static final class Prepare extends Narrated {
        @Mixin
        DrillCommand.Choice choice;

        @Mixin
        Pair pair;

        @Override
        void perform() {
            Layout layout = new Layout(choice.profile());
            Topics.create(layout, pair.with(List.of()));
            output.result(Map.of("topics", layout.topicNames()), () -> "The topics are in sync on both clusters.");
        }
    }

    @Command(
            name = "load",
            description = "Run one shard of a profile's clients, and record what they send and get back.",
            footer =
                    "  twinlog drill load --profile kestrel --dir d --shard 0 --shards 8 --for 3m --clients east-1:9093,west-1:9093 --east east-1:9092 --west west-1:9092")
    static final class RunLoad extends InFolder {
        @Mixin
        Pair pair;

        @Option(
                names = "--clients",
                required = true,
                paramLabel = "HOST:PORT,...",
                description = "Both clusters' following listeners.")
        Addresses clients;

        @Option(
                names = "--for",
                required = true,
                paramLabel = "TIME",
                description = "How long to run after the warm-up.")
        Duration length;

        @Option(names = "--until", paramLabel = "FILE", description = "Stop sooner, once this file exists.")
        @Nullable
        Path until;

        @Option(
                names = "--at",
                paramLabel = "INSTANT",
                description =
                        "When the warm-up ends, such as 2030-01-31T12:00:00Z, so that all shards keep the same time.")
        @Nullable
        Instant at;

        @Option(names = "--shard", paramLabel = "N", description = "This process's number, from 0.")
        int shard;

        @Option(
                names = "--shards",
                defaultValue = "1",
                paramLabel = "N",
                description = "How many processes share the load (${DEFAULT-VALUE}).")
        int shards;

        @Override
        void perform() throws IOException, InterruptedException {
            drill().load(
                            pair.with(clients.list()),
                            new Shard(shard, shards),
                            choice.seed,
                            Optional.ofNullable(at),
                            length,
                            Optional.ofNullable(until),
                            this::narrate);
            output.result(Map.of("evidence", dir.toString()), () -> "The recording is in " + dir + ".");
        }
    }

    @Command(
            name = "flip",
            description = "Give the next flip's command while the load runs, and record its report.",
            footer = "  twinlog drill flip failover --profile kestrel --dir d --east east-1:9092 --west west-1:9092")
    static final class RunFlip extends InFolder {
        @Parameters(
                paramLabel = "STEP",
                description =
                        "switchover, rejoin, elections, or after you have taken the writer down: failover, failover-silent or failover-isolated.")
        String step;

        @Mixin
        Pair pair;

        @Option(
                names = "--link",
                paramLabel = "NAME",
                description = "The link. May be left out where there is only one.")
        @Nullable
        String link;

        @Override
        void perform() {
            List<String> flags = new ArrayList<>();
            Optional.ofNullable(link).ifPresent(name -> flags.add("--link=" + name));
            Optional.ofNullable(pair.commandConfig).ifPresent(file -> flags.add("--command-config=" + file));
            double seconds = drill().flip(Profiles.step(step), pair.with(List.of()), flags);
            output.result(Map.of("command_s", seconds), () -> "The command took " + seconds + " s.");
        }
    }

    @Command(
            name = "fault",
            description = "Note a fault that you caused and that has just been repaired.",
            footer = "  twinlog drill fault 'power loss on west-3' --lasted 40s --profile kestrel --dir d")
    static final class NoteFault extends InFolder {
        @Parameters(paramLabel = "WHAT", description = "The fault, in your words.")
        String what;

        @Option(names = "--lasted", required = true, paramLabel = "TIME", description = "How long ago it began.")
        Duration length;

        @Option(
                names = "--unclean-election",
                paramLabel = "TIME",
                description = "How long ago the writer elected uncleanly, if it did.")
        @Nullable
        Duration sinceElection;

        @Override
        void perform() {
            drill().fault(what, length, Optional.ofNullable(sinceElection));
            output.result(Map.of("fault", what), () -> "Noted.");
        }
    }

    @Command(
            name = "check",
            description = "Check the merged evidence of all machines against the promises. Exits with 1 if one broke.",
            footer = "  twinlog drill check --profile kestrel --dir d logs/*/server.log")
    static final class RunCheck extends InFolder {
        @Parameters(paramLabel = "LOG", description = "Node logs, to be searched for unexplained errors.")
        List<Path> logs = new ArrayList<>();

        @Override
        void perform() throws IOException {
            Report report = drill().check(choice.seed, logs);
            output.result(report, () -> report.timeTable() + report.text());
            failIf(!report.passed());
        }
    }

    @Command(
            name = "sample",
            description = "Record what this machine and its main program spend their time on. Needs Linux.",
            footer = "  twinlog drill sample east/7 --dir d --pid-file kafka.pid --jmx 127.0.0.1:9999 --until stop")
    static final class Sample extends Narrated {
        @Parameters(paramLabel = "GROUP/NAME", description = "This machine, such as east/7 or load/0.")
        String name;

        @Option(names = "--dir", required = true, description = "The folder for this machine's evidence.")
        Path dir;

        @Option(
                names = "--pid-file",
                required = true,
                paramLabel = "FILE",
                description = "Holds the program's process ID, also after a restart.")
        Path pidFile;

        @Option(names = "--jmx", paramLabel = "HOST:PORT", description = "A broker's JMX, for its requests' times.")
        @Nullable
        String jmx;

        @Option(names = "--until", required = true, paramLabel = "FILE", description = "Stop once this file exists.")
        Path until;

        @Override
        void perform() throws IOException {
            ManualDrill.sample(dir, name, pidFile, Optional.ofNullable(jmx), until);
            output.result(Map.of("evidence", dir.toString()), () -> "The samples are in " + dir + ".");
        }
    }

    @Command(
            name = "time",
            description =
                    "Say where the time went, without checking the promises. The load may have been killed as it ended.",
            footer = "  twinlog drill time --profile kestrel --dir d d/machines/*/*/node.log")
    static final class Time extends InFolder {
        @Parameters(paramLabel = "LOG", description = "Node logs, each in a folder GROUP/NAME.")
        List<Path> logs = new ArrayList<>();

        @Override
        void perform() throws IOException {
            String table = drill().timeTable(logs);
            output.result(Map.of("time_table", table), table::strip);
        }
    }

    @Command(
            name = "plot",
            description = "Draw the clients' traffic through each flip of a kept or merged drill, as traffic.svg.",
            footer = "  twinlog drill plot --profile kestrel --dir d")
    static final class Plot extends InFolder {
        @Override
        void perform() throws IOException {
            Path file = drill().plot();
            output.result(Map.of("plot", file.toString()), () -> "The plot is " + file + ".");
        }
    }
}
