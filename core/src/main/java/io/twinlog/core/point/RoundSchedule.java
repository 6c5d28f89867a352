package io.twinlog.core.point;

import io.twinlog.core.link.PartitionId;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides when the finder needs a round, which holds the writer's commits, and how long they then run free. */
final class RoundSchedule {
    /** Commits run free for this many times as long as they were held, up to the longest rest. */
    private static final int FREE_PER_HELD = 4;

    private static final Duration MOST_REST = Duration.ofSeconds(8);

    /** How long a round's marks are given to arrive, before the same bar asks for another. */
    private static final Duration ARRIVAL = Duration.ofMillis(500);

    /** A knot is given this long to come undone, and as long again as a hold would take. */
    private static final Duration KNOT = Duration.ofMillis(150);

    /** A round cannot make records arrive, but it settles those that never will, and names what is stuck. */
    private static final Duration STANDSTILL = Duration.ofSeconds(2);

    enum Cause {
        START,

        BARRED,
        KNOT,
        STANDSTILL,
        UNMARKED
    }

    private final Standby standby;
    private final PointFinder finder;
    private final PointAge age;
    private long endedAtNanos;
    private long lookedAtNanos;
    private long heldMs;
    private Duration rest = Duration.ZERO;
    private boolean newcomers;
    /** Copies of partitions that the writer has deleted. No round can mark them. */
    private Set<PartitionId> gone = Set.of();

    RoundSchedule(Standby standby, PointFinder finder, PointAge age) {
        this.standby = standby;
        this.finder = finder;
        this.age = age;
        this.endedAtNanos = standby.loop().nanos();
        this.lookedAtNanos = endedAtNanos;
    }

    void taken(long roundHeldMs) {
        // One long hold is a hiccup, after which the next point is all the more urgent.
        rest = Collections.min(List.of(MOST_REST, Duration.ofMillis(FREE_PER_HELD * Math.min(heldMs, roundHeldMs))));
        heldMs = roundHeldMs;
        endedAtNanos = standby.loop().nanos();
        newcomers = false;
    }

    void setGone(Set<PartitionId> partitions) {
        gone = partitions;
    }

    long heldMs() {
        return heldMs;
    }

    Duration sinceRound() {
        return Duration.ofNanos(standby.loop().nanos() - endedAtNanos);
    }

    /** With nobody committing there is nobody to spare. */
    boolean isResting() {
        return sinceRound().compareTo(rest) < 0 && !age.isQuiet();
    }

    /** Why the finder needs a round now; null if it does not. */
    @Nullable
    Cause need() {
        Duration since = sinceRound();
        if (since.compareTo(ARRIVAL) >= 0 && !finder.barred().isEmpty()) {
            return Cause.BARRED;
        }
        if (finder.knot().compareTo(KNOT.plusMillis(heldMs)) > 0) {
            return Cause.KNOT;
        }
        if (age.standstill().compareTo(STANDSTILL) > 0) {
            return Cause.STANDSTILL;
        }
        boolean unswept = since.compareTo(PointFollower.SWEEP) >= 0 && !gone.containsAll(finder.unswept());
        return unswept || (since.compareTo(ARRIVAL) >= 0 && hasNewcomers()) ? Cause.UNMARKED : null;
    }

    /** Whether some partition has yet to join the point. */
    private boolean hasNewcomers() {
        long now = standby.loop().nanos();
        if (now - lookedAtNanos >= PointFollower.REFRESH.toNanos()) {
            lookedAtNanos = now;
            StoredPoint point = standby.stored();
            newcomers = standby.layout().all().stream()
                    .anyMatch(partition -> point.mark(partition) == null && !gone.contains(partition));
        }
        return newcomers;
    }
}
