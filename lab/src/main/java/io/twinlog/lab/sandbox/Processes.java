package io.twinlog.lab.sandbox;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.lab.sandbox.Sandbox.WITNESS;
import static java.util.stream.Collectors.joining;

import io.twinlog.client.CloneFolder;
import io.twinlog.core.Refusal;
import io.twinlog.lab.sandbox.relay.RelayControl;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Finds, starts and ends the processes of one sandbox. */
final class Processes {
    private final Path dir;
    private final Launcher launcher;
    private final JavaProcess relayProcess;
    private final JavaProcess witness;
    private final Map<String, JavaProcess> programs = new ConcurrentHashMap<>();
    private volatile Layout layout;
    private volatile boolean killAtExit;

    Processes(Path dir, Layout layout) {
        this.dir = dir;
        this.layout = layout;
        this.launcher = new Launcher(dir, layout.options());
        this.relayProcess = new JavaProcess("The relay", dir.resolve("relay"), layout.relayPort());
        this.witness = new JavaProcess("The witness", dir.resolve(WITNESS), layout.witnessPort());
    }

    Layout layout() {
        return layout;
    }

    Launcher launcher() {
        return launcher;
    }

    RelayControl relay() {
        return new RelayControl(layout.relayPort());
    }

    Cluster cluster(String name) {
        Cluster cluster = layout.clusters().get(name);
        if (cluster == null) {
            throw new Refusal("The sandbox has no cluster '" + name + "'; choose east or west.");
        }
        return cluster;
    }

    /** The Kafka nodes that a target names, which are none for the witness. */
    List<Node> nodes(String target) {
        List<Node> named = allNodes()
                .filter(node -> List.of(node.cluster(), node.name()).contains(target))
                .toList();
        if (named.isEmpty() && !target.equals(WITNESS)) {
            throw new Refusal("The sandbox has no '%s'; choose east, west, witness or one of %s."
                    .formatted(target, allNodes().map(Node::name).collect(joining(", "))));
        }
        return named;
    }

    List<JavaProcess> of(String target) {
        JavaProcess program = programs.get(target);
        if (program != null) {
            return List.of(program);
        }
        return target.equals(WITNESS)
                ? List.of(witness)
                : nodes(target).stream().map(Node::process).toList();
    }

    List<JavaProcess> all() {
        return Stream.of(allNodes().map(Node::process), programs.values().stream(), Stream.of(witness, relayProcess))
                .flatMap(some -> some)
                .toList();
    }

    void startAll(Installation release) {
        layout.write(dir);
        killAtExit = true;
        Runtime.getRuntime().addShutdownHook(new Thread(this::onExit, "sandbox-down"));
        launcher.install(release);
        launcher.launchRelay(relayProcess);
        allNodes().forEach(node -> launcher.configure(node, cluster(node.cluster())));
        relayProcess.awaitServing();
        wireSites();
        if (layout.options().agent) {
            launch(WITNESS);
        }
        launch(allNodes().toList());
        allNodes().forEach(node -> node.process().awaitServing());
        if (layout.options().secured) {
            layout.clusters().values().parallelStream().forEach(launcher.security()::admitUsers);
        }
    }

    /** From now on the processes outlive this one, if the options ask for that. */
    void started() {
        launcher.archives().forEach(ClassArchive::finishRecording);
        killAtExit = !layout.options().detached;
    }

    void launch(String target) {
        if (!relayProcess.isRunning()) {
            throw new Refusal("The sandbox in " + dir + " is down; start one with 'twinlog sandbox up'.");
        }
        if (target.equals(WITNESS) && !witness.isRunning()) {
            launcher.launchWitness(witness);
        }
        launch(nodes(target));
    }

    /** Brokers go first, since an orderly shutdown needs the controllers. */
    void end(String signal, String target) {
        if (signal.equals("TERM")) {
            end(
                    signal,
                    nodes(target).stream()
                            .filter(n -> !n.hasController())
                            .map(Node::process)
                            .toList());
        }
        end(signal, of(target));
    }

    void endAll() {
        end("KILL", all());
        endClones();
        killAtExit = false;
    }

    private void endClones() {
        List<CloneFolder> clones = allNodes()
                .flatMap(node -> CloneFolder.find(node.logDirs()).stream())
                .toList();
        clones.forEach(CloneFolder::abandon);
    }

    synchronized Node addBroker(Cluster cluster) {
        Ports.claim(layout.nextPort(), Layout.PORTS_A_BROKER).close();
        layout = layout.withBrokerIn(dir, cluster);
        layout.write(dir);
        Cluster grown = cluster(cluster.name());
        Node broker = grown.brokers().get(grown.brokers().size() - 1);
        launcher.configure(broker, grown);
        wire(broker);
        return broker;
    }

    synchronized void renewClusterId(String cluster) {
        layout = layout.with(cluster(cluster).withNewId(), layout.nextPort());
        layout.write(dir);
    }

    String addProgram(String name, List<String> jvmArguments, Map<String, String> settings) {
        JavaProcess program = new JavaProcess(name, dir.resolve(name), 0);
        programs.put(name, program);
        launcher.launchProgram(program, jvmArguments, settings);
        return name;
    }

    void roundTrip(String site, String otherSite, Duration roundTrip) {
        relay().delay(site, otherSite, roundTrip.dividedBy(2));
        relay().delay(otherSite, site, roundTrip.dividedBy(2));
    }

    private void launch(List<Node> nodes) {
        nodes.parallelStream().filter(node -> !node.process().isRunning()).forEach(node -> {
            launcher.format(node, cluster(node.cluster()));
            relay().restarted(node.name(), launcher.launchKafka(node));
        });
    }

    private void wireSites() {
        Duration roundTrip = Duration.ofMillis(layout.options().rttMs);
        roundTrip(EAST, WEST, roundTrip);
        for (Cluster cluster : layout.clusters().values()) {
            roundTrip(cluster.name(), WITNESS, roundTrip);
            int port = URI.create(cluster.witnessUrl()).getPort();
            relay().route(port, cluster.name(), WITNESS, WITNESS, layout.witnessPort());
            cluster.brokers().forEach(this::wire);
        }
    }

    private void wire(Node broker) {
        relay().route(
                        broker.port(Node.RELAY),
                        Sandbox.other(broker.cluster()),
                        broker.cluster(),
                        broker.name(),
                        broker.port(Node.PEER));
    }

    private static void end(String signal, List<JavaProcess> processes) {
        List<JavaProcess> running = JavaProcess.signal(signal, processes);
        if (signal.equals("TERM")) {
            JavaProcess.signal("CONT", running);
        }
        running.forEach(JavaProcess::awaitEnded);
    }

    private void onExit() {
        if (killAtExit) {
            JavaProcess.signal("KILL", all());
            endClones();
        }
    }

    private Stream<Node> allNodes() {
        return layout.clusters().values().stream()
                .flatMap(cluster -> cluster.nodes().stream())
                .distinct();
    }
}
