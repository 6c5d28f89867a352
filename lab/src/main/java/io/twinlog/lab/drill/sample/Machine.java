package io.twinlog.lab.drill.sample;

import io.twinlog.core.store.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What one {@link Sampler} wrote of one machine. Its folder is {@code GROUP/NAME}. */
public record Machine(String name, List<Sample> machine, List<Sample> threads, List<Sample> requests) {

    /** All under a folder, which need not exist. */
    public static List<Machine> readAll(Path root) throws IOException {
        if (!Files.isDirectory(root)) {
            return List.of();
        }
        List<Machine> machines = new ArrayList<>();
        try (Stream<Path> files = Files.walk(root)) {
            for (Path file :
                    files.filter(one -> one.endsWith(Sampler.MACHINE)).sorted().toList()) {
                machines.add(new Machine(
                        nameOf(file),
                        read(file),
                        read(file.resolveSibling(Sampler.THREADS)),
                        read(file.resolveSibling(Sampler.REQUESTS))));
            }
        }
        return machines;
    }

    /** The machine that a file of samples or a node's log is from, by its last two folders. */
    public static String nameOf(Path file) {
        Path whole = file.toAbsolutePath();
        int depth = whole.getNameCount();
        return depth < 3
                ? whole.toString()
                : whole.subpath(depth - 3, depth - 1).toString();
    }

    /** A file may have been copied in the middle of its last line. */
    private static List<Sample> read(Path file) throws IOException {
        return Files.exists(file)
                ? Files.readAllLines(file).stream()
                        .filter(line -> line.endsWith("}}"))
                        .map(line -> Json.read(line, Sample.class))
                        .toList()
                : List.of();
    }

    public static String groupOf(String name) {
        return name.split("/", 2)[0];
    }

    /** Each counter's growth a second, over the part of this time that has samples. Empty if none has. */
    public static Map<String, Double> rates(List<Sample> samples, long fromUs, long untilUs) {
        Map<String, Double> rates = new HashMap<>();
        long coveredUs = 0;
        for (Sample sample : samples) {
            long sharedUs = Math.min(untilUs, sample.untilUs()) - Math.max(fromUs, sample.fromUs());
            if (sharedUs > 0) {
                double share = (double) sharedUs / (sample.untilUs() - sample.fromUs());
                sample.grown().forEach((counter, grown) -> rates.merge(counter, grown * share, Double::sum));
                coveredUs += sharedUs;
            }
        }
        double seconds = coveredUs / 1e6;
        rates.replaceAll((counter, grown) -> grown / seconds);
        return rates;
    }
}
