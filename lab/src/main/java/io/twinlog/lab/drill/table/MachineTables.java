package io.twinlog.lab.drill.table;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import io.twinlog.lab.drill.sample.Linux;
import io.twinlog.lab.drill.sample.Machine;
import io.twinlog.lab.drill.sample.Requests;
import io.twinlog.lab.drill.sample.Sample;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** What each group of machines did between two times. */
record MachineTables(List<Machine> machines, long fromUs, long untilUs) {
    private static final int KINDS_OF_THREAD = 5;

    private record Use(String machine, Map<String, Double> rates) {
        double of(String counter) {
            return rates.getOrDefault(counter, 0.0);
        }

        double cores() {
            return of(Linux.PROGRAM) / Linux.TICKS_A_SECOND;
        }

        double percent(String counter) {
            return 100 * of(counter) / Math.max(1, of(Linux.BUSY) + of(Linux.DISK) + of(Linux.STOLEN) + of(Linux.IDLE));
        }
    }

    Table time() {
        Table table = new Table(
                "The median machine",
                "Its program, cores",
                "That, %",
                "Kernel and others, %",
                "Disk, %",
                "Taken by its host, %",
                "Idle, %",
                "In / out / to disk, MB/s",
                "Resent, %",
                "Most taken by its host");
        groups(Machine::machine).forEach((group, uses) -> {
            Use worst = uses.stream()
                    .max(Comparator.comparingDouble(use -> use.percent(Linux.STOLEN)))
                    .orElseThrow();
            table.add(
                    group + " (" + uses.size() + ")",
                    median(uses, Use::cores),
                    Math.round(median(uses, use -> use.percent(Linux.PROGRAM))),
                    Math.round(median(uses, use -> Math.max(0, use.percent(Linux.BUSY) - use.percent(Linux.PROGRAM)))),
                    Math.round(median(uses, use -> use.percent(Linux.DISK))),
                    Math.round(median(uses, use -> use.percent(Linux.STOLEN))),
                    Math.round(median(uses, use -> use.percent(Linux.IDLE))),
                    Stream.of(Linux.IN_KB, Linux.OUT_KB, Linux.WRITTEN_KB)
                            .map(counter -> String.valueOf(Math.round(median(uses, use -> use.of(counter) / 1e3))))
                            .collect(joining(" / ")),
                    median(uses, use -> 100 * use.of(Linux.RESENT) / Math.max(1, use.of(Linux.SEGMENTS))),
                    "%.0f%%, %s".formatted(worst.percent(Linux.STOLEN), worst.machine()));
        });
        return table;
    }

    Table threads() {
        Table table = new Table("The mean machine", "Its busiest kinds of thread, in cores");
        groups(Machine::threads)
                .forEach((group, uses) -> table.add(
                        group,
                        mean(uses).rates().entrySet().stream()
                                .sorted(Map.Entry.<String, Double>comparingByValue()
                                        .reversed())
                                .limit(KINDS_OF_THREAD)
                                .map(kind -> "`%s` %s"
                                        .formatted(
                                                kind.getKey().substring(Linux.THREAD.length()),
                                                Table.figure(kind.getValue() / Linux.TICKS_A_SECOND)))
                                .collect(joining(", "))));
        return table;
    }

    Table requests() {
        Table table = new Table(
                "The mean request, ms",
                "A second, on a broker",
                "In the queue",
                "In its handler",
                "Waiting for others",
                "Its answer's queue",
                "Sending");
        groups(Machine::requests).forEach((group, uses) -> {
            Use mean = mean(uses);
            for (String kind : Requests.KINDS) {
                double count = mean.of(Requests.count(kind));
                if (count >= 1) {
                    List<Object> cells = new ArrayList<>(List.of(group + ": " + kind, Math.round(count)));
                    Requests.STAGES.forEach(stage -> cells.add(mean.of(Requests.ms(kind, stage)) / count));
                    table.add(cells.toArray());
                }
            }
        });
        return table;
    }

    /** Tells a slower machine from one with more work, and both from one that waited. */
    String beside(String machine) {
        return groups(Machine::machine).values().stream()
                .flatMap(uses -> uses.stream()
                        .filter(use -> use.machine().equals(machine))
                        .map(use ->
                                "%s: its host took %.0f%%, its disk %.0f%%, and it used %s cores; its group's median %.0f%%, %.0f%% and %s"
                                        .formatted(
                                                machine,
                                                use.percent(Linux.STOLEN),
                                                use.percent(Linux.DISK),
                                                Table.figure(use.cores()),
                                                median(uses, other -> other.percent(Linux.STOLEN)),
                                                median(uses, other -> other.percent(Linux.DISK)),
                                                Table.figure(median(uses, Use::cores)))))
                .findAny()
                .orElse(machine);
    }

    private Map<String, List<Use>> groups(Function<Machine, List<Sample>> series) {
        return machines.stream()
                .map(machine -> new Use(machine.name(), Machine.rates(series.apply(machine), fromUs, untilUs)))
                .filter(use -> !use.rates().isEmpty())
                .collect(groupingBy(use -> Machine.groupOf(use.machine()), TreeMap::new, toList()));
    }

    private static Use mean(List<Use> uses) {
        Map<String, Double> rates = new HashMap<>();
        uses.forEach(use -> use.rates().forEach((name, rate) -> rates.merge(name, rate / uses.size(), Double::sum)));
        return new Use("", rates);
    }

    private static double median(List<Use> uses, ToDoubleFunction<Use> figure) {
        return Table.quantile(uses.stream().map(figure::applyAsDouble).sorted().toList(), 0.5);
    }
}
