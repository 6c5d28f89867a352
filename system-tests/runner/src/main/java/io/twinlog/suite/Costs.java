package io.twinlog.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A file of costs by job. */
final class Costs {
    private static final String HEADING = "name,seconds,cpu_seconds,memory_mib";

    private Costs() {}

    static Map<String, Cost> read(Path file) throws IOException {
        Map<String, Cost> costs = new TreeMap<>();
        for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
            if (!line.equals(HEADING)) {
                String[] cells = line.split(",", -1);
                costs.put(
                        cells[0],
                        new Cost(Long.parseLong(cells[1]), Long.parseLong(cells[2]), Long.parseLong(cells[3])));
            }
        }
        return costs;
    }

    static void write(Path file, Map<String, Cost> costs) throws IOException {
        List<String> lines = new ArrayList<>(List.of(HEADING));
        costs.forEach((name, cost) ->
                lines.add(name + "," + cost.seconds() + "," + cost.cpuSeconds() + "," + cost.memoryMib()));
        Files.write(file, lines);
    }
}
