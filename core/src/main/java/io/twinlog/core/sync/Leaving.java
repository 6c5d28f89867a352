package io.twinlog.core.sync;

import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.point.Marks;
import java.time.Duration;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Brings topics that are about to be deleted to a recovery point. Their transactions end, they close, and the standby's
 * point passes their ends. Its copy is then whole, and no later failover can lose a commit that wrote them.
 */
public final class Leaving {
    private static final Duration DRAIN = Duration.ofSeconds(5);
    /** A standby that comes no nearer for this long is not waited for. */
    private static final Duration STANDSTILL = Duration.ofSeconds(5);

    private Leaving() {}

    public enum Stage {
        /** Only the transactions that have one of the topics may go on with them. */
        DRAINING,
        /** No client writes them. */
        CLOSED,
        OPEN
    }

    /**
     * @param busy whether a transaction is open in one of these partitions
     * @param busyTopics where; release 0.5.0 does not say
     */
    public record Ends(Marks marks, boolean busy, Set<UUID> busyTopics) {
        public Ends {
            busyTopics = Objects.requireNonNullElse(busyTopics, Set.of());
        }

        /** The sum of a topic's ends; null unless all are known, and no transaction is open in it. */
        public @Nullable Long offsetsOf(TopicSpec topic) {
            long sum = 0;
            for (int index = 0; index < topic.partitions(); index++) {
                Mark end = marks.byPartition().get(new PartitionId(topic.id(), index));
                if (end == null) {
                    return null;
                }
                sum += end.offset();
            }
            return busyTopics.contains(topic.id()) ? null : sum;
        }
    }

    /** Its methods block. */
    public interface Pair {
        /** Has each of the writer's brokers keep that stage for a few seconds more, and then read its ends. */
        Ends hold(Stage stage);

        /** How many offsets below the ends a failover would lose; empty if the standby cannot come nearer now. */
        OptionalLong lacking(Marks ends);

        long nanos();

        void pause();
    }

    /**
     * @param whole whether every partition ends there, with no transaction open
     * @param covered whether the standby's recovery point has all of it, too
     */
    public record Outcome(Ends ends, boolean whole, boolean covered) {}

    /** Leaves the topics closed. */
    public static Outcome run(Pair pair, Set<PartitionId> partitions, Duration patience) {
        long began = pair.nanos();
        long drained = began + Math.min(DRAIN.toNanos(), patience.toNanos());
        while (!(isWhole(pair.hold(Stage.DRAINING), partitions) && isWhole(pair.hold(Stage.CLOSED), partitions))
                && drained - pair.nanos() > 0) {
            pair.pause();
        }
        long least = Long.MAX_VALUE;
        long movedNanos = pair.nanos();
        while (true) {
            Ends ends = pair.hold(Stage.CLOSED);
            boolean whole = isWhole(ends, partitions);
            OptionalLong lacking = whole ? pair.lacking(ends.marks()) : OptionalLong.empty();
            if (lacking.orElse(least) < least) {
                least = lacking.getAsLong();
                movedNanos = pair.nanos();
            }
            boolean covered = lacking.equals(OptionalLong.of(0));
            if (covered
                    || lacking.isEmpty()
                    || pair.nanos() - movedNanos > STANDSTILL.toNanos()
                    || pair.nanos() - began > patience.toNanos()) {
                return new Outcome(ends, whole, covered);
            }
            pair.pause();
        }
    }

    private static boolean isWhole(Ends ends, Set<PartitionId> partitions) {
        return !ends.busy() && ends.marks().byPartition().keySet().containsAll(partitions);
    }
}
