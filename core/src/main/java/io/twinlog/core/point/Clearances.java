package io.twinlog.core.point;

import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.PointCalls.Led;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * In which of the writer's epochs the standby may match markers to commits by itself. An election can lose either, so
 * an epoch is cleared only by a round that saw it, once every commit from before that round is in the point.
 */
final class Clearances {
    private static final int MAX_ROUNDS = 8;

    /** @param from markers before this mark may be of commits that no log tells of */
    private record Clearance(Mark from, int leaderEpoch) {}

    private final Map<PartitionId, Clearance> cleared = new HashMap<>();
    private final Deque<Map<PartitionId, Clearance>> rounds = new ArrayDeque<>();

    void add(PointDelta delta) {
        Marks epochs = delta.epochs();
        if (epochs == null || delta.bundles().stream().anyMatch(Bundle::stuck)) {
            return;
        }
        Map<PartitionId, Mark> marks = new HashMap<>(delta.optional().byPartition());
        marks.putAll(delta.required().byPartition());
        Map<PartitionId, Clearance> round = new HashMap<>();
        marks.forEach((partition, mark) -> round.put(
                partition,
                new Clearance(
                        mark, epochs.byPartition().getOrDefault(partition, mark).leaderEpoch())));
        if (rounds.size() >= MAX_ROUNDS) {
            rounds.removeLast();
        }
        rounds.add(round);
    }

    /** Takes in the rounds whose commits the point now keeps. */
    void update(StoredPoint point) {
        while (!rounds.isEmpty() && isKept(rounds.getFirst(), point)) {
            Map<PartitionId, Clearance> round = rounds.removeFirst();
            // A transaction log's election can leave markers without a commit in any partition.
            if (round.entrySet().stream().anyMatch(each -> isNewCoordinator(each.getKey(), each.getValue()))) {
                cleared.clear();
            }
            round.forEach((partition, next) -> cleared.merge(
                    partition, next, (earlier, later) -> new Clearance(earlier.from(), later.leaderEpoch())));
        }
    }

    /** What a leader may read from a mark; null if nothing. */
    @Nullable
    Led toRead(PartitionId partition, @Nullable Mark mark) {
        Clearance clearance = cleared.get(partition);
        return clearance == null || mark == null || !mark.reaches(clearance.from())
                ? null
                : new Led(partition, clearance.leaderEpoch(), mark);
    }

    boolean has(PartitionId partition) {
        return cleared.containsKey(partition);
    }

    boolean isEmpty() {
        return cleared.isEmpty();
    }

    /** Forgets the partitions that have left the link, whose marks may be far behind when they come back. */
    void retain(Layout layout) {
        cleared.keySet().removeIf(partition -> layout.leader(partition) == null);
    }

    private boolean isNewCoordinator(PartitionId partition, Clearance next) {
        return Layout.isLog(partition, Shadow.TRANSACTIONS)
                && cleared.containsKey(partition)
                && Objects.requireNonNull(cleared.get(partition)).leaderEpoch() != next.leaderEpoch();
    }

    private static boolean isKept(Map<PartitionId, Clearance> round, StoredPoint point) {
        return round.entrySet().stream()
                .filter(each -> Layout.isLog(each.getKey(), Shadow.TRANSACTIONS))
                .allMatch(each -> point.markOfAllLanes(each.getKey())
                        .reaches(each.getValue().from()));
    }
}
