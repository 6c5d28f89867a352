package io.twinlog.lab.drill.record;

import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.plan.Step;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the operator did during a drill, and what the product reported back.
 *
 * @param startUs when the load was running at its rate
 * @param endUs when the last step was over; what was acknowledged by then must be read by the end
 * @param problems steps that did not get done
 * @param periods by when they began, further periods to time apart. Unlike a fault, one excuses nothing
 * @param besides the flips of the other link on the listener
 */
public record Timeline(
        long startUs,
        long endUs,
        List<Flip> flips,
        List<Rejoin> rejoins,
        List<Fault> faults,
        List<String> problems,
        Map<Long, String> periods,
        List<Flip> besides) {
    public Timeline {
        // An earlier release's timeline lacks them.
        periods = Objects.requireNonNullElse(periods, Map.of());
        besides = Objects.requireNonNullElse(besides, List.of());
    }

    public Timeline(
            long startUs,
            long endUs,
            List<Flip> flips,
            List<Rejoin> rejoins,
            List<Fault> faults,
            List<String> problems) {
        this(startUs, endUs, flips, rejoins, faults, problems, Map.of(), List.of());
    }

    /**
     * One change of writer.
     *
     * @param startUs when the command was first given
     * @param orderedUs when it had started and connected, and gave its order
     * @param cuts the reported cut offset of each partition
     * @param aborted by partition, the first offset of each transaction reported as aborted at the cut
     * @param dropped what the new writer had received past the cut, and says that it quarantined
     * @param lossless whether this failover is held to P7
     * @param lossAccepted whether it was refused at first, and then ordered with {@code --accept-loss}
     */
    public record Flip(
            Step step,
            Site to,
            long startUs,
            long orderedUs,
            long endUs,
            Map<Integer, Long> cuts,
            Map<Integer, Set<Long>> aborted,
            Map<Integer, Suffix> dropped,
            boolean lossless,
            boolean lossAccepted) {
        public Flip {
            // An earlier release's timeline lacks it.
            orderedUs = Math.max(startUs, orderedUs);
        }

        public Flip(
                Step step,
                Site to,
                long startUs,
                long endUs,
                Map<Integer, Long> cuts,
                Map<Integer, Set<Long>> aborted,
                Map<Integer, Suffix> dropped) {
            this(step, to, startUs, startUs, endUs, cuts, aborted, dropped, false, false);
        }

        public Site from() {
            return to.other();
        }

        public boolean failover() {
            return step != Step.SWITCHOVER;
        }

        public boolean lossy() {
            return failover() && !lossless;
        }

        public String describe() {
            return "the " + step + " to " + to + " at " + Clock.format(startUs);
        }
    }

    /**
     * An old writer's return, with the suffix that was reported for each partition that had one.
     *
     * @param undone by partition, the first offset of each transaction reported as committed here but aborted at the cut
     */
    public record Rejoin(
            Site site, long startUs, long endUs, Map<Integer, Suffix> suffixes, Map<Integer, Set<Long>> undone) {}

    /** The offsets from {@code start} up to, but without, {@code end}. */
    public record Suffix(long start, long end) {
        public boolean contains(long offset) {
            return offset >= start && offset < end;
        }
    }

    /**
     * A fault, from when it was caused until it was repaired.
     *
     * @param electedUs when the writer elected uncleanly, or zero
     * @param tears by partition, what that election discarded; null if the brokers' disks were out of reach
     * @param lostFrom by partition, the first offset that a region's loss of power took from some replica's disk; at the
     *     region's return, where the replica that Kafka elected ends
     */
    public record Fault(
            String what,
            long startUs,
            long endUs,
            long electedUs,
            @Nullable Map<Integer, Tear> tears,
            @Nullable Map<Integer, Long> lostFrom) {
        public Fault(String what, long startUs, long endUs, long electedUs, @Nullable Map<Integer, Tear> tears) {
            this(what, startUs, endUs, electedUs, tears, null);
        }

        public Fault(String what, long startUs, long endUs, long electedUs) {
            this(what, startUs, endUs, electedUs, null);
        }

        public boolean unclean() {
            return electedUs != 0;
        }
    }

    /**
     * Where the logs of a partition's replicas differed when the one that was behind was elected.
     *
     * @param start the first offset that they did not share
     * @param end the end of the longest
     * @param transactions those with a record or their marker in between
     */
    public record Tear(long start, long end, Set<Long> transactions) {
        public boolean contains(long offset) {
            return offset >= start && offset < end;
        }
    }

    public Timeline beside(Timeline other) {
        return new Timeline(startUs, endUs, flips, rejoins, faults, problems, periods, other.flips());
    }

    /** Whether every region that was lost has rejoined. */
    public boolean bothRunning() {
        return flips.stream().filter(Flip::failover).count() == rejoins.size();
    }

    public Site lastWriter() {
        return flips.isEmpty() ? Site.EAST : flips.get(flips.size() - 1).to();
    }
}
