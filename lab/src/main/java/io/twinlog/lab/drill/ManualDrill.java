package io.twinlog.lab.drill;

import io.twinlog.core.Refusal;
import io.twinlog.lab.drill.check.Checker;
import io.twinlog.lab.drill.check.Verdict;
import io.twinlog.lab.drill.load.Bootstraps;
import io.twinlog.lab.drill.load.Load;
import io.twinlog.lab.drill.load.Shard;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Profile;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.RecordingFiles;
import io.twinlog.lab.drill.record.Timeline;
import io.twinlog.lab.drill.record.Timeline.Fault;
import io.twinlog.lab.drill.record.Timeline.Flip;
import io.twinlog.lab.drill.record.Timeline.Rejoin;
import io.twinlog.lab.drill.sample.Sampler;
import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.CommandRun;
import io.twinlog.lab.sandbox.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The parts of a drill as separate steps, for clusters on other machines. Whoever runs them causes
 * the faults. All machines need the same profile, and clocks that agree within a few milliseconds.
 */
public final class ManualDrill {
    private static final Duration LONGEST_SAMPLING = Duration.ofDays(1);

    private final Layout layout;
    private final Workspace workspace;

    public ManualDrill(Profile profile, Path dir) {
        layout = new Layout(profile);
        workspace = new Workspace(dir);
    }

    /**
     * Runs one shard of the load, with probes after the steady part, and then reads to the end.
     *
     * @param until a file that ends the load early once it exists
     */
    public void load(
            Bootstraps addresses,
            Shard shard,
            long seed,
            Optional<Instant> measureFrom,
            Duration length,
            Optional<Path> until,
            Consumer<String> narrator)
            throws IOException, InterruptedException {
        Drill.requireEmpty(workspace.shard(shard));
        try (Load load = new Load(layout.profile(), addresses, List.of(shard), seed, workspace::shard)) {
            load.start();
            long warmUs = Clock.nowUs() + layout.profile().warmupS() * Clock.SECOND_US;
            long startUs = measureFrom.map(at -> at.toEpochMilli() * 1_000).orElse(warmUs);
            if (startUs < Clock.nowUs()) {
                throw new Refusal(
                        "The clients were not running until after the time given with --at; choose a later one.");
            }
            Clock.sleepUntil(startUs);
            narrator.accept("The load is running.");
            TimeUnit.SECONDS.sleep(Math.min(layout.profile().steadyS(), length.toSeconds()));
            load.probe(true);
            narrator.accept("Probes are running: flips can be timed from now on.");
            long limitUs = startUs + length.toNanos() / 1_000;
            while (Clock.nowUs() < limitUs && until.filter(Files::exists).isEmpty()) {
                Clock.sleepUntil(Math.min(limitUs, Clock.nowUs() + Clock.SECOND_US));
            }
            workspace.saveSpan(shard, startUs, Clock.nowUs());
            narrator.accept("Stopping the load and reading both clusters to the end.");
            load.finish();
        }
    }

    /**
     * Gives one command to the cluster that is not writing, and adds its report to the timeline.
     *
     * @param flags for the command, such as {@code --command-config}
     * @return how long the command took, in seconds
     */
    public double flip(Step step, Bootstraps addresses, List<String> flags) {
        Function<Site, List<String>> connection =
                site -> Stream.concat(flags.stream(), Stream.of("--json", "--bootstrap-server", addresses.direct(site)))
                        .toList();
        Operator operator = new Operator(
                layout,
                workspace,
                (site, arguments) -> CommandRun.of(
                        Installation.find(),
                        Stream.concat(Stream.of(arguments), connection.apply(site).stream())
                                .toList()),
                connection);
        if (step == Step.ELECTIONS) {
            long startUs = Clock.nowUs();
            operator.rotateLeaders(addresses);
            return Clock.seconds(Clock.nowUs() - startUs);
        }
        if (!step.isCommand()) {
            throw new Refusal(
                    "'" + step + "' is not a flip; cause it yourself and note it with 'twinlog drill fault'.");
        }
        try {
            return order(operator, step);
        } catch (Refusal e) {
            operator.problem(String.valueOf(e.getMessage()));
            throw e;
        }
    }

    private static double order(Operator operator, Step step) {
        if (step != Step.REJOIN) {
            Flip flip = operator.flip(step);
            return Clock.seconds(flip.endUs() - flip.startUs());
        }
        Rejoin rejoin = operator.rejoin();
        operator.account();
        return Clock.seconds(rejoin.endUs() - rejoin.startUs());
    }

    /** Notes a fault that has just ended, so that its time does not count as undisturbed. */
    public void fault(String what, Duration length, Optional<Duration> sinceUncleanElection) {
        long nowUs = Clock.nowUs();
        Timeline done = workspace.operations();
        List<Fault> faults = new ArrayList<>(done.faults());
        faults.add(new Fault(
                what,
                nowUs - length.toNanos() / 1_000,
                nowUs,
                sinceUncleanElection
                        .map(since -> nowUs - since.toNanos() / 1_000)
                        .orElse(0L)));
        workspace.saveTimeline(new Timeline(0, 0, done.flips(), done.rejoins(), faults, done.problems()));
    }

    /** Draws the clients' traffic through each flip, and returns the picture's path. */
    public Path plot() throws IOException {
        Path file = workspace.dir().resolve("traffic.svg");
        RecordingFiles recording = new RecordingFiles(workspace.records());
        workspace.save(
                file,
                new TrafficPlot(
                                workspace.operations().flips(),
                                recording,
                                layout.profile().partitions())
                        .svg());
        return file;
    }

    public Report check(long seed, List<Path> nodeLogs) throws IOException {
        Timeline timeline = workspace.timeline();
        Verdict verdict = Checker.check(layout, timeline, new RecordingFiles(workspace.records()), nodeLogs);
        String table = workspace.saveTimeTable(layout.profile(), verdict, nodeLogs);
        return Report.of(layout.profile(), seed, timeline, verdict, table, workspace.dir());
    }

    /** Says where the time went, and checks nothing. */
    public String timeTable(List<Path> nodeLogs) throws IOException {
        Verdict times = Checker.time(layout, workspace.timeline(), RecordingFiles.soFar(workspace.records()));
        return workspace.saveTimeTable(layout.profile(), times, nodeLogs);
    }

    /**
     * Samples this machine until a file exists.
     *
     * @param pidFile holds the process ID of its main program, whenever that runs
     * @param jmx where that program offers JMX, if it is a broker
     */
    public static void sample(Path dir, String name, Path pidFile, Optional<String> jmx, Path until)
            throws IOException {
        if (!name.matches("\\w[\\w.-]*/\\w[\\w.-]*")) {
            throw new Refusal("'" + name + "' cannot name a machine; give its group and its own name, as in east/7.");
        }
        Path folder = new Workspace(dir).machines().resolve(name);
        try (Sampler sampler = new Sampler()) {
            sampler.watch(folder, () -> pidIn(pidFile));
            if (jmx.isPresent()) {
                sampler.watchRequests(folder, jmx.get());
            }
            Await.within(LONGEST_SAMPLING, () -> Files.exists(until));
        }
    }

    private static OptionalLong pidIn(Path file) {
        try {
            return OptionalLong.of(Long.parseLong(Files.readString(file).strip()));
        } catch (IOException | NumberFormatException notStarted) {
            return OptionalLong.empty();
        }
    }
}
