package io.twinlog.core.gray;

/**
 * Whether a broker is slow in one role. It is late at a look if half of the logs that could show it say so. It becomes slow
 * after 3 s of that, or later if over a quarter of the looks go on finding it late. So a single pause is forgiven.
 */
final class Strain {
    private static final int LATE_LOOK = 3;
    private static final int SLOW = 30 * LATE_LOOK;

    /** It has been judged if some log could show its pace at half of the recent looks. */
    private static final int RECENT_LOOKS = 20;

    private int tried;
    private int late;
    private int score;
    private int triedLooks;
    private boolean slow;

    void count(boolean isLate) {
        tried++;
        late += isLate ? 1 : 0;
    }

    /** @param counts false if whatever this look found says nothing of its pace */
    void endLook(boolean counts) {
        boolean isTried = counts && tried > 0;
        score = Math.max(0, Math.min(SLOW, score + (isTried && 2 * late >= tried ? LATE_LOOK : -1)));
        triedLooks = Math.max(0, Math.min(RECENT_LOOKS, triedLooks + (isTried ? 1 : -1)));
        slow = score >= (slow ? SLOW / 2 : SLOW);
        tried = 0;
        late = 0;
    }

    boolean isSlow() {
        return slow;
    }

    boolean isJudged() {
        return slow || 2 * triedLooks >= RECENT_LOOKS;
    }
}
