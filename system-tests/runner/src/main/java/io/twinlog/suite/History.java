package io.twinlog.suite;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** What git knows of a checkout. Files are named from its root. */
record History(Path root) {
    /** Since this checkout parted from the commit, whether they are committed or not. */
    Set<String> changedSince(String commit) throws IOException, InterruptedException {
        Set<String> files = new TreeSet<>();
        git("diff", "--name-only", "--no-renames", "--merge-base", commit, "--")
                .lines()
                .forEach(files::add);
        git("ls-files", "--others", "--exclude-standard").lines().forEach(files::add);
        return files;
    }

    /** The files of each commit. */
    List<List<String>> commits() throws IOException, InterruptedException {
        return Arrays.stream(git("log", "--no-merges", "--no-renames", "--name-only", "--format=%x00")
                        .split("\0", -1))
                .map(files -> files.strip().lines().toList())
                .toList();
    }

    private String git(String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("git", "-C", root.toString()));
        command.addAll(List.of(arguments));
        Process git =
                new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
        String output = new String(git.getInputStream().readAllBytes(), UTF_8);
        if (git.waitFor() != 0) {
            throw new IOException("git " + arguments[0] + " failed");
        }
        return output;
    }
}
