package io.twinlog.core.link;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How soon a silent writer stops, and whether the standby then takes over by itself, and what that may lose.
 *
 * @param maxLossMs the longest span of acknowledged writes that an automatic failover may lose; null if never set
 * @param leaseMs each request names its lease, and a grantor that has forgotten assumes the longest. So the clusters
 *     need not agree on it, and it may change behind a cut line
 * @param mode absent before release 0.5.0, whose links stay asynchronous
 * @param degradeAfterMs how long a synchronous writer waits for a standby that makes no progress, or {@link #NEVER}
 * @param keepTransactions patterns of the IDs whose open transactions go on after a lossless failover; absent before 0.6.0
 */
public record FailoverPolicy(
        Mode automatic,
        @Nullable Long maxLossMs,
        long leaseMs,
        LinkMode mode,
        long degradeAfterMs,
        List<String> keepTransactions) {
    public static final long NEVER = -1;
    /** Also the default. A shorter wait would end with any pause of a broker. */
    public static final long SHORTEST_DEGRADE_AFTER_MS = 1000;

    public static final long SHORTEST_LEASE_MS = 2000;
    public static final long LONGEST_LEASE_MS = 4000;

    /**
     * Automatic failover ends an outage about 0.3 s after the lease. It is off because it gives up acknowledged records
     * unasked; turn it on once {@code observe} has shown no false alarm. See journal/automatic-failover.md.
     */
    public static final FailoverPolicy DEFAULT =
            new FailoverPolicy(Mode.OFF, null, LONGEST_LEASE_MS, LinkMode.ASYNC, SHORTEST_DEGRADE_AFTER_MS);

    public FailoverPolicy {
        mode = requireNonNullElse(mode, LinkMode.ASYNC);
        degradeAfterMs = degradeAfterMs == 0 ? SHORTEST_DEGRADE_AFTER_MS : degradeAfterMs;
        keepTransactions = requireNonNullElse(keepTransactions, List.of());
    }

    public FailoverPolicy(Mode automatic, @Nullable Long maxLossMs, long leaseMs, LinkMode mode, long degradeAfterMs) {
        this(automatic, maxLossMs, leaseMs, mode, degradeAfterMs, List.of());
    }

    public enum Mode {
        ON,
        OBSERVE,
        OFF
    }

    /**
     * None by default, since a producer that died with its region would hold readers until its timeout. Name those that commit long
     * after they have written, such as Flink's sinks, which then need no replay. See journal/kept-transactions.md.
     */
    public NameFilter keptIds() {
        return new NameFilter(keepTransactions, List.of());
    }

    public boolean degrades() {
        return degradeAfterMs != NEVER;
    }

    /** Whether only an operator may let the writer go on without its standby. */
    public boolean waitsForEver() {
        return mode == LinkMode.SYNC && !degrades();
    }
}
