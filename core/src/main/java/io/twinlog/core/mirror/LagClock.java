package io.twinlog.core.mirror;

/** Estimates when the source's log ended where a copy now ends, from two ends that the source was seen to have. */
public final class LagClock {
    private record Seen(long end, long nanos) {}

    private Seen reached;
    private Seen goal;

    /** A backlog that is there from the start is as old as the clock. */
    public LagClock(long copyEnd, long nowNanos) {
        reached = new Seen(copyEnd, nowNanos);
        goal = reached;
    }

    public synchronized void heard(long copyEnd, long sourceEnd, long nowNanos) {
        if (copyEnd >= goal.end()) {
            // A copy that was level hears nothing until the source grows, so it was level until now.
            reached = goal.equals(reached) || copyEnd >= sourceEnd ? new Seen(copyEnd, nowNanos) : goal;
            goal = copyEnd >= sourceEnd ? reached : new Seen(sourceEnd, nowNanos);
        }
    }

    public synchronized long lagNanos(long copyEnd, long nowNanos) {
        if (goal.equals(reached)) {
            return 0;
        }
        double share = Math.max(0, Math.min(1, (double) (copyEnd - reached.end()) / (goal.end() - reached.end())));
        return nowNanos - reached.nanos() - (long) (share * (goal.nanos() - reached.nanos()));
    }
}
