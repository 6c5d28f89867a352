package io.twinlog.core.point;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.point.PointCalls.LogEnds;
import io.twinlog.core.point.PointKeeper.Freshness;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells the point's age, by seeing when it gets to where each beat found the writer's transaction logs. */
final class PointAge {
    private static final int MAX_READINGS = 64;

    private record Reading(long askedAtNanos, LogEnds ends) {
        /** Each commit that was decided before this time had completed below these ends. */
        long decidedNanos() {
            return askedAtNanos - TimeUnit.MILLISECONDS.toNanos(ends.inFlightMs());
        }
    }

    private final Standby standby;
    private final Deque<Reading> readings = new ArrayDeque<>();
    private @Nullable LogEnds last;
    private @Nullable Reading lastKept;
    private @Nullable Freshness fresh;
    private long movedAtNanos;
    private long movedToNanos;
    private boolean quiet;

    PointAge(Standby standby) {
        this.standby = standby;
        this.movedAtNanos = standby.loop().nanos();
    }

    /** Whether no transaction is under way on the writer, so that a hold would delay nobody. */
    boolean isQuiet() {
        return quiet;
    }

    /** For how long the point has come no closer to keeping every commit. */
    Duration standstill() {
        freshness();
        return Duration.ofNanos(standby.loop().nanos() - movedAtNanos);
    }

    /** Null until a point has been measured. */
    @Nullable
    Freshness freshness() {
        Link link = standby.link();
        StoredPoint point = standby.stored();
        if (link == null || point.generation() != link.generation()) {
            return fresh;
        }
        Map<PartitionId, Mark> ofAllLanes = new HashMap<>();
        while (!readings.isEmpty()
                && isReached(readings.getFirst(), log -> ofAllLanes.computeIfAbsent(log, point::markOfAllLanes))) {
            Reading kept = readings.removeFirst();
            lastKept = kept;
            note(new Freshness(kept.decidedNanos(), kept.askedAtNanos()));
        }
        Freshness all = fresh;
        if (all != null) {
            readings.stream()
                    .takeWhile(reading ->
                            isReached(reading, log -> Objects.requireNonNullElse(point.mark(log), Mark.START)))
                    .forEach(reading -> note(new Freshness(all.allNanos(), reading.askedAtNanos())));
        }
        return fresh;
    }

    /** By the beats alone, since a round leaves out a commit whose markers have yet to be sent. */
    boolean keepsDecidedBefore(long nanos) {
        StoredPoint point = standby.stored();
        return Stream.concat(Stream.ofNullable(lastKept), readings.stream())
                .anyMatch(reading -> reading.decidedNanos() - nanos > 0 && isReached(reading, point::markOfAllLanes));
    }

    /** Takes in what is known in another way. */
    void note(Freshness known) {
        Freshness before = fresh;
        Freshness now = before == null
                ? known
                : new Freshness(
                        later(before.allNanos(), known.allNanos()), later(before.restNanos(), known.restNanos()));
        fresh = now;
        // A commit that is stuck gives the same time again and again, but for the calls' delays.
        if (before == null || now.allNanos() - movedToNanos > PointFollower.INTERVAL.toNanos()) {
            movedToNanos = now.allNanos();
            movedAtNanos = standby.loop().nanos();
        }
    }

    void add(long askedAtNanos, @Nullable LogEnds ends) {
        LogEnds before = last;
        last = ends;
        quiet = ends != null
                && before != null
                && ends.inFlightMs() == 0
                && ends.marks().byPartition().equals(before.marks().byPartition());
        if (ends != null) {
            if (readings.size() >= MAX_READINGS) {
                readings.removeLast();
            }
            readings.add(new Reading(askedAtNanos, ends));
        }
    }

    private static boolean isReached(Reading reading, Function<PartitionId, Mark> stored) {
        return reading.ends().marks().byPartition().entrySet().stream()
                .allMatch(end -> stored.apply(end.getKey()).reaches(end.getValue()));
    }

    private static long later(long nanos, long otherNanos) {
        return nanos - otherNanos > 0 ? nanos : otherNanos;
    }
}
