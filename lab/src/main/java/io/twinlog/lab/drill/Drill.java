package io.twinlog.lab.drill;

import io.twinlog.core.Refusal;
import io.twinlog.core.link.LinkMode;
import io.twinlog.core.store.Json;
import io.twinlog.lab.drill.check.GrowthCheck;
import io.twinlog.lab.drill.check.NeighbourCheck;
import io.twinlog.lab.drill.check.OffsetsCheck;
import io.twinlog.lab.drill.check.Verdict;
import io.twinlog.lab.drill.load.Bootstraps;
import io.twinlog.lab.drill.load.Neighbours;
import io.twinlog.lab.drill.load.Topics;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Neighbour;
import io.twinlog.lab.drill.plan.Profile;
import io.twinlog.lab.drill.plan.SecondLink;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.record.Clock;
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
import java.util.Optional;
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
        narrator.accept("Starting east and west, %d Kafka brokers each, and a witness in %s."
                .formatted(profile.brokers(), dir));
        Sandbox sandbox = Sandbox.up(dir.resolve("sandbox"), options());
        Strand first = new Strand(profile, dir, sandbox);
        Optional<Strand> second =
                profile.ofSecondLink().map(its -> new Strand(its, dir.resolve(SecondLink.NAME), sandbox));
        Workspace workspace = first.workspace;
        Thread cleanup = new Thread(keep ? sandbox::down : sandbox::delete, "drill-cleanup");
        Runtime.getRuntime().addShutdownHook(cleanup);
        try (sandbox;
                Sampler sampler = new Sampler();
                first;
                Strand other = second.orElse(null)) {
            for (Node broker : nodes(sandbox).filter(Node::hasBroker).toList()) {
                sampler.watch(workspace.machines().resolve(broker.name()), () -> sandbox.pid(broker.name()));
            }
            if (profile.neighbours()) {
                linkBothWays(sandbox, first);
            } else if (other != null) {
                linkBoth(sandbox, first, other);
            }
            exercise(Stream.concat(Stream.of(first), second.stream()).toList(), sandbox);
        } finally {
            Runtime.getRuntime().removeShutdownHook(cleanup);
        }
        narrator.accept("Checking what clients sent and got back against the promises.");
        Timeline timeline = workspace.timeline();
        List<Path> logs = nodes(sandbox).map(Node::output).toList();
        List<Path> folders =
                Disasters.folders(nodes(sandbox).filter(Node::hasBroker).toList());
        Verdict verdict;
        if (second.isPresent()) {
            Strand other = second.get();
            Timeline its = other.workspace.timeline();
            Verdict ofSecond = other.judge(its.beside(timeline), List.of(), folders);
            other.workspace.saveTimeTable(other.layout.profile(), ofSecond, List.of());
            verdict = first.judge(timeline.beside(its), logs, folders).andSecond(ofSecond);
        } else {
            verdict = first.judge(timeline, logs, folders);
        }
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

    private void exercise(List<Strand> strands, Sandbox sandbox) throws IOException, InterruptedException {
        Bootstraps addresses = addresses(sandbox, User.APPLICATION);
        Strand first = strands.get(0);
        narrator.accept("Linked, east writing. Creating %d partitions, which appear on west by themselves."
                .formatted(profile.partitions() * strands.size()));
        strands.forEach(strand -> Topics.create(strand.layout, addresses));
        try (Neighbours neighbours = new Neighbours()) {
            neighbours.start(profile.neighbours() ? Neighbour.all() : List.of(), addresses);
            for (int i = 0; i < strands.size(); i++) {
                strands.get(i).start(addresses, seed + i);
            }
            narrator.accept(
                    "%d producers, %d groups and %d open transactions are running at %d MB/s. None of them will be restarted."
                            .formatted(
                                    profile.producers() * strands.size(),
                                    profile.groups() * strands.size(),
                                    profile.openTransactions() * strands.size(),
                                    profile.rateMbS() * strands.size()));
            TimeUnit.SECONDS.sleep(profile.warmupS());
            long startUs = Clock.nowUs();
            TimeUnit.SECONDS.sleep(profile.steadyS());
            try (StoreFaults unused = new StoreFaults(profile, sandbox, seed)) {
                play(strands, sandbox);
            }
            long endUs = Clock.nowUs();
            strands.forEach(
                    strand -> strand.shards().forEach(shard -> strand.workspace.saveSpan(shard, startUs, endUs)));
            narrator.accept("Stopping the load and reading both clusters to the end.");
            try {
                strands.parallelStream()
                        .forEach(strand ->
                                strand.load().finish(() -> StoreFaults.awaitOnlyRemote(strand.layout, sandbox)));
                if (strands.stream()
                        .allMatch(strand -> strand.workspace.operations().bothRunning())) {
                    if (profile.neighbours()) {
                        first.further.add(NeighbourCheck.judge(first.workspace.operations(), neighbours.finish()));
                    }
                    closeBooks(strands, addresses);
                }
            } catch (Refusal e) {
                first.operator.problem(String.valueOf(e.getMessage()));
            }
        }
    }

    private void play(List<Strand> strands, Sandbox sandbox) {
        Strand first = strands.get(0);
        List<Map<String, Usage>> growth = new ArrayList<>();
        try {
            new Scenario(strands, addresses(sandbox, User.OPERATOR), sandbox, seed, narrator).play(() -> {
                if (profile.watchGrowth()) {
                    first.operator.during("a full collection on every node", () -> growth.add(usage(sandbox)));
                }
            });
        } catch (Refusal e) {
            narrator.accept(String.valueOf(e.getMessage()));
            strands.forEach(strand -> strand.operator.problem(String.valueOf(e.getMessage())));
        }
        if (profile.watchGrowth()) {
            first.workspace.save(dir.resolve("growth.json"), Json.write(growth));
            first.further.add(GrowthCheck.judge(growth));
        }
    }

    /** All is compared before anything is replayed. */
    private void closeBooks(List<Strand> strands, Bootstraps addresses) {
        strands.parallelStream()
                .forEach(strand -> Operator.sideBySide(
                        strand.operator::verify,
                        strand.operator.books()::export,
                        () -> strand.further.add(compareOffsets(strand.layout, addresses))));
        for (Strand strand : strands) {
            if (profile.replay() && strand.operator.replay(addresses)) {
                strand.load().readReplayed();
            }
        }
    }

    private void linkBothWays(Sandbox sandbox, Strand strand) {
        sandbox.link(only(profile.prefix() + "-.*"));
        sandbox.createLink(Neighbour.LINK, Sandbox.WEST, only(Neighbour.LINK + "_.*"));
        strand.operator.useLink(Sandbox.LINK);
    }

    private static String[] only(String names) {
        return new String[] {"--topics=" + names, "--groups=" + names, "--principals=" + names};
    }

    private static void linkBoth(Sandbox sandbox, Strand first, Strand second) {
        sandbox.link(selection(first.layout, second.layout).toArray(String[]::new));
        Profile its = second.layout.profile();
        List<String> flags = new ArrayList<>(selection(second.layout, first.layout));
        flags.addAll(List.of(
                "--transactional-ids=" + its.prefix() + "-.*",
                "--follow-listener=" + Node.CLIENTS,
                "--mode=" + (its.sync() ? "sync" : "async")));
        sandbox.createLink(SecondLink.NAME, Sandbox.EAST, flags.toArray(String[]::new));
        first.operator.useLink(Sandbox.LINK);
        second.operator.useLink(SecondLink.NAME);
        second.operator.awaitPromotable();
    }

    /** The flags that give a link its own topics and groups, but for the groups that it swaps with the other. */
    static List<String> selection(Layout own, Layout other) {
        String names = own.profile().prefix() + "-.*";
        return List.of(
                "--topics=" + names,
                "--groups=" + names,
                "--groups=" + swapped(other),
                "--exclude-groups=" + swapped(own));
    }

    private static String swapped(Layout layout) {
        return layout.groups().stream()
                .filter(layout::isInOtherLink)
                .map(layout::kafkaName)
                .collect(Collectors.joining("|"));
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
        if (profile.neighbours() || profile.second() != null) {
            options.withoutLink();
        }
        if (!profile.kafkaLibs().isEmpty()) {
            Path libs = Path.of(profile.kafkaLibs());
            options.kafkaLibs(Sandbox.EAST, libs).kafkaLibs(Sandbox.WEST, libs);
        }
        if (profile.tiered()) {
            options.tiered(Sandbox.EAST).tiered(Sandbox.WEST);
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
