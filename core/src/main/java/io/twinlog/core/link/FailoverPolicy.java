package io.twinlog.core.link;

import static java.util.Objects.requireNonNullElse;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.Call;
import io.twinlog.core.call.Operator;
import org.jspecify.annotations.Nullable;

/**
 * How soon a silent writer stops, and whether the standby then takes over by itself.
 *
 * @param maxLossMs the longest span of acknowledged writes that an automatic failover may lose; null if never set
 * @param leaseMs each request names its lease, and a grantor that has forgotten assumes the longest. So the clusters
 *     need not agree on it, and it may change behind a cut line
 */
public record FailoverPolicy(Mode automatic, @Nullable Long maxLossMs, long leaseMs) {
    public static final long SHORTEST_LEASE_MS = 2000;
    public static final long LONGEST_LEASE_MS = 4000;

    /**
     * Automatic failover ends an outage about 0.3 s after the lease. It is off because it gives up acknowledged records
     * unasked; turn it on once {@code observe} has shown no false alarm. See journal/automatic-failover.md.
     */
    public static final FailoverPolicy DEFAULT = new FailoverPolicy(Mode.OFF, null, LONGEST_LEASE_MS);

    public enum Mode {
        ON,
        OBSERVE,
        OFF
    }

    /** To either cluster. Each null leaves a setting as it is. */
    public record SetFailoverPolicy(
            @Nullable String link,
            @Nullable Mode automatic,
            @Nullable Long maxLossMs,
            @Nullable Long leaseMs) implements Call<Operator.LinkInfo> {}

    public FailoverPolicy with(SetFailoverPolicy change) {
        FailoverPolicy next = new FailoverPolicy(
                requireNonNullElse(change.automatic(), automatic),
                change.maxLossMs() != null ? change.maxLossMs() : maxLossMs,
                requireNonNullElse(change.leaseMs(), leaseMs));
        if (next.leaseMs < SHORTEST_LEASE_MS || next.leaseMs > LONGEST_LEASE_MS) {
            throw new Refusal("A lease cannot last " + next.leaseMs + " ms; give --lease from 2s to 4s.");
        }
        if (next.maxLossMs == null ? next.automatic != Mode.OFF : next.maxLossMs < 0) {
            throw new Refusal("Automatic failover needs a bound on what it may lose; give --max-loss, such as 10s.");
        }
        return next;
    }
}
