package io.twinlog.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.core.Refusal;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.RemoteStore;
import io.twinlog.lab.sandbox.Sandbox;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.BiConsumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "sandbox",
        description = "Run two real Kafka clusters and a witness on this machine, and break them.",
        footer = {
            "  twinlog sandbox up --dir /tmp/box --rtt-ms 60",
            "  twinlog sandbox kill --dir /tmp/box east",
            "  twinlog sandbox down --dir /tmp/box"
        },
        subcommands = SandboxUpCommand.class)
final class SandboxCommands {
    static final class Folder {
        @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The sandbox's folder.")
        Path dir;
    }

    static final class Target {
        @Mixin
        Folder folder;

        @Mixin
        Output output;

        @Parameters(index = "0", paramLabel = "TARGET", description = "east, west, witness, or one node as west/201.")
        String name;

        void apply(BiConsumer<Sandbox, String> action, String done) {
            action.accept(Sandbox.open(folder.dir), name);
            output.result(Map.of("target", name, "done", done), () -> name + ": " + done + ".");
        }
    }

    @Command(description = "Stop everything that the sandbox started. Its files and logs stay.")
    void down(@Mixin Folder folder, @Mixin Output output) {
        Sandbox.open(folder.dir).down();
        output.result(Map.of("done", "down"), () -> "The sandbox is down. Its logs are in " + folder.dir + ".");
    }

    @Command(description = "Start a rehearsal on the standby, and serve its clone.")
    void rehearse(@Mixin Folder folder, @Mixin Output output) {
        JsonNode served = Sandbox.open(folder.dir).rehearse();
        output.result(
                served,
                () -> "The clone serves at " + served.path("bootstrap_servers").asText() + ".");
    }

    @Command(description = "Crash the target.")
    void kill(@Mixin Target target) {
        target.apply(Sandbox::kill, "killed");
    }

    @Command(name = "power-loss", description = "Crash the target, and drop a tail of what each log had not synced.")
    void powerLoss(@Mixin Target target) {
        target.apply(Sandbox::powerLoss, "lost its power");
    }

    @Command(description = "Shut the target down in order.")
    void stop(@Mixin Target target) {
        target.apply(Sandbox::stop, "stopped");
    }

    @Command(description = "Start the target again, and wait until it serves.")
    void start(@Mixin Target target) {
        target.apply(Sandbox::start, "started");
    }

    @Command(description = "Freeze the target, which silences it for clients too.")
    void pause(@Mixin Target target) {
        target.apply(Sandbox::pause, "paused");
    }

    @Command(description = "Wake a paused target.")
    void resume(@Mixin Target target) {
        target.apply(Sandbox::resume, "resumed");
    }

    @Command(
            description = "Freeze the target for half of every 200 ms, as a busy host does. Returns when that is over.")
    void stutter(@Mixin Target target, @Option(names = "--for", required = true, paramLabel = "TIME") Duration length) {
        target.apply((sandbox, name) -> sandbox.stutter(name, length), "stuttered");
    }

    @Command(description = "Hold back what one busy connection carries from the target to another site or node.")
    void stall(
            @Mixin Target target,
            @Option(names = "--to", required = true, paramLabel = "TARGET") String to,
            @Option(names = "--for", required = true, paramLabel = "TIME") Duration length,
            @Option(names = "--which", paramLabel = "N", description = "Which one, from 0 for the oldest.") int which) {
        int busy = Sandbox.open(target.folder.dir).stall(target.name, to, length, which);
        if (busy == 0) {
            throw new Refusal(
                    "No connection carried anything from %s to %s in the last second; name their sites, or send records first."
                            .formatted(target.name, to));
        }
        target.output.result(
                Map.of("target", target.name, "done", "stalled", "connections", busy),
                () -> "%s: stalled one of %d connections to %s.".formatted(target.name, busy, to));
    }

    @Command(description = "Silently drop the target's traffic with the other sites. Local clients still reach it.")
    void isolate(@Mixin Target target) {
        target.apply(Sandbox::isolate, "isolated");
    }

    @Command(description = "Silently drop what the target site sends to another, one way only.")
    void cut(@Mixin Target target, @Option(names = "--to", required = true, paramLabel = "SITE") String to) {
        target.apply((sandbox, site) -> sandbox.cut(site, to), "cut off from sending to " + to);
    }

    @Command(description = "Limit the line between the target site and another, in bytes a second.")
    void slow(
            @Mixin Target target,
            @Option(names = "--to", required = true, paramLabel = "SITE") String to,
            @Option(names = "--rate", required = true, paramLabel = "BYTES", converter = Units.Bytes.class) long rate) {
        target.apply((sandbox, site) -> sandbox.slow(site, to, rate), "line to " + to + " slowed");
    }

    @Command(description = "Make the target cluster's remote store slow or failing. Without options it is well again.")
    void store(
            @Mixin Target target,
            @Option(names = "--delay-ms", paramLabel = "MS", description = "Added to each call.") int delayMs,
            @Option(names = "--fail-percent", paramLabel = "N", description = "Of the calls.") int failPercent) {
        var condition = new RemoteStore.Condition(delayMs, failPercent);
        target.apply(
                (sandbox, cluster) -> RemoteStore.of(sandbox.cluster(cluster)).set(condition),
                "its store takes %d ms, and fails %d%% of calls".formatted(delayMs, failPercent));
    }

    @Command(description = "End the target's isolation, cuts and limits.")
    void heal(@Mixin Target target) {
        target.apply(Sandbox::heal, "healed");
    }

    @Command(description = "Crash the target and empty its disks.")
    void wipe(@Mixin Target target) {
        target.apply(Sandbox::wipe, "killed and wiped");
    }

    @Command(description = "Crash the target cluster and install it again, empty and under a new cluster ID.")
    void rebuild(@Mixin Target target) {
        target.apply(Sandbox::rebuild, "killed and installed again");
    }

    @Command(description = "Keep an image of the target's disks as they are now.")
    void backup(@Mixin Target target) {
        target.apply(Sandbox::backup, "backed up");
    }

    @Command(description = "Crash the target and put back its last backup.")
    void restore(@Mixin Target target) {
        target.apply(Sandbox::restore, "killed and restored");
    }

    @Command(name = "add-broker", description = "Start one more broker in the target cluster.")
    void addBroker(@Mixin Target target) {
        Node broker = Sandbox.open(target.folder.dir).addBroker(target.name);
        target.output.result(broker, () -> broker.name() + " serves at " + broker.address(Node.DIRECT) + ".");
    }
}
