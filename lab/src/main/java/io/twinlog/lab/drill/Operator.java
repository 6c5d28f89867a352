package io.twinlog.lab.drill;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.core.Refusal;
import io.twinlog.lab.drill.load.Bootstraps;
import io.twinlog.lab.drill.load.LeaderRotation;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Timeline;
import io.twinlog.lab.drill.record.Timeline.Fault;
import io.twinlog.lab.drill.record.Timeline.Flip;
import io.twinlog.lab.drill.record.Timeline.Rejoin;
import io.twinlog.lab.drill.record.Timeline.Suffix;
import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.CommandRun;
import io.twinlog.lab.sandbox.Sandbox;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives the operator's commands, each in a process of its own, and keeps the timeline. */
final class Operator {
    private static final Duration LIMIT = Duration.ofMinutes(2);

    /** Well over a lease and a promotion. */
    private static final Duration UNAIDED = Duration.ofSeconds(10);

    private static final String ALL_LINKS = "--all-links";

    /** Runs the command line against one cluster, with {@code --json}. */
    interface Commands {
        CommandRun run(Site site, String... arguments);
    }

    private final Layout layout;
    private final Workspace workspace;
    private final Commands commands;
    private final Function<Site, List<String>> connection;
    private final List<Flip> flips;
    private final List<Rejoin> rejoins;
    private final List<Fault> faults;
    private final List<String> problems;
    private final Set<Integer> vouchedFlips = ConcurrentHashMap.newKeySet();

    private volatile @Nullable String link;

    /** @param connection the flags that {@code commands} adds for a cluster */
    Operator(Layout layout, Workspace workspace, Commands commands, Function<Site, List<String>> connection) {
        this.layout = layout;
        this.workspace = workspace;
        this.commands = (site, arguments) -> commands.run(site, naming(arguments));
        this.connection = connection;
        Timeline earlier = workspace.operations();
        flips = new CopyOnWriteArrayList<>(earlier.flips());
        rejoins = new CopyOnWriteArrayList<>(earlier.rejoins());
        faults = new CopyOnWriteArrayList<>(earlier.faults());
        problems = new CopyOnWriteArrayList<>(earlier.problems());
    }

    /** With two links, a command must say which it means. */
    void useLink(String name) {
        link = name;
    }

    @Nullable
    String link() {
        return link;
    }

    private String[] naming(String... arguments) {
        return link == null || List.of(arguments).contains(ALL_LINKS)
                ? arguments
                : Stream.concat(Stream.of(arguments), Stream.of("--link=" + link))
                        .toArray(String[]::new);
    }

    Site writer() {
        return timeline().lastWriter();
    }

    void awaitPromotable() {
        Site standby = writer().other();
        Await.until(
                LIMIT,
                () -> ready(commands.run(standby, "status").json()),
                () -> standby + " did not become promotable: "
                        + commands.run(standby, "status").json().path("problems"));
    }

    private boolean ready(JsonNode status) {
        return Sandbox.follows(status)
                && (!layout.profile().sync()
                        || status.path("protection").asText().equals("zero-loss"));
    }

    /** One order of a flip, and its answers. The second is the first, unless that was refused. */
    record Order(Step step, long startUs, long orderedUs, long endUs, CommandRun first, JsonNode answer) {
        String command() {
            return step == Step.SWITCHOVER ? "switchover" : "failover";
        }
    }

    Flip flip(Step step) {
        return note(orderFlip(step, layout.profile().sync()));
    }

    /**
     * Makes the standby the writer, of all links if their region is lost.
     *
     * @param sync whether a synchronous link flips, whose loss is accepted only once its failover has been refused
     */
    Order orderFlip(Step step, boolean sync) {
        Site to = writer().other();
        String[] command = step == Step.SWITCHOVER ? new String[] {"switchover"} : failover();
        long startUs = Clock.nowUs();
        AtomicLong orderedUs = new AtomicLong(startUs);
        if (step == Step.OUTAGE) {
            awaitWriting(to);
        }
        // After an automatic failover, the command only prints its report.
        CommandRun first = withinLimit(
                to,
                command[0],
                () -> ReadyCommand.run(
                        Stream.concat(Stream.of(naming(command)), connection.apply(to).stream())
                                .toList(),
                        () -> orderedUs.set(Clock.nowUs())));
        boolean refused = first.exitCode() != 0 && step != Step.SWITCHOVER && sync;
        JsonNode answer = refused ? order(to, failover("--accept-loss")) : insist(first, startUs, to, command);
        return new Order(step, startUs, step == Step.OUTAGE ? startUs : orderedUs.get(), Clock.nowUs(), first, answer);
    }

    private String[] failover(String... flags) {
        Stream<String> all = layout.profile().second() == null ? Stream.of() : Stream.of(ALL_LINKS);
        return Stream.of(Stream.of("failover"), all, Stream.of(flags))
                .flatMap(words -> words)
                .toArray(String[]::new);
    }

    /** This link's part of an answer, which may be for all. */
    private JsonNode part(JsonNode answer) {
        for (JsonNode each : answer.path("links")) {
            if (each.path("link").asText().equals(link)) {
                return each;
            }
        }
        return answer;
    }

    /** Puts a flip that has moved this link on the timeline. */
    Flip note(Order order) {
        Step step = order.step();
        Site to = writer().other();
        String command = order.command();
        JsonNode report = part(order.answer());
        boolean refused = order.first().exitCode() != 0
                && step != Step.SWITCHOVER
                && layout.profile().sync()
                && (layout.profile().second() == null
                        || !part(order.first().json()).has("partitions"));
        if (refused) {
            workspace.save(
                    reportFile(flips.size() + 1, "refusal"), order.first().stdout());
        }
        JsonNode whole = report.path("pending").isEmpty() ? report : awaitWholeReport(to, command, report);
        Map<Integer, Long> cuts = new HashMap<>();

        eachPartition(
                whole.path("partitions"),
                (number, entry) -> cuts.put(number, entry.required("cut_offset").asLong()));
        boolean lossless = step != Step.SWITCHOVER
                && (report.path("lossless").asBoolean() || layout.profile().assumeLossless());
        Flip flip = new Flip(
                step,
                to,
                order.startUs(),
                order.orderedUs(),
                order.endUs(),
                cuts,
                aborted(whole),
                suffixes(whole.path("suffixes")),
                lossless,
                refused || vouchedFlips.contains(flips.size()));
        flips.add(flip);
        save(command, whole);
        return flip;
    }

    /** Turns automatic failover on or off. A synchronous link is left to take only a lossless one. */
    void automate(boolean on) {
        List<String> bound = on && !layout.profile().sync() ? List.of("--max-loss=15s") : List.of();
        order(
                writer(),
                Stream.concat(Stream.of("link", "alter", "--auto-failover=" + (on ? "on" : "off")), bound.stream())
                        .toArray(String[]::new));
    }

    private void awaitWriting(Site site) {
        Await.until(
                LIMIT,
                () -> commands.run(site, "status").json().path("takes_writes").asBoolean(),
                () -> site + " did not fail over by itself: "
                        + commands.run(site, "status").json().path("problems"));
    }

    /** A failover whose witness has restarted since the writer was lost needs the operator's word. Runs beside it. */
    void vouchUnlessWriting(Site to) {
        int flip = flips.size();
        if (!Await.within(UNAIDED, () -> writer() == to)) {
            vouchedFlips.add(flip);
            order(to, failover("--vouch-peer-dead", "--accept-loss"));
        }
    }

    Rejoin rejoin() {
        Site site = writer().other();
        long startUs = Clock.nowUs();
        JsonNode report = order(site, "rejoin");
        Rejoin rejoin = new Rejoin(site, startUs, Clock.nowUs(), suffixes(report.path("partitions")), aborted(report));
        rejoins.add(rejoin);
        save("rejoin", report);
        return rejoin;
    }

    /** Records the quarantines, and what the last failover lost. */
    void account() {
        sideBySide(books()::export, () -> books().account(flips.size() - 1, writer()));
    }

    static void sideBySide(Runnable... tasks) {
        Arrays.stream(tasks).parallel().forEach(Runnable::run);
    }

    /** Puts back what the failovers lost, if there were any. Most of it is on both clusters, and must be written once. */
    boolean replay(Bootstraps addresses) {
        if (!rejoins.isEmpty()) {
            books().replay(List.of(Site.values()), addresses.direct(writer()));
        }
        return !rejoins.isEmpty();
    }

    Books books() {
        return new Books(layout, workspace, commands);
    }

    void verify() {
        CommandRun run = commands.run(writer().other(), "verify");
        if (run.exitCode() != 0) {
            problem("verify found a difference or failed: " + run.stderr().strip() + " "
                    + run.stdout().substring(0, Math.min(500, run.stdout().length())));
        }
    }

    void fault(Fault fault) {
        faults.add(fault);
        saveTimeline();
    }

    /** Notes the time that something takes as disturbed. */
    void during(String what, Runnable disturbance) {
        during(what, disturbance, this::fault);
    }

    static void during(String what, Runnable disturbance, Consumer<Fault> timeline) {
        long startUs = Clock.nowUs();
        try {
            disturbance.run();
        } finally {
            timeline.accept(new Fault(what, startUs, Clock.nowUs(), 0));
        }
    }

    void rotateLeaders(Bootstraps addresses) {
        during("elections in every partition", () -> LeaderRotation.run(layout, addresses, writer()));
    }

    void problem(String problem) {
        problems.add(problem);
        saveTimeline();
    }

    private JsonNode order(Site site, String... command) {
        long startUs = Clock.nowUs();
        return insist(runWithinLimit(site, command), startUs, site, command);
    }

    /** A command must succeed at once, unless faults are striking it; then it is repeated. */
    private JsonNode insist(CommandRun first, long startUs, Site site, String... command) {
        long untilUs = startUs + (layout.profile().faultsInFlips() ? LIMIT.toNanos() / 1_000 : 0);
        CommandRun run = first;
        while (run.exitCode() != 0 && Clock.nowUs() < untilUs) {
            if (command[0].equals("switchover")) {
                rejoinIfTakenBack(site);
            }
            run = runWithinLimit(site, command);
        }
        if (run.exitCode() != 0) {
            throw new Refusal(
                    command[0] + " on " + site + " failed: " + run.stderr().strip());
        }
        return run.json();
    }

    /** The old writer takes a switchover back from a cluster that falls silent in it, which can have taken no record. */
    private void rejoinIfTakenBack(Site site) {
        JsonNode problems = commands.run(site, "status").json().path("problems");
        if (problems.findValuesAsText("code").contains("deposed")) {
            JsonNode report = order(site, "rejoin");
            workspace.save(reportFile(flips.size() + 1, "taken-back"), report.toString());
            if (!suffixes(report.path("partitions")).isEmpty()) {
                problem("A switchover to " + site + " was taken back, and its rejoin dropped records.");
            }
        }
    }

    private CommandRun runWithinLimit(Site site, String... arguments) {
        return withinLimit(site, arguments[0], () -> commands.run(site, arguments));
    }

    private CommandRun withinLimit(Site site, String command, Callable<CommandRun> running) {
        FutureTask<CommandRun> run = new FutureTask<>(running);
        new Thread(run, command).start();
        try {
            return run.get(LIMIT.toSeconds(), TimeUnit.SECONDS);
        } catch (TimeoutException e) {
            throw new Refusal("%s on %s was not done after %d s: %s"
                    .formatted(
                            command,
                            site,
                            LIMIT.toSeconds(),
                            commands.run(site, "status").json().path("activity")));
        } catch (ExecutionException | InterruptedException e) {
            throw new Refusal(command + " on " + site + " could not be run (" + e + ").");
        } finally {
            run.cancel(true);
        }
    }

    /** Partitions that stayed closed get their cuts later, and the history then has them. */
    private JsonNode awaitWholeReport(Site site, String command, JsonNode first) {
        AtomicReference<JsonNode> latest = new AtomicReference<>(first);
        Await.within(LIMIT, () -> {
            commands.run(site, "history").json().findValues("report").stream()
                    .filter(report -> report.path("kind").asText().equalsIgnoreCase(command)
                            && report.path("generation").equals(first.path("generation")))
                    .forEach(latest::set);
            return Objects.requireNonNull(latest.get()).path("pending").isEmpty();
        });
        return Objects.requireNonNull(latest.get());
    }

    private Map<Integer, Set<Long>> aborted(JsonNode report) {
        Map<Integer, Set<Long>> aborted = new HashMap<>();
        eachPartition(
                report.path("aborted_transactions"),
                (number, entry) -> aborted.computeIfAbsent(number, n -> new HashSet<>())
                        .add(entry.required("first_offset").asLong()));
        return aborted;
    }

    private Map<Integer, Suffix> suffixes(JsonNode entries) {
        Map<Integer, Suffix> suffixes = new HashMap<>();
        eachPartition(
                entries,
                (number, entry) -> suffixes.put(
                        number,
                        new Suffix(
                                entry.required("suffix_start").asLong(),
                                entry.required("suffix_end").asLong())));
        return suffixes;
    }

    private void eachPartition(Iterable<JsonNode> entries, BiConsumer<Integer, JsonNode> action) {
        for (JsonNode entry : entries) {
            if (layout.has(entry.required("topic").asText())) {
                action.accept(
                        layout.number(
                                entry.required("topic").asText(),
                                entry.required("partition").asInt()),
                        entry);
            }
        }
    }

    private void save(String command, JsonNode report) {
        workspace.save(reportFile(flips.size(), command), report.toString());
        saveTimeline();
    }

    private Path reportFile(int flip, String kind) {
        return workspace.dir().resolve("reports").resolve(flip + "-" + kind + ".json");
    }

    private synchronized void saveTimeline() {
        workspace.saveTimeline(timeline());
    }

    private Timeline timeline() {
        return new Timeline(0, 0, flips, rejoins, faults, problems);
    }
}
