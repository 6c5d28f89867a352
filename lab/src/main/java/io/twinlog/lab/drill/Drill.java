package io.twinlog.lab.drill;

import io.twinlog.core.Refusal;
import io.twinlog.core.link.LinkMode;
import io.twinlog.core.store.Json;
import io.twinlog.lab.drill.check.Checker;
import io.twinlog.lab.drill.check.GrowthCheck;
import io.twinlog.lab.drill.check.NeighbourCheck;
import io.twinlog.lab.drill.check.OffsetsCheck;
import io.twinlog.lab.drill.check.ReplicaCheck;
import io.twinlog.lab.drill.check.Verdict;
import io.twinlog.lab.drill.load.Bootstraps;
import io.twinlog.lab.drill.load.Load;
import io.twinlog.lab.drill.load.Neighbours;
import io.twinlog.lab.drill.load.Shard;
import io.twinlog.lab.drill.load.Topics;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Neighbour;
import io.twinlog.lab.drill.plan.Profile;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.RecordingFiles;
import io.twinlog.lab.drill.record.Timeline;
import io.twinlog.lab.drill.sample.Sampler;
import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.lab.sandbox.Usage;
import io.twinlog.lab.sandbox.User;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;

/**
 * A whole drill on one machine: a sandbox, the load, the steps and the check.
 *
 * @param dir an empty folder for the sandbox and the evidence
 * @param basePort the sandbox's first port, or zero for any free range
 * @param keep whether the evidence stays although the drill passed
 */
public record Drill(Profile profile, long seed, Path dir, int basePort, boolean keep, Consumer<String> narrator) {

    public Report run() throws IOException, InterruptedException {
        requireEmpty(dir);
        Layout layout = new Layout(profile);
        Workspace workspace = new Workspace(dir);
        narrator.accept("Starting east and west, %d Kafka brokers each, and a witness in %s."
                .formatted(profile.brokers(), dir));
        List<Verdict> further = new ArrayList<>();
        Sandbox sandbox = Sandbox.up(dir.resolve("sandbox"), options());
        Thread cleanup = new Thread(keep ? sandbox::down : sandbox::delete, "drill-cleanup");
        Runtime.getRuntime().addShutdownHook(cleanup);
        try (sandbox;
                Sampler sampler = new Sampler()) {
            for (Node broker : nodes(sandbox).filter(Node::hasBroker).toList()) {
                sampler.watch(workspace.machines().resolve(broker.name()), () -> sandbox.pid(broker.name()));
            }
            exercise(layout, workspace, sandbox, further);
        } finally {
            Runtime.getRuntime().removeShutdownHook(cleanup);
        }
        narrator.accept("Checking what clients sent and got back against the promises.");
        Timeline timeline = workspace.timeline();
        List<Path> logs = nodes(sandbox).map(Node::output).toList();
        RecordingFiles recording = new RecordingFiles(workspace.records());
        Verdict verdict = Checker.check(layout, timeline, recording, logs);
        if (timeline.bothRunning() && timeline.problems().isEmpty()) {
            verdict = verdict.and(ReplicaCheck.judge(
                    layout,
                    Disasters.folders(nodes(sandbox).filter(Node::hasBroker).toList()),
                    recording.general()));
        }
        verdict = further.stream().reduce(verdict, Verdict::and);
        boolean kept = keep || !verdict.violations().isEmpty();
        Report report = Report.of(
                profile, seed, timeline, verdict, workspace.saveTimeTable(profile, verdict, logs), kept ? dir : null);
        if (kept) {
            workspace.save(dir.resolve("report.json"), Json.write(report));
        } else {
            Utils.delete(dir.toFile());
        }
        return report;
    }

    private void exercise(Layout layout, Workspace workspace, Sandbox sandbox, List<Verdict> further)
            throws IOException, InterruptedException {
        Bootstraps addresses = addresses(sandbox, User.APPLICATION);
        if (profile.neighbours()) {
            linkBothWays(sandbox);
        }
        Operator operator = new Operator(
                layout,
                workspace,
                (site, arguments) ->
                        sandbox.run(site.toString(), naming(List.of(arguments)).toArray(String[]::new)),
                site -> naming(sandbox.flags(site.toString())));
        narrator.accept("Linked, east writing. Creating %d partitions, which appear on west by themselves."
                .formatted(profile.partitions()));
        Topics.create(layout, addresses);
        List<Shard> shards = Shard.all(profile.loadProcesses());
        try (Load load = new Load(profile, addresses, shards, seed, workspace::shard);
                Neighbours neighbours = new Neighbours()) {
            neighbours.start(profile.neighbours() ? Neighbour.all() : List.of(), addresses);
            load.start();
            narrator.accept(
                    "%d producers, %d groups and %d open transactions are running at %d MB/s. None of them will be restarted."
                            .formatted(
                                    profile.producers(),
                                    profile.groups(),
                                    profile.openTransactions(),
                                    profile.rateMbS()));
            TimeUnit.SECONDS.sleep(profile.warmupS());
            long startUs = Clock.nowUs();
            TimeUnit.SECONDS.sleep(profile.steadyS());
            List<Map<String, Usage>> growth = new ArrayList<>();
            Scenario scenario =
                    new Scenario(layout, addresses(sandbox, User.OPERATOR), operator, sandbox, load, seed, narrator);
            try {
                scenario.play(() -> {
                    if (profile.watchGrowth()) {
                        operator.during("a full collection on every node", () -> growth.add(usage(sandbox)));
                    }
                });
            } catch (Refusal e) {
                narrator.accept(String.valueOf(e.getMessage()));
                operator.problem(String.valueOf(e.getMessage()));
            }
            long endUs = Clock.nowUs();
            shards.forEach(shard -> workspace.saveSpan(shard, startUs, endUs));
            if (profile.watchGrowth()) {
                workspace.save(dir.resolve("growth.json"), Json.write(growth));
                further.add(GrowthCheck.judge(growth));
            }
            narrator.accept("Stopping the load and reading both clusters to the end.");
            try {
                load.finish();
                if (workspace.operations().bothRunning()) {
                    if (profile.neighbours()) {
                        further.add(NeighbourCheck.judge(workspace.operations(), neighbours.finish()));
                    }
                    Operator.sideBySide(
                            operator::verify,
                            operator.books()::export,
                            () -> further.add(compareOffsets(layout, addresses)));
                    if (profile.replay() && operator.replay(addresses)) {
                        load.readReplayed();
                    }
                }
            } catch (Refusal e) {
                operator.problem(String.valueOf(e.getMessage()));
            }
        }
    }

    private void linkBothWays(Sandbox sandbox) {
        sandbox.link(only(profile.prefix() + "-.*"));
        sandbox.createLink(Neighbour.LINK, Sandbox.WEST, only(Neighbour.LINK + "_.*"));
    }

    private static String[] only(String names) {
        return new String[] {"--topics=" + names, "--groups=" + names, "--principals=" + names};
    }

    /** With two links, a command must say which it means. */
    private List<String> naming(List<String> arguments) {
        return profile.neighbours()
                ? Stream.concat(arguments.stream(), Stream.of("--link=" + Sandbox.LINK))
                        .toList()
                : arguments;
    }

    /** The last commits may still be crossing, so a difference must last. */
    private static Verdict compareOffsets(Layout layout, Bootstraps addresses) {
        Supplier<Verdict> compare = () -> OffsetsCheck.judge(
                Topics.groupOffsets(layout, addresses, Site.EAST), Topics.groupOffsets(layout, addresses, Site.WEST));
        Await.within(Duration.ofSeconds(30), () -> compare.get().violations().isEmpty());
        return compare.get();
    }

    private static Stream<Node> nodes(Sandbox sandbox) {
        return Stream.of(sandbox.east(), sandbox.west()).flatMap(cluster -> cluster.nodes().stream());
    }

    private static Map<String, Usage> usage(Sandbox sandbox) {
        return nodes(sandbox).parallel().collect(Collectors.toMap(Node::name, sandbox::usage));
    }

    private static Bootstraps addresses(Sandbox sandbox, User user) {
        return new Bootstraps(
                sandbox.clients(),
                sandbox.east().direct(),
                sandbox.west().direct(),
                sandbox.clientSettings(user, sandbox.clients()));
    }

    private SandboxOptions options() {
        // Only the optimizing compiler uses the processor's AES, and without that TLS takes most of a broker's time.
        SandboxOptions options = new SandboxOptions()
                .mode(profile.sync() ? LinkMode.SYNC : LinkMode.ASYNC)
                .fullSpeed(profile.fullSpeed() || profile.secured())
                .brokers(profile.brokers())
                .controllers(profile.controllers())
                .heap(profile.heap())
                .libfaketime(profile.libfaketime())
                .rttMs(profile.rttMs())
                .internalPartitions(profile.internalPartitions());
        if (profile.secured()) {
            options.secured();
        }
        if (profile.neighbours()) {
            options.withoutLink();
        }
        if (!profile.kafkaLibs().isEmpty()) {
            Path libs = Path.of(profile.kafkaLibs());
            options.kafkaLibs(Sandbox.EAST, libs).kafkaLibs(Sandbox.WEST, libs);
        }
        if (profile.compacted()) {
            options.setting("log.cleaner.backoff.ms", "3000");
        }
        if (profile.deletes() || profile.shortRetention()) {
            options.setting("log.retention.check.interval.ms", "1000").setting("log.initial.task.delay.ms", "1000");
        }
        if (profile.watchGrowth()) {
            options.setting("metadata.log.max.snapshot.interval.ms", "5000");
        }
        profile.jvmOptions().forEach(options::jvmOption);
        profile.kafkaSettings().forEach(options::setting);
        profile.agentSettings().forEach(options::agentSetting);
        return basePort == 0 ? options : options.basePort(basePort);
    }

    /** The folder is deleted after a pass, so it must hold nothing of the user's. */
    static void requireEmpty(Path dir) throws IOException {
        if (Files.exists(dir)) {
            String[] contents = dir.toFile().list();
            if (contents == null || contents.length > 0) {
                throw new Refusal(dir + " is not an empty folder; choose another --dir.");
            }
        }
        Files.createDirectories(dir);
    }
}
