package io.twinlog.core.beat;

import io.twinlog.core.Call;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Positions;
import io.twinlog.core.receipts.CatchUp;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How far a standby is behind, by the stream of positions.
 *
 * @param lagMs the age of the oldest record that may not be replicated; null if that is not known
 * @param written where the writer's logs end
 * @param copied how far the same are replicated here
 */
public record Backlog(@Nullable Long lagMs, Positions written, Positions copied) {
    public static final Backlog UNKNOWN = new Backlog(null, Positions.NONE, Positions.NONE);

    /** To the standby's driver, which asks nobody. From release 0.5.0. */
    public record AskBacklog(String link) implements Call<Backlog> {}

    public boolean isWithin(long ms) {
        return lagMs != null && lagMs <= ms;
    }

    /**
     * In records, for the topic that needs longest among those that moved. Only partitions that are still behind the earlier
     * ends count, since the others stop with their writes, and another topic's records may have any size.
     */
    public CatchUp since(Backlog earlier, Duration passed) {
        List<PartitionId> both = written.byPartition().keySet().stream()
                .filter(partition -> earlier.written.get(partition) != null)
                .toList();
        return both.stream()
                .filter(partition -> end(copied, partition) < end(earlier.written, partition))
                .collect(Collectors.groupingBy(PartitionId::topic))
                .values()
                .stream()
                .map(ofTopic -> sum(ofTopic, earlier, passed))
                .filter(pace -> pace.copiedPerS() > 0)
                .max(Comparator.comparingDouble(pace -> pace.backlog() / pace.copiedPerS()))
                .orElseGet(() -> sum(both, earlier, passed));
    }

    private CatchUp sum(List<PartitionId> partitions, Backlog earlier, Duration passed) {
        long lacked = 0;
        long wrote = 0;
        long gained = 0;
        for (PartitionId partition : partitions) {
            lacked += end(written, partition) - end(copied, partition);
            wrote += end(written, partition) - end(earlier.written, partition);
            gained += end(copied, partition) - end(earlier.copied, partition);
        }
        double seconds = passed.toNanos() / 1e9;
        return CatchUp.of(lacked, wrote / seconds, gained / seconds);
    }

    /** Whether some copy that lacked records then has not moved. Slower producers would not help it. */
    public boolean isStuckSince(Backlog earlier) {
        return earlier.copied.byPartition().entrySet().stream()
                .anyMatch(then -> then.getValue().offset() < end(earlier.written, then.getKey())
                        && then.getValue().equals(copied.get(then.getKey())));
    }

    private static long end(Positions ends, PartitionId partition) {
        return Objects.requireNonNull(ends.get(partition)).offset();
    }
}
