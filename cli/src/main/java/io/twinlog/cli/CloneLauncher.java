package io.twinlog.cli;

import io.twinlog.client.CloneFolder;
import io.twinlog.core.Refusal;
import io.twinlog.core.report.RehearsalReport;
import io.twinlog.lab.sandbox.Await;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts the nodes of a clone whose folders are on this machine. They outlive the command. */
record CloneLauncher(RehearsalReport.Start rehearsal, String heap, Consumer<String> progress) {
    private static final Duration LIMIT = Duration.ofMinutes(5);
    private static final Path SETSID = Path.of("/usr/bin/setsid");

    /** Returns their brokers' IDs once they serve. */
    List<Integer> serve() {
        List<RehearsalReport.Node> here =
                rehearsal.nodes().stream().filter(this::isHere).toList();
        if (here.isEmpty()) {
            throw new Refusal("This user sees no part of the clone on this machine; run the command as Kafka's user on "
                    + Text.some(
                            rehearsal.nodes().stream()
                                    .map(RehearsalReport.Node::host)
                                    .distinct()
                                    .toList(),
                            3) + ".");
        }
        if (!here.contains(rehearsal.nodes().get(0))) {
            progress.accept("This node serves once the one on "
                    + rehearsal.nodes().get(0).host() + " does, which has the controller.");
        }
        Map<CloneFolder, Process> started = new LinkedHashMap<>();
        here.stream()
                .map(CloneLauncher::folder)
                .filter(folder -> !folder.isRunning())
                .forEach(folder -> started.put(folder, launch(folder)));
        here.stream()
                .map(CloneLauncher::folder)
                .forEach(folder -> Await.until(
                        LIMIT,
                        () -> serves(folder, started.get(folder)),
                        () -> "A node of the clone does not serve yet, and goes on trying; see " + folder.output()
                                + "."));
        return here.stream().map(RehearsalReport.Node::broker).toList();
    }

    /** Every machine may have the same path. */
    private boolean isHere(RehearsalReport.Node node) {
        return folder(node)
                .read(CloneFolder.Terms.class)
                .filter(terms -> terms.id().equals(rehearsal.id()) && terms.broker() == node.broker())
                .isPresent();
    }

    private static CloneFolder folder(RehearsalReport.Node node) {
        return new CloneFolder(Path.of(node.folder()));
    }

    private Process launch(CloneFolder folder) {
        try {
            // The broker must be able to delete the node's files, and its command must not run with more rights than it
            // has.
            String owner = Files.getOwner(folder.path()).getName();
            Path mine = Files.createTempFile(folder.path(), "user", ".tmp");
            String user = Files.getOwner(mine).getName();
            Files.delete(mine);
            if (!user.equals(owner)) {
                throw new Refusal("The clone belongs to the user " + owner + "; run the command as that user.");
            }
            CloneFolder.Launch launch = folder.read(CloneFolder.Launch.class).orElseThrow();
            // In a session of its own, it is spared the signals of the operator's terminal.
            List<String> command = new ArrayList<>(Files.isExecutable(SETSID) ? List.of(SETSID.toString()) : List.of());
            command.addAll(List.of(launch.java(), "-Xmx" + heap));
            command.addAll(launch.arguments());
            return new ProcessBuilder(command)
                    .directory(new File(launch.directory()))
                    .redirectErrorStream(true)
                    .redirectOutput(
                            ProcessBuilder.Redirect.appendTo(folder.output().toFile()))
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean serves(CloneFolder folder, @Nullable Process started) {
        if (started == null ? !folder.isRunning() : !started.isAlive()) {
            throw new Refusal("A node of the clone stopped while starting; see " + folder.output()
                    + ", and 'twinlog rehearsal report'.");
        }
        try {
            return Files.exists(folder.served())
                    && (started == null || Files.readString(folder.served()).equals(String.valueOf(started.pid())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
