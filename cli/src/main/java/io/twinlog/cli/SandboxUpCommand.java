package io.twinlog.cli;

import io.twinlog.core.link.LinkMode;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Each flag sets the option of the same name, so the defaults are {@link SandboxOptions}'s own. */
@Command(
        name = "up",
        description = "Start clusters east and west and a witness, link all topics as 'main' with east writing, "
                + "and return when west is promotable. Writes DIR/sandbox.json.",
        footer = "  twinlog sandbox up --dir /tmp/box --brokers 5 --rtt-ms 60")
final class SandboxUpCommand extends BaseCommand {
    private final SandboxOptions options = new SandboxOptions().detached();

    @Mixin
    SandboxCommands.Folder folder;

    @Option(names = "--brokers", paramLabel = "N", description = "Brokers in each cluster (3).")
    void brokers(int count) {
        options.brokers(count);
    }

    @Option(names = "--controllers", paramLabel = "N", description = "Controllers in each cluster (1).")
    void controllers(int count) {
        options.controllers(count);
    }

    @Option(names = "--base-port", paramLabel = "PORT", description = "The first port to use (any free range).")
    void basePort(int port) {
        options.basePort(port);
    }

    @Option(names = "--rtt-ms", paramLabel = "MS", description = "The round trip between any two sites (0).")
    void rttMs(int milliseconds) {
        options.rttMs(milliseconds);
    }

    @Option(names = "--log-dirs", paramLabel = "N", description = "Data directories of each broker (1).")
    void logDirs(int count) {
        options.logDirs(count);
    }

    @Option(
            names = "--heap",
            paramLabel = "SIZE",
            converter = Units.Heap.class,
            description = "The largest heap of each node (768m).")
    void heap(String size) {
        options.heap(size);
    }

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A Kafka setting for every node. Repeatable.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(names = "--mode", paramLabel = "sync|async", description = "The link's mode (sync).")
    @Nullable
    LinkMode mode;

    @Option(names = "--no-link", description = "Create no link.")
    boolean noLink;

    @Option(names = "--no-agent", description = "Run stock Kafka, with no agent, witness or link.")
    boolean noAgent;

    @Option(names = "--same-node-ids", description = "Number west's nodes like east's.")
    boolean sameNodeIds;

    @Option(names = "--combined", description = "Run the controllers inside the first brokers.")
    boolean combined;

    @Option(names = "--secured", description = "Use TLS, logins and ACLs. Client settings are in DIR/security.")
    boolean secured;

    @Option(
            names = "--tiered",
            arity = "0..1",
            split = ",",
            fallbackValue = "east,west",
            paramLabel = "CLUSTER",
            description = "Give both clusters, or one, tiered storage in DIR/CLUSTER/store.")
    List<String> tiered = new ArrayList<>();

    @Option(
            names = "--light",
            negatable = true,
            defaultValue = "true",
            fallbackValue = "true",
            description = "Start on half the CPU, at some cost in throughput (on). Turn it off to measure.")
    boolean light;

    @Override
    protected void run() {
        settings.forEach(options::setting);
        tiered.forEach(options::tiered);
        options.fullSpeed(!light).mode(mode);
        when(noLink, SandboxOptions::withoutLink);
        when(noAgent, SandboxOptions::withoutAgent);
        when(sameNodeIds, SandboxOptions::sameNodeIds);
        when(secured, SandboxOptions::secured);
        when(combined, SandboxOptions::combined);
        output.progress("Starting a sandbox in " + folder.dir + "...");
        Sandbox sandbox = Sandbox.up(folder.dir, options);
        output.result(sandbox.json(), () ->
                """
                The sandbox is up.
                  east:          %s
                  west:          %s
                  applications:  %s
                Stop it with: twinlog sandbox down --dir %s
                """.formatted(sandbox.east().direct(), sandbox.west().direct(), sandbox.clients(), folder.dir));
    }

    private void when(boolean given, Consumer<SandboxOptions> option) {
        if (given) {
            option.accept(options);
        }
    }
}
