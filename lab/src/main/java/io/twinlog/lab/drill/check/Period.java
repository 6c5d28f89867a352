package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.plan.Site;
import java.util.List;

/**
 * A part of a drill as clients felt it: the steady start, or the time from one flip, rejoin or fault until the next.
 *
 * @param writer the cluster that wrote at its end
 * @param carriedMbS what was acknowledged
 * @param waits how long each kind of request took that was begun in it
 * @param flip its place among the flips, or -1
 */
public record Period(
        String what, long startUs, long endUs, Site writer, double carriedMbS, List<Wait> waits, int flip) {
    public record Wait(String what, long count, double medianMs, double p90Ms, double p99Ms, double mostMs) {}
}
