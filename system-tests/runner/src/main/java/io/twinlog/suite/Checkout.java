package io.twinlog.suite;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where things are in a checkout, and which jobs it has. */
record Checkout(Path root) {
    static final String PACKAGE = "io.twinlog.";

    private static final Set<String> NOT_SOURCES = Set.of("target", ".git", ".tools", "node_modules");
    private static final Pattern TEST_CLASS = Pattern.compile("(.+)/src/test/java/io/twinlog/(.+(Test|IT))\\.java");
    private static final Pattern CALLS_MAIN = Pattern.compile("(?m)^\\s*main\\(");

    Path cases() {
        return root.resolve("system-tests/src/test/python/cases");
    }

    boolean hasPython() {
        return Files.isExecutable(root.resolve(".tools/python/bin/python"));
    }

    Path release() {
        return root.resolve("dist/target/twinlog");
    }

    Path storedCosts() {
        return root.resolve("system-tests/costs.csv");
    }

    Path measuredCosts() {
        return runs().resolve("costs.csv");
    }

    Path runs() {
        return root.resolve("system-tests/target/runs");
    }

    /** It stays only if the job fails. */
    Path folder(Job job) {
        return runs().resolve(job.name().replace('/', '.'));
    }

    /** The file of a class or a case. */
    Path file(Job job) {
        return job.kind() == Kind.CASE
                ? job.source()
                : job.source().resolve("src/test/java/" + (PACKAGE + job.name()).replace('.', '/') + ".java");
    }

    List<Job> jobs() throws IOException {
        Map<String, Cost> costs = Costs.read(storedCosts());
        List<Job> jobs = new ArrayList<>(List.of(job("lint", Kind.LINT, root, costs)));
        for (Path file : sources()) {
            Matcher test = TEST_CLASS.matcher(root.relativize(file).toString());
            if (test.matches()) {
                Kind kind = test.group(3).equals("IT") ? Kind.CLASS : Kind.UNIT;
                jobs.add(job(test.group(2).replace('/', '.'), kind, root.resolve(test.group(1)), costs));
            } else if (isCase(file)) {
                jobs.add(job(cases().relativize(file).toString(), Kind.CASE, file, costs));
            }
        }
        return jobs;
    }

    List<Path> sources() throws IOException {
        List<Path> files = new ArrayList<>();
        Files.walkFileTree(root, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path dir, BasicFileAttributes attributes) {
                return !dir.equals(root) && isBuilt(dir) ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                if (!isBuilt(file)) {
                    files.add(file);
                }
                return FileVisitResult.CONTINUE;
            }
        });
        files.sort(null);
        return files;
    }

    private static boolean isBuilt(Path path) {
        return NOT_SOURCES.contains(String.valueOf(path.getFileName()));
    }

    private boolean isCase(Path file) throws IOException {
        return file.startsWith(cases())
                && file.toString().endsWith(".py")
                && CALLS_MAIN.matcher(Files.readString(file)).find();
    }

    private static Job job(String name, Kind kind, Path source, Map<String, Cost> costs) {
        return new Job(name, kind, source, costs.getOrDefault(name, kind.guess));
    }
}
