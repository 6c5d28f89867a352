package io.twinlog.core.receipts;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether a broker of a degraded writer slows its producers: only if the link's backlog does not shrink by itself, and
 * only while slowing them shrinks it. See journal/slowing-only-what-is-late.md.
 */
final class Slowing {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A backlog crosses in lumps, so only its peak in such a time counts. */
    private static final long WINDOW_NANOS = 5 * SECOND_NANOS;

    /** The other brokers' backlogs are known by then. */
    private static final long BASELINE_NANOS = 2 * WINDOW_NANOS;

    /** Outlasts the pauses of a full line. */
    private static final long AWAY_NANOS = 3 * SECOND_NANOS;

    private static final double LEAST_WATCHED_SECONDS = 15;
    private static final double MOST_WATCHED_SECONDS = 60;

    /** A backlog shrinks by itself if it gains this part of the line, or would be gone in that time. */
    private static final double OWN_GAIN = 0.05;

    private static final double OWN_SECONDS = 600;

    /** Slowing gets the time in which it should gain so many seconds of the line: 30 s, if it halves the writes. */
    private static final double TRIED_SECONDS = 15;

    /** By the wall clock, since a broker that tried alone would find the others' backlogs growing. */
    private static final long RETRY_MILLIS = TimeUnit.MINUTES.toMillis(5);

    enum Stage {
        WATCHING,
        SLOWING,
        LET_GO
    }

    /**
     * @param link the backlog of all brokers
     * @param bytes this broker's
     * @param grown what that has grown by since the last look
     * @param away whether the standby is copying little of it
     * @param holdsWrites whether a write is being held back
     */
    record Backlog(Arrears link, long bytes, long grown, boolean away, boolean holdsWrites) {}

    private Stage stage = Stage.WATCHING;
    private long beganNanos;
    private long copiedNanos;
    private long windowNanos;
    private long gainedNanos;
    private long letGoMillis;
    private long growth;
    private long peak;
    private long lowestPeak;
    private boolean held;

    Slowing(long nowNanos) {
        restart(nowNanos);
    }

    Stage stage() {
        return stage;
    }

    /** For as long as the link is not degraded. */
    void restart(long nowNanos) {
        copiedNanos = nowNanos;
        enter(Stage.WATCHING, nowNanos);
    }

    void look(Backlog backlog, long nowNanos, long wallMillis) {
        copiedNanos = backlog.away() ? copiedNanos : nowNanos;
        growth = backlog.away() ? 0 : Math.max(0, growth + backlog.grown());
        peak = Math.max(peak, backlog.link().bytes());
        held |= backlog.holdsWrites();
        if (nowNanos - copiedNanos > AWAY_NANOS
                || (stage == Stage.LET_GO && wallMillis / RETRY_MILLIS != letGoMillis / RETRY_MILLIS)) {
            enter(Stage.WATCHING, nowNanos);
        } else if (stage == Stage.WATCHING && growth > backlog.bytes() / 5 + 2 * Pushback.SPARE_BYTES) {
            enter(Stage.SLOWING, nowNanos);
        } else if (stage != Stage.LET_GO && nowNanos - windowNanos >= WINDOW_NANOS && stalls(backlog, nowNanos)) {
            letGoMillis = wallMillis;
            enter(stage == Stage.WATCHING ? Stage.SLOWING : Stage.LET_GO, nowNanos);
        }
    }

    /** Ends a window. */
    private boolean stalls(Backlog backlog, long nowNanos) {
        Arrears link = backlog.link();
        double waited = (double) (nowNanos - gainedNanos) / SECOND_NANOS;
        boolean watches = stage == Stage.WATCHING;
        double asked = watches ? waited * Math.min(OWN_GAIN * link.bytesPerSecond(), lowestPeak / OWN_SECONDS) : 0;
        if (windowNanos - beganNanos < BASELINE_NANOS) {
            lowestPeak = Math.max(lowestPeak, peak);
        } else if (peak < lowestPeak - asked || !(watches || held)) {
            lowestPeak = peak;
            gainedNanos = nowNanos;
            waited = 0;
        }
        windowNanos = nowNanos;
        peak = 0;
        held = false;
        return waited >= (watches ? watchedSeconds(link) : TRIED_SECONDS / (1 - link.share()));
    }

    /** The first answers of a large backlog take a narrow line long, and nothing counts before it has arrived. */
    private static double watchedSeconds(Arrears link) {
        double halfOfIt = link.bytes() / Math.max(1, link.bytesPerSecond()) / 2;
        return Math.max(LEAST_WATCHED_SECONDS, Math.min(MOST_WATCHED_SECONDS, halfOfIt));
    }

    private void enter(Stage next, long nowNanos) {
        stage = next;
        beganNanos = nowNanos;
        windowNanos = nowNanos;
        gainedNanos = nowNanos;
        growth = 0;
        peak = 0;
        lowestPeak = 0;
        held = false;
    }
}
