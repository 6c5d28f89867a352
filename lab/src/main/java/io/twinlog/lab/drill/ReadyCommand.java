package io.twinlog.lab.drill;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.lab.sandbox.CommandRun;
import io.twinlog.lab.sandbox.Installation;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Runs a flip's command with {@code --await-yes}, so that its own start is no part of the flip's time. */
final class ReadyCommand {
    private ReadyCommand() {}

    /** @param ordering is called just before the order, and not at all if the command ends before it is ready */
    static CommandRun run(List<String> arguments, Runnable ordering)
            throws IOException, InterruptedException, ExecutionException {
        List<String> command = new ArrayList<>(arguments);
        command.add(0, Installation.find().home().resolve("bin/twinlog").toString());
        command.add("--await-yes");
        Process process = new ProcessBuilder(command).start();
        try {
            Future<String> stdout =
                    aside(() -> new String(process.getInputStream().readAllBytes(), UTF_8));
            Future<String> stderr = aside(() -> answer(process, ordering));
            return new CommandRun(process.waitFor(), stdout.get(), stderr.get());
        } finally {
            process.destroyForcibly();
        }
    }

    private static String answer(Process process, Runnable ordering) throws IOException {
        StringBuilder said = new StringBuilder();
        try (BufferedReader lines = process.errorReader(UTF_8);
                OutputStream input = process.getOutputStream()) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                said.append(line).append('\n');
                if (line.contains("Ready")) {
                    ordering.run();
                    input.write("yes\n".getBytes(UTF_8));
                    input.flush();
                }
            }
        }
        return said.toString();
    }

    private static Future<String> aside(Callable<String> reading) {
        FutureTask<String> task = new FutureTask<>(reading);
        new Thread(task, "command-output").start();
        return task;
    }
}
