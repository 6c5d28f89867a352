package io.twinlog.lab.drill;

import io.twinlog.core.Refusal;
import io.twinlog.core.store.Json;
import io.twinlog.lab.drill.check.Checker;
import io.twinlog.lab.drill.check.Verdict;
import io.twinlog.lab.drill.load.Bootstraps;
import io.twinlog.lab.drill.load.Load;
import io.twinlog.lab.drill.load.Shard;
import io.twinlog.lab.drill.load.Topics;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Profile;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.RecordingFiles;
import io.twinlog.lab.drill.record.Timeline;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.lab.sandbox.User;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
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
        List<Path> logs = new ArrayList<>();
        Sandbox sandbox = Sandbox.up(dir.resolve("sandbox"), options());
        Thread cleanup = new Thread(keep ? sandbox::down : sandbox::delete, "drill-cleanup");
        Runtime.getRuntime().addShutdownHook(cleanup);
        try (sandbox) {
            exercise(layout, workspace, sandbox);
            Stream.of(sandbox.east(), sandbox.west())
                    .forEach(cluster -> cluster.nodes().forEach(node -> logs.add(node.output())));
        } finally {
            Runtime.getRuntime().removeShutdownHook(cleanup);
        }
        narrator.accept("Checking what clients sent and got back against the promises.");
        Timeline timeline = workspace.timeline();
        Verdict verdict = Checker.check(layout, timeline, new RecordingFiles(workspace.records()), logs);
        boolean kept = keep || !verdict.violations().isEmpty();
        Report report = Report.of(profile, seed, timeline, verdict, kept ? dir : null);
        if (kept) {
            workspace.save(dir.resolve("report.json"), Json.write(report));
        } else {
            Utils.delete(dir.toFile());
        }
        return report;
    }

    private void exercise(Layout layout, Workspace workspace, Sandbox sandbox)
            throws IOException, InterruptedException {
        Bootstraps addresses = addresses(sandbox, User.APPLICATION);
        Operator operator =
                new Operator(layout, workspace, (site, arguments) -> sandbox.run(site.toString(), arguments));
        narrator.accept("Linked, east writing. Creating %d partitions, which appear on west by themselves."
                .formatted(profile.partitions()));
        Topics.create(layout, addresses);
        try (Load load = new Load(layout, addresses, Shard.ONLY, seed, workspace.shard(Shard.ONLY))) {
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
            Scenario scenario = new Scenario(
                    layout,
                    addresses,
                    operator,
                    new Faults(sandbox, layout, addresses(sandbox, User.OPERATOR), seed),
                    load,
                    narrator);
            try {
                profile.steps().forEach(scenario::play);
            } catch (Refusal e) {
                narrator.accept(String.valueOf(e.getMessage()));
                operator.problem(String.valueOf(e.getMessage()));
            }
            workspace.saveSpan(Shard.ONLY, startUs, Clock.nowUs());
            narrator.accept("Stopping the load and reading both clusters to the end.");
            try {
                load.finish();
                if (workspace.operations().bothRunning()) {
                    operator.verify();
                }
            } catch (Refusal e) {
                operator.problem(String.valueOf(e.getMessage()));
            }
        }
    }

    private static Bootstraps addresses(Sandbox sandbox, User user) {
        return new Bootstraps(
                sandbox.clients(),
                sandbox.east().direct(),
                sandbox.west().direct(),
                sandbox.clientSettings(user, sandbox.clients()));
    }

    private SandboxOptions options() {
        SandboxOptions options = new SandboxOptions()
                .fullSpeed(profile.fullSpeed())
                .brokers(profile.brokers())
                .controllers(profile.controllers())
                .heap(profile.heap())
                .rttMs(profile.rttMs())
                .internalPartitions(profile.internalPartitions());
        if (profile.secured()) {
            options.secured();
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
