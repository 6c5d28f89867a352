package io.twinlog.core.point;

import io.twinlog.core.point.PointSimulationTest.Trouble;
import io.twinlog.core.point.SimLog.Kind;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Prints what a failover loses after one partition has been in trouble, under each way of handling stuck commits. */
final class StuckCommitComparison {
    private static final int SEEDS = 20;

    private StuckCommitComparison() {}

    public static void main(String[] arguments) {
        for (Trouble trouble : Trouble.values()) {
            for (double mingling : new double[] {0, 0.02}) {
                for (boolean completing : new boolean[] {false, true}) {
                    long[] sums = new long[3];
                    IntStream.range(0, SEEDS).forEach(seed -> run(seed, trouble, mingling, completing, sums));
                    System.out.printf(
                            Locale.ROOT,
                            "%s mingling=%.2f %s: lost %d of %d, torn %d%n",
                            trouble,
                            mingling,
                            completing ? "complete" : "defer",
                            sums[1],
                            sums[0],
                            sums[2]);
                }
            }
        }
    }

    private static void run(int seed, Trouble trouble, double mingling, boolean completing, long[] sums) {
        Simulation simulation = new Simulation(seed, Weakening.NONE);
        SimWriter writer = simulation.writer;
        writer.completing = completing;
        writer.mingling = mingling;
        simulation.clock.run(Duration.ofSeconds(2));
        SimLog troubled = writer.outputsOf(0).get(0);
        simulation.runUntilACommitIsDecidedFor(troubled);
        int before = writer.committed.size();
        trouble.begin.accept(troubled);
        simulation.clock.run(Duration.ofSeconds(20));
        Map<SimLog, Set<SimTransaction>> kept = new HashMap<>();
        writer.outputs.forEach(log -> kept.put(log, failOver(simulation, log)));
        Set<SimTransaction> survivors =
                kept.values().stream().flatMap(Set::stream).collect(Collectors.toSet());
        List<SimTransaction> since = writer.committed.subList(before, writer.committed.size());
        sums[0] += since.size();
        sums[1] += since.stream().filter(each -> !survivors.contains(each)).count();
        sums[2] += survivors.stream()
                .filter(each -> !each.commit
                        || each.partitions.stream()
                                .anyMatch(log ->
                                        !kept.getOrDefault(log, survivors).contains(each)))
                .count();
    }

    /** A listed producer's open transaction is committed, if it began below the mark. */
    private static Set<SimTransaction> failOver(Simulation simulation, SimLog log) {
        Mark mark = Objects.requireNonNull(simulation.standby.durable.mark(log.id));
        Set<SimTransaction> committed = log.committedBelow(mark.offset(), Long.MAX_VALUE);
        Map<Integer, SimTransaction> open = new HashMap<>();
        for (SimLog.Entry entry : log.copy.subList(0, (int) mark.offset())) {
            open.compute(
                    entry.transaction.producer,
                    (producer, earlier) -> entry.kind == Kind.DATA ? entry.transaction : null);
        }
        open.keySet().retainAll(simulation.writer.listed.get((int) mark.stableOffset()));
        committed.addAll(open.values());
        return committed;
    }
}
