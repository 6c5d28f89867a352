package io.twinlog.core.gray;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * One broker's judgement of the followers of the logs that it leads, and of itself. It judges brokers, not partitions, since a
 * follower fetches all of them in one request. Time is counted in looks, so the watcher's own pauses accuse nobody.
 * One thread uses it.
 */
public final class Paces {
    public static final Duration LOOK = Duration.ofMillis(100);

    /** A follower is late if it lacks what another had so many looks ago. */
    private static final int LATE_LOOKS = 3;

    /** No write waits while a backlog is copied, and followers that are all as busy as can be drift apart by chance. */
    private static final int LATE_LOOKS_IN_A_BACKLOG = 15;

    /** One that has stood still for so many is silent, which is another fault with another cure. */
    private static final int SILENT_LOOKS = 10;

    private static final Duration LATE_LEADER = Duration.ofSeconds(1);

    private final Map<Integer, Follower> followers = new TreeMap<>();
    private final Strain leading = new Strain();

    private static final class Follower {
        final Strain strain = new Strain();
        int stillLooks;
    }

    /** One log, under one leader. */
    public final class Log {
        /** The end of the quickest follower at this look and the last ones. */
        private final long[] quickest = new long[LATE_LOOKS_IN_A_BACKLOG + 2];

        private final Map<Integer, Long> lastEnds = new HashMap<>();
        private int looks;

        /**
         * Returns whether the log could show any follower's pace.
         *
         * @param ends of the followers that are in sync or bypassed. Others may be throttled, or catching up
         * @param unawaited the followers that are in sync, but that no write waits for
         */
        public boolean followed(Map<Integer, Long> ends, IntPredicate unawaited) {
            System.arraycopy(quickest, 0, quickest, 1, quickest.length - 1);
            quickest[0] = ends.values().stream().reduce(0L, Math::max);
            looks = Math.min(looks + 1, quickest.length);
            boolean shows = false;
            for (Map.Entry<Integer, Long> each : ends.entrySet()) {
                Follower follower = followers.computeIfAbsent(each.getKey(), id -> new Follower());
                long end = each.getValue();
                if (!each.getValue().equals(lastEnds.put(each.getKey(), end))) {
                    follower.stillLooks = 0;
                }
                int lateLooks = unawaited.test(each.getKey()) ? LATE_LOOKS_IN_A_BACKLOG : LATE_LOOKS;
                long due = quickest[lateLooks];
                boolean moved = due > quickest[lateLooks + 1];
                if (looks >= lateLooks + 2 && ends.size() > 1 && (moved || end < due)) {
                    follower.strain.count(end < due);
                    shows = true;
                }
            }
            return shows || quickest[0] != quickest[LATE_LOOKS];
        }
    }

    public Log newLog() {
        return new Log();
    }

    /**
     * Returns whether the copy could show its leader's pace. A late one does so at every look, since its answers may be seconds apart.
     *
     * @param grew whether it has heard of new records since the last look
     */
    public boolean led(Duration trails, boolean grew) {
        boolean late = trails.compareTo(LATE_LEADER) >= 0;
        if (late || grew) {
            leading.count(late);
        }
        return late || grew;
    }

    /** @param bypasses for those, standing still is no excuse: nobody else would deal with it */
    public void endLook(Bypasses bypasses) {
        followers.forEach((id, follower) -> {
            follower.stillLooks = Math.min(follower.stillLooks + 1, SILENT_LOOKS + 1);
            follower.strain.endLook(follower.stillLooks <= SILENT_LOOKS || bypasses.has(id));
        });
        leading.endLook(true);
    }

    /** See {@link ReportPaces#slowFollowers}. */
    public Map<Integer, Boolean> slowFollowers() {
        Map<Integer, Boolean> judged = new TreeMap<>();
        followers.forEach((id, follower) -> {
            if (follower.strain.isJudged()) {
                judged.put(id, follower.strain.isSlow());
            }
        });
        return judged;
    }

    public Optional<ReportPaces.Leading> leading(long bytesPerSecond) {
        return leading.isJudged()
                ? Optional.of(new ReportPaces.Leading(leading.isSlow(), bytesPerSecond))
                : Optional.empty();
    }
}
