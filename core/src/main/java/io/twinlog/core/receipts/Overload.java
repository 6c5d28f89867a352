package io.twinlog.core.receipts;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides when one broker of a degraded link slows its producers, so that a standby which cannot keep up becomes level
 * again. One thread uses it. See journal/slow-or-lost.md.
 *
 * @param <L> a log under one leader
 */
public final class Overload<L> {
    public static final Duration PERIOD = Duration.ofSeconds(4);
    /** After a try that has failed. */
    private static final long REST_NANOS = TimeUnit.MINUTES.toNanos(1);
    /** A broker that has caught up waits so many periods for the others, whom its producers cannot help. */
    private static final int LEVEL_PERIODS = 3;

    /** @param receipt or {@link Lateness#NO_RECEIPT} */
    public record Position(long end, long receipt, boolean lags) {}

    private Map<L, Position> last = Map.of();
    private long lookedNanos;
    private long restEndNanos;
    private long beganNanos;
    private int levelPeriods;
    private boolean slows;

    public Overload(long nowNanos) {
        lookedNanos = nowNanos;
        restEndNanos = nowNanos;
    }

    /** The link is not degraded, or the standby is held back on purpose. */
    public void reset() {
        last = Map.of();
        slows = false;
    }

    /** Call it once a {@link #PERIOD}. Returns whether producers should be slowed until the next look. */
    public boolean look(Map<L, Position> logs, long nowNanos) {
        double seconds = (nowNanos - lookedNanos) / 1e9;
        long backlog = 0;
        long written = 0;
        long copied = 0;
        boolean lags = false;
        boolean stuck = false;
        for (var log : logs.entrySet()) {
            Position now = log.getValue();
            Position before = last.getOrDefault(log.getKey(), now);
            boolean known = before.receipt() != Lateness.NO_RECEIPT;
            lags |= now.lags();
            stuck |= now.lags() && (!known || (now.receipt() == before.receipt() && before.end() > before.receipt()));
            if (known) {
                backlog += now.end() - now.receipt();
                written += now.end() - before.end();
                copied += now.receipt() - before.receipt();
            }
        }
        last = new HashMap<>(logs);
        lookedNanos = nowNanos;
        levelPeriods = lags ? 0 : levelPeriods + 1;
        if (slows) {
            slows = goesOn(stuck, nowNanos);
        } else if (lags && !stuck && nowNanos - restEndNanos >= 0) {
            slows = CatchUp.of(backlog, written / seconds, copied / seconds).worthSlowing();
            beganNanos = nowNanos;
        }
        return slows;
    }

    private boolean goesOn(boolean stuck, long nowNanos) {
        boolean failed = stuck || levelPeriods > LEVEL_PERIODS || nowNanos - beganNanos >= CatchUp.LONGEST.toNanos();
        restEndNanos = failed ? nowNanos + REST_NANOS : nowNanos;
        return !failed;
    }
}
