package io.twinlog.core.receipts;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one broker of a degraded link slows its producers, so that a standby which cannot keep up becomes level
 * again. One thread uses it. See journal/slow-or-lost.md.
 *
 * @param <L> a log under one leader
 */
public final class Overload<L> {
    public static final Duration PERIOD = Duration.ofSeconds(4);

    /** A full line delivers in lumps, so one period shows neither its rate nor that a log stands still. */
    private static final int FEWEST_PERIODS = 2;

    private static final int MOST_PERIODS = 4;
    private static final long TRY_NANOS = CatchUp.LONGEST.toNanos();

    /** @param receipt or {@link Lateness#NO_RECEIPT} */
    public record Position(long end, long receipt, boolean lags) {}

    public enum Verdict {
        /** No log is known to have lagged for a period. */
        KEEPS_UP,
        STANDS_STILL,
        CATCHES_UP,
        TOO_FAR_BEHIND,
        RESTS,
        SLOWS
    }

    /** @param pace in records, over the last periods */
    public record Decision(Verdict verdict, CatchUp pace) {}

    private record Look<L>(Map<L, Position> logs, long nanos) {
        Look<L> lagging() {
            Map<L, Position> lagging = new HashMap<>(logs);
            lagging.values().removeIf(position -> !position.lags());
            return new Look<>(lagging, nanos);
        }

        /** @param test gets a log's earlier position, and then its present one */
        boolean anyLog(Look<L> earlier, BiPredicate<Position, Position> test) {
            return logs.entrySet().stream().anyMatch(log -> {
                Position before = earlier.logs.get(log.getKey());
                return before != null && test.test(before, log.getValue());
            });
        }

        CatchUp since(Look<L> earlier) {
            long backlog = 0;
            long written = 0;
            long copied = 0;
            for (var log : logs.entrySet()) {
                Position now = log.getValue();
                Position before = earlier.logs.getOrDefault(log.getKey(), now);
                if (before.receipt() != Lateness.NO_RECEIPT) {
                    backlog += now.end() - now.receipt();
                    written += now.end() - before.end();
                    copied += now.receipt() - before.receipt();
                }
            }
            double seconds = Math.max(1, nanos - earlier.nanos) / 1e9;
            return CatchUp.of(backlog, written / seconds, copied / seconds);
        }
    }

    private final List<Look<L>> looks = new ArrayList<>();
    private @Nullable Look<L> slowsSince;
    private long restEndNanos;

    public Overload(long nowNanos) {
        restEndNanos = nowNanos;
    }

    /** The link is not degraded, or the standby is held back on purpose. */
    public void reset() {
        looks.clear();
        slowsSince = null;
    }

    /** Call it once a {@link #PERIOD}. The verdict holds until the next look. */
    public Decision look(Map<L, Position> logs, long nowNanos) {
        Look<L> now = new Look<>(Map.copyOf(logs), nowNanos);
        CatchUp pace = now.since(looks.isEmpty() ? now : looks.get(0));
        Verdict verdict = looks.size() < FEWEST_PERIODS ? Verdict.KEEPS_UP : judge(now, pace);
        if (verdict == Verdict.SLOWS && slowsSince == null) {
            slowsSince = now;
        } else if (verdict != Verdict.SLOWS && slowsSince != null) {
            restEndNanos = nowNanos + Math.min(TRY_NANOS, nowNanos - slowsSince.nanos());
            slowsSince = null;
        }
        looks.add(now);
        if (looks.size() > MOST_PERIODS) {
            looks.remove(0);
        }
        return new Decision(verdict, pace);
    }

    private Verdict judge(Look<L> now, CatchUp pace) {
        Look<L> lagging = now.lagging();
        if (lagging.anyLog(looks.get(0), Overload::standsStill)) {
            return Verdict.STANDS_STILL;
        }
        if (slowsSince != null) {
            return goesOn(slowsSince, lagging) ? Verdict.SLOWS : Verdict.RESTS;
        }
        if (!lagging.anyLog(periodsAgo(1), (before, present) -> before.lags())) {
            return Verdict.KEEPS_UP;
        }
        // The earlier periods may be those in which the standby was away.
        if (lagging.since(looks.get(0)).isSoonUnaided()
                || lagging.since(periodsAgo(1)).isSoonUnaided()) {
            return Verdict.CATCHES_UP;
        }
        // Here all logs count, since slowing those that keep up may make room for the others.
        if (!pace.isSoonHalved() && !now.since(periodsAgo(FEWEST_PERIODS)).isSoonHalved()) {
            return Verdict.TOO_FAR_BEHIND;
        }
        return restEndNanos - now.nanos() > 0 ? Verdict.RESTS : Verdict.SLOWS;
    }

    private Look<L> periodsAgo(int periods) {
        return looks.get(looks.size() - periods);
    }

    /** A log that had no receipt may be hours behind, and its pace is not known yet. */
    private static boolean standsStill(Position before, Position now) {
        return before.receipt() == Lateness.NO_RECEIPT
                || (now.receipt() == before.receipt() && before.end() > before.receipt());
    }

    /**
     * The link returns only while every broker is level, so one that has caught up keeps its brake on. One that is at least
     * halfway there after its minute gets another, since a rest would undo what its producers have paid for.
     */
    private boolean goesOn(Look<L> began, Look<L> lagging) {
        long tried = lagging.nanos() - began.nanos();
        return tried < TRY_NANOS
                || (tried < 2 * TRY_NANOS && lagging.since(began).isSoonUnaided());
    }
}
