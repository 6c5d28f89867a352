package io.twinlog.lab.sandbox;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.LinkMode;
import io.twinlog.core.store.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Two real Kafka clusters and a witness on loopback, each node a process with its own folder, and
 * the faults that can befall them. A target is {@code east}, {@code west}, {@code witness} or one
 * node, such as {@code west/201}.
 */
public final class Sandbox implements AutoCloseable {
    public static final String EAST = "east";
    public static final String WEST = "west";
    public static final String WITNESS = "witness";
    public static final String LINK = "main";

    private static final Duration PROMOTABLE_LIMIT = Duration.ofMinutes(2);

    /** A clone takes the upper half of a sandbox's block of ports. */
    private static final int CLONE_PORTS = 100;
    /** All that a sandbox puts in its folder, and so all that it may delete. */
    private static final List<String> CONTENTS =
            List.of(EAST, WEST, WITNESS, "relay", "release", Security.FOLDER, Layout.FILE);

    private final Path dir;
    private final Processes processes;
    private final Commands commands;

    private Sandbox(Path dir, Layout layout) {
        this.dir = dir;
        this.processes = new Processes(dir, layout);
        this.commands = new Commands(processes.launcher().release());
    }

    /**
     * Starts a sandbox, in place of any stopped one in the folder. With a link, {@code east} writes
     * and this returns when {@code west} is promotable.
     */
    public static Sandbox up(Path folder, SandboxOptions options) {
        Path dir = vacate(folder);
        Installation release = Installation.find();
        int count = Layout.portsNeeded(options);
        try (Ports ports = options.basePort == 0 ? Ports.claimAny(count) : Ports.claim(options.basePort, count)) {
            Sandbox sandbox = new Sandbox(dir, Layout.plan(dir, options, ports.base()));
            try {
                sandbox.processes.startAll(release);
                if (options.link) {
                    sandbox.link();
                } else if (options.agent) {
                    Stream.of(EAST, WEST).parallel().forEach(cluster -> sandbox.twinlog(cluster, "open"));
                }
                sandbox.processes.started();
                return sandbox;
            } catch (RuntimeException e) {
                sandbox.down();
                throw e;
            }
        }
    }

    /** Takes hold of a sandbox that another process started. */
    public static Sandbox open(Path folder) {
        Layout layout = Layout.read(folder);
        return new Sandbox(Disk.io(folder::toRealPath), layout);
    }

    public static String other(String cluster) {
        return cluster.equals(EAST) ? WEST : EAST;
    }

    public Path dir() {
        return dir;
    }

    public Cluster cluster(String name) {
        return processes.cluster(name);
    }

    public Cluster east() {
        return cluster(EAST);
    }

    public Cluster west() {
        return cluster(WEST);
    }

    /** The bootstrap addresses for applications: both clusters' following listeners. */
    public String clients() {
        return processes.layout().clients();
    }

    /** The witness's own URL. Each cluster has a way to it through the relay instead. */
    public String witnessUrl() {
        return processes.layout().witness();
    }

    /** A fresh, changeable map of settings for an application of this sandbox. */
    public Map<String, Object> clientSettings(String bootstrapServers) {
        return clientSettings(User.APPLICATION, bootstrapServers);
    }

    /** The same for any user. Users differ only in a secured sandbox. */
    public Map<String, Object> clientSettings(User user, String bootstrapServers) {
        Map<String, Object> settings = new HashMap<>(processes.launcher().clientSettings(user));
        settings.put("bootstrap.servers", bootstrapServers);
        return settings;
    }

    /** The keys and passwords of a secured sandbox. */
    public Security security() {
        return processes.launcher().security();
    }

    /** What {@code sandbox.json} holds. */
    public JsonNode json() {
        return Json.TEXT.valueToTree(processes.layout());
    }

    /** The sandbox's own copy of the release. */
    public Installation release() {
        return processes.launcher().release();
    }

    /** Runs a command against a cluster with {@code --json}, and returns however it ends. */
    public CommandRun run(String cluster, String... arguments) {
        return runAs(processes.launcher().clientSettings(), cluster, arguments);
    }

    /** The same with another {@code --command-config} than the operator's. */
    public CommandRun runAs(Path commandConfig, String cluster, String... arguments) {
        List<String> all = new ArrayList<>(List.of(arguments));
        LinkMode mode = processes.layout().options().mode;
        if (mode != null
                && Collections.indexOfSubList(all, List.of("link", "create")) == 0
                && all.stream().noneMatch(argument -> argument.startsWith("--mode"))) {
            all.add("--mode=" + mode);
        }
        all.addAll(flags(commandConfig, cluster));
        CommandRun run = commands.run(all);
        if (run.exitCode() == 0 && !all.contains("--help")) {
            if (Collections.indexOfSubList(all, List.of("link", "create")) == 0) {
                nameLink(run.json());
            } else if (Collections.indexOfSubList(all, List.of("link", "delete")) == 0) {
                nameLink(run(cluster, "link", "list").json().path("links").path(0));
            }
        }
        return run;
    }

    /** As the install steps say. */
    private void nameLink(JsonNode link) {
        if (link.hasNonNull("id")) {
            List<Node> nodes = Stream.of(EAST, WEST)
                    .flatMap(name -> processes.nodes(name).stream())
                    .toList();
            processes.launcher().nameLink(link.path("id").asText(), nodes);
        }
    }

    /** What {@link #run} adds to every command. */
    public List<String> flags(String cluster) {
        return flags(processes.launcher().clientSettings(), cluster);
    }

    private List<String> flags(Path commandConfig, String cluster) {
        return List.of(
                "--json",
                "--bootstrap-server",
                cluster(cluster).direct(),
                "--command-config",
                commandConfig.toString());
    }

    /** Runs a command that must succeed against a cluster, and returns its JSON. */
    public JsonNode twinlog(String cluster, String... arguments) {
        return run(cluster, arguments).orThrow().json();
    }

    /** Links all topics as {@code main}, east writing, and waits until west is promotable and not degraded. */
    public void link(String... moreArguments) {
        processes.of(WITNESS).forEach(JavaProcess::awaitServing);
        String[] arguments = concat(List.of("--follow-listener", Node.CLIENTS), moreArguments);
        try {
            createLink(LINK, EAST, arguments);
        } catch (Refusal refusal) {
            // On a busy machine, a new process can be too slow for its first call. A lasting cause refuses again.
            createLink(LINK, EAST, arguments);
        }
        awaitProtected(WEST);
    }

    /** Runs {@code link create} with this sandbox's addresses filled in. */
    public JsonNode createLink(String name, String writer, String... moreArguments) {
        String standby = other(writer);
        List<String> arguments = List.of(
                "link",
                "create",
                "--link=" + name,
                "--standby=" + cluster(standby).peer(),
                "--writer=" + cluster(writer).peer(),
                "--witness=" + cluster(writer).witnessUrl(),
                "--standby-witness=" + cluster(standby).witnessUrl());
        // Each cluster has its own credentials for these.
        List<String> staff = processes.layout().options().secured
                ? List.of("--exclude-principals=%s|%s".formatted(User.OPERATOR.login(), User.MONITOR.login()))
                : List.of();
        return twinlog(writer, concat(arguments, concat(staff, moreArguments)));
    }

    public void awaitPromotable(String cluster) {
        awaitStatus(cluster, "promotable", Sandbox::follows);
    }

    /** Whether a standby's status shows it promotable, and done with the rejoin that follows a switchover. */
    public static boolean follows(JsonNode status) {
        return status.path("promotable").asBoolean()
                && status.path("phase").asText().equalsIgnoreCase("following");
    }

    /** Waits until a failover to the cluster would need no flag. A synchronous link begins degraded. */
    public void awaitProtected(String cluster) {
        awaitStatus(cluster, "promotable with no flag", status -> follows(status) && !status.hasNonNull("doubt"));
    }

    private void awaitStatus(String cluster, String what, Predicate<JsonNode> wanted) {
        Supplier<JsonNode> status = () -> run(cluster, "status", "--link", LINK).json();
        Await.until(
                PROMOTABLE_LIMIT,
                () -> wanted.test(status.get()),
                () -> "%s did not become %s; see the logs under %s. Its status: %s"
                        .formatted(cluster, what, dir, status.get()));
    }

    /** Starts a rehearsal on whichever cluster is the standby, and returns once its clone serves. */
    public JsonNode rehearse() {
        String standby = run(WEST, "status").json().findValuesAsText("role").contains("standby") ? WEST : EAST;
        Layout layout = processes.layout();
        twinlog(
                standby,
                "rehearsal",
                "start",
                "--port-offset=" + Math.max(CLONE_PORTS, layout.nextPort() - layout.relayPort()));
        return twinlog(standby, "rehearsal", "serve", "--heap=" + layout.options().heap);
    }

    /** Ends the target's processes at once, as a crash does. */
    public void kill(String target) {
        processes.end("KILL", target);
    }

    /**
     * Kills the target, and each of its partition logs loses its own unsynced tail.
     *
     * @return by {@code TOPIC-PARTITION}, the first offset that some replica lost
     */
    public Map<String, Long> powerLoss(String target, RandomGenerator random) {
        kill(target);
        return processes.nodes(target).stream()
                .flatMap(node -> PowerLoss.strike(node, random).entrySet().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::min));
    }

    public void powerLoss(String target) {
        powerLoss(target, new SplittableRandom());
    }

    /** Shuts the target down in Kafka's orderly way. */
    public void stop(String target) {
        processes.end("TERM", target);
    }

    /** Starts what is not running of the target, and waits until it serves. */
    public void start(String target) {
        launch(target);
        processes.of(target).forEach(JavaProcess::awaitServing);
    }

    /** Like {@link #start}, without the wait. */
    public void launch(String target) {
        processes.launch(target);
    }

    /** Freezes the target's processes. Their sockets stay open and say nothing. */
    public void pause(String target) {
        JavaProcess.signal("STOP", processes.of(target));
    }

    public void resume(String target) {
        JavaProcess.signal("CONT", processes.of(target));
    }

    /** Freezes the target for half of every 200 ms, as a busy host does, until the result is closed. */
    public Stutter stutter(String target) {
        return new Stutter(processes.of(target));
    }

    /** The same for a time, and returns after it. */
    public void stutter(String target, Duration length) {
        Stutter stutter = stutter(target);
        try (stutter) {
            Await.within(length, () -> false);
        }
    }

    /**
     * Holds back one direction of one connection between two sites for a time, and returns at once. Either end may be
     * a node, which means a connection that the other site made to it.
     *
     * @param which counts round those that carried bytes that way in the last second, from the oldest
     * @return how many of those there are; with none, nothing is stalled
     */
    public int stall(String from, String to, Duration length, int which) {
        Stream.of(from, to).forEach(processes::of);
        if (from.contains("/") && to.contains("/")) {
            throw new Refusal("Only one end of a stalled connection can be a node; name the other's site.");
        }
        return processes.relay().stall(from, to, length, which);
    }

    /** Silently drops the target's traffic with the other sites. Local clients still reach it. */
    public void isolate(String target) {
        if (target.contains("/")) {
            processes.relay().isolateNode(target, pid(target).orElse(0));
        } else {
            processes.relay().isolateSite(site(target));
        }
    }

    /** Makes the target silent for everyone, clients too. Undone by resume and heal. */
    public void silence(String target) {
        isolate(target);
        pause(target);
    }

    /** As {@link #silence}, and a client's attempt to connect goes unanswered too, as after a loss of power. */
    public void blackOut(String cluster) {
        silence(cluster);
        cluster(cluster).brokers().parallelStream().forEach(broker -> Backlog.fill(broker.port(Node.CLIENTS)));
    }

    /** Silently drops what one site sends to another. The way back stays open. */
    public void cut(String fromSite, String toSite) {
        processes.relay().cut(site(fromSite), site(toSite));
    }

    /** Limits the line between two sites, each way. */
    public void slow(String site, String otherSite, long bytesPerSecond) {
        processes.relay().limit(site(site), site(otherSite), bytesPerSecond);
        processes.relay().limit(otherSite, site, bytesPerSecond);
    }

    public void roundTrip(String site, String otherSite, Duration roundTrip) {
        processes.roundTrip(site(site), site(otherSite), roundTrip);
    }

    /** Ends the target's isolation, and the cuts and limits of its lines. */
    public void heal(String target) {
        processes.of(target);
        processes.relay().heal(target);
    }

    /** Kills the target and empties its disks. It comes back with {@link #start}. */
    public void wipe(String target) {
        kill(target);
        processes.nodes(target).stream()
                .flatMap(node -> node.logDirs().stream())
                .forEach(logDir -> Disk.deleteTree(Path.of(logDir)));
    }

    /** Makes every write to a file fail for the target's processes, their own logs included, until they end. Needs Linux. */
    public void fillDisk(String target) {
        processes.of(target).forEach(JavaProcess::forbidWrites);
    }

    /** Kills a cluster and installs it again, empty and under a new cluster ID. It comes back with {@link #start}. */
    public void rebuild(String cluster) {
        wipe(cluster(cluster).name());
        processes.renewClusterId(cluster);
    }

    /** Keeps an image of the target's disks as of one instant. It may be running or stopped. */
    public void backup(String target) {
        saveDisk(target, "/");
    }

    /** Keeps an image of the target's disks as a crash would leave them, without the folders whose names start so. */
    public void saveDisk(String node, String leftOut) {
        pause(node);
        try {
            processes.nodes(node).forEach(one -> DiskImage.save(one, leftOut));
        } finally {
            resume(node);
        }
    }

    /** Kills the target and puts back its last image. It comes back with {@link #start}. */
    public void restore(String target) {
        processes.nodes(target).forEach(DiskImage::checkSaved);
        wipe(target);
        processes.nodes(target).forEach(DiskImage::restore);
    }

    /** Sets the wall clocks of the target's nodes off by this much. Needs {@link SandboxOptions#libfaketime}. */
    public void shiftClock(String target, Duration offset) {
        processes.nodes(target).forEach(node -> Launcher.shiftClock(node, offset));
    }

    /** What one running node uses. This collects its garbage. Needs Linux and a JDK. */
    public Usage usage(Node node) {
        return Usage.of(node, pid(node.name()).orElseThrow());
    }

    /** Starts one more broker, with no partitions, and waits until it serves. */
    public Node addBroker(String cluster) {
        Node broker = processes.addBroker(cluster(cluster));
        start(broker.name());
        return broker;
    }

    /**
     * Starts another Java program at a site. Its one argument is a file with the settings. It ends with the sandbox.
     *
     * @return its name as a target
     */
    public String addProgram(String site, String name, List<String> jvmArguments, Map<String, String> settings) {
        return processes.addProgram(site(site) + "/" + name, jvmArguments, settings);
    }

    /** Chooses whether the target's nodes load the agent from their next start on. */
    public void useAgent(String target, boolean agent) {
        for (Node node : processes.nodes(target)) {
            processes.launcher().useAgent(node, agent);
        }
    }

    /** Whether all the target's processes exist, paused or not. */
    public boolean isRunning(String target) {
        return processes.of(target).stream().allMatch(JavaProcess::isRunning);
    }

    /** The process of one node or of the witness, if it runs. */
    public OptionalLong pid(String target) {
        return processes.of(target).get(0).handle().stream()
                .mapToLong(ProcessHandle::pid)
                .findAny();
    }

    /** Stops every process, and leaves their files and logs. */
    public void down() {
        processes.endAll();
    }

    /** Stops every process, and removes what the sandbox wrote. */
    public void delete() {
        down();
        CONTENTS.forEach(name -> Disk.deleteTree(dir.resolve(name)));
        // This fails, as it should, if the folder holds anything else.
        dir.toFile().delete();
    }

    @Override
    public void close() {
        down();
    }

    private static Path vacate(Path folder) {
        if (Files.exists(folder.resolve(Layout.FILE))) {
            Sandbox old = open(folder);
            if (old.processes.all().stream().anyMatch(JavaProcess::isRunning)) {
                throw new Refusal("A sandbox is running in %s; stop it with 'twinlog sandbox down --dir %s'."
                        .formatted(folder, folder));
            }
            old.delete();
        }
        for (String name : CONTENTS) {
            if (Files.exists(folder.resolve(name))) {
                throw new Refusal(folder.resolve(name) + " is in the way; choose an empty folder.");
            }
        }
        return Disk.io(() -> Files.createDirectories(folder).toRealPath());
    }

    private static String site(String name) {
        if (!List.of(EAST, WEST, WITNESS).contains(name)) {
            throw new Refusal("The sandbox has no site '" + name + "'; choose east, west or witness.");
        }
        return name;
    }

    private static String[] concat(List<String> first, String... rest) {
        return Stream.concat(first.stream(), Stream.of(rest)).toArray(String[]::new);
    }
}
