package io.twinlog.lab.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;

/**
 * What was measured of one contender, with one entry for each round.
 *
 * @param degradings why a synchronous link stopped waiting for its standby while it was measured, each time that it did
 */
public record Figures(
        List<Steady> steady,
        List<Commits> commits,
        List<BackToBack> backToBack,
        List<Lag> lag,
        List<Lag> lagBesideFirstCopy,
        List<Double> firstCopySeconds,
        List<CatchUp> catchUp,
        List<Resumption> groups,
        List<String> degradings) {
    /** Produce latency runs from when a record was due until it was acknowledged. */
    public record Steady(Cpu cores, double produceP50Ms, double produceP99Ms) {}

    /**
     * The call that commits, once the transaction's records are acknowledged.
     *
     * @param transactionP99Ms from when a transaction was due until it was committed
     */
    public record Commits(double p50Ms, double p99Ms, double transactionP99Ms) {}

    /** Whole transactions, of producers that begin the next as soon as one has committed. */
    public record BackToBack(double p50Ms, double p99Ms, long transactions) {}

    /**
     * From the writer's acknowledgement until a consumer on the standby has the record.
     *
     * @param produceP99Ms shows whether the writer took the rate meanwhile
     */
    public record Lag(double p50Ms, double p99Ms, double worstPartitionP99Ms, double produceP99Ms) {}

    /** @param firstRecordMs the part of the time that went by before any record was seen to have arrived */
    public record CatchUp(double mbS, Cpu secondsPerGb, double firstRecordMs) {}

    /** Where a group goes on after a failover, against its last commit on the writer. */
    public record Resumption(int secondsBehind, long reread, long skipped) {}

    Figures() {
        this(
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>());
    }

    static <T> double median(List<T> rounds, ToDoubleFunction<T> figure) {
        double[] sorted = rounds.stream().mapToDouble(figure).sorted().toArray();
        return sorted.length == 0 ? Double.NaN : (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
    }

    static double percentileMs(LongStream nanos, double percent) {
        long[] sorted = nanos.sorted().toArray();
        return sorted[(int) Math.ceil(sorted.length * percent / 100) - 1] / 1e6;
    }
}
