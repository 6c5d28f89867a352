package io.twinlog.cli;

import io.twinlog.lab.bench.Bench;
import io.twinlog.lab.bench.Comparison;
import io.twinlog.lab.bench.Contender;
import io.twinlog.lab.bench.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        description =
                "Measure Twinlog beside MirrorMaker 2 and stock Kafka. It needs about 32 idle cores, 64 GB of memory and 60 GB of disk.",
        showDefaultValues = true,
        footer = {"  twinlog bench", "  twinlog bench --mirrormaker /opt/kafka/libs --rtt-ms 60"})
final class BenchCommand extends Narrated {
    @Option(
            names = "--mirrormaker",
            paramLabel = "DIR",
            defaultValue = "bench/mirrormaker/target/libs",
            description = "MirrorMaker 2's jars.")
    Path libs;

    @Option(
            names = "--contenders",
            paramLabel = "NAME",
            split = ",",
            defaultValue = "stock,twinlog,mm2,mm2_batched",
            description = "The pairs to run. There are also twinlog_sync, stretched and twinlog_batched.")
    Set<Contender> contenders;

    @Option(
            names = "--steps",
            paramLabel = "NAME",
            split = ",",
            defaultValue = "steady,commit,lag,catch_up,first_copy,failover",
            description = "What to measure. There is also back_to_back.")
    Set<Plan.Step> steps;

    @Option(names = "--brokers", paramLabel = "N", defaultValue = "3", description = "Of each cluster.")
    int brokers;

    @Option(
            names = "--record-bytes",
            paramLabel = "N",
            defaultValue = "5000",
            description = "The mean size of a value.")
    int recordBytes;

    @Option(names = "--secured", description = "TLS, logins and ACLs on every listener.")
    boolean secured;

    @Option(names = "--partitions", paramLabel = "N", defaultValue = "600", description = "In six topics.")
    int partitions;

    @Option(
            names = "--rate-mb",
            paramLabel = "MB",
            defaultValue = "20",
            description = "Steady traffic a second, before compression.")
    int rateMbS;

    @Option(
            names = "--backlog-mb",
            paramLabel = "MB",
            defaultValue = "2000",
            description = "Each backlog, before compression.")
    int backlogMb;

    @Option(
            names = "--rounds",
            paramLabel = "N",
            defaultValue = "3",
            description = "Measurements of CPU, latency and catch-up.")
    int rounds;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            defaultValue = "20",
            description = "The length of each steady measurement.")
    int seconds;

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            defaultValue = "90",
            description = "Steady traffic before any measurement.")
    int warmUpSeconds;

    @Option(
            names = "--rtt-ms",
            paramLabel = "MS",
            defaultValue = "0",
            description = "The round trip between the sites.")
    int rttMs;

    @Option(
            names = "--jvm-option",
            paramLabel = "OPTION",
            description = "For every node and MirrorMaker, such as a profiler's.")
    List<String> jvmOptions = new ArrayList<>();

    @Option(names = "--broker-setting", paramLabel = "NAME=VALUE", description = "A Kafka setting for every cluster.")
    Map<String, String> brokerSettings = new TreeMap<>();

    @Option(names = "--agent-setting", paramLabel = "NAME=VALUE", description = "A line of Twinlog's node settings.")
    Map<String, String> agentSettings = new TreeMap<>();

    @Option(names = "--dir", description = "An empty folder for the clusters. Default: a temporary one.")
    @Nullable
    Path dir;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            showDefaultValue = Visibility.NEVER,
            description = "The first of 1,120 ports. Default: any free ranges.")
    int basePort;

    @Override
    void perform() throws IOException {
        Plan plan = new Plan(
                contenders,
                steps,
                brokers,
                partitions,
                recordBytes,
                rateMbS,
                backlogMb,
                rounds,
                seconds,
                warmUpSeconds,
                rttMs,
                secured,
                libs,
                jvmOptions,
                brokerSettings,
                agentSettings);
        Path folder = dir == null ? Files.createTempDirectory("twinlog-bench") : dir;
        Comparison comparison = new Bench(plan, folder, basePort, this::narrate).run();
        if (dir == null) {
            Files.delete(folder);
        }
        output.result(comparison, comparison::text);
    }
}
