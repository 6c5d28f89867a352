package io.twinlog.core.link;

import static java.util.Objects.requireNonNullElse;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.Call;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.ProtocolVersion;
import org.jspecify.annotations.Nullable;

/**
 * How soon a silent writer stops, whether the standby then takes over by itself, and what that may lose.
 *
 * @param maxLossMs the longest span of acknowledged writes that an automatic failover may lose; null if never set
 * @param leaseMs each request names its lease, and a grantor that has forgotten assumes the longest. So the clusters
 *     need not agree on it, and it may change behind a cut line
 */
public record FailoverPolicy(Mode automatic, @Nullable Long maxLossMs, long leaseMs, ZeroLoss zeroLoss) {
    public static final long SHORTEST_LEASE_MS = 2000;
    public static final long LONGEST_LEASE_MS = 4000;

    /**
     * Automatic failover ends an outage about 0.3 s after the lease. It is off because it gives up acknowledged records
     * unasked; turn it on once {@code observe} has shown no false alarm. See journal/automatic-failover.md.
     */
    public static final FailoverPolicy DEFAULT = new FailoverPolicy(Mode.OFF, null, LONGEST_LEASE_MS, ZeroLoss.NONE);

    /** A shorter wait would end with any pause of a broker. */
    public static final long SHORTEST_DEGRADE_AFTER_MS = 1000;

    public static final long NEVER = -1;

    public FailoverPolicy {
        zeroLoss = requireNonNullElse(zeroLoss, ZeroLoss.NONE);
    }

    public enum Mode {
        ON,
        /** As ON, but only if the failover would be lossless. */
        LOSSLESS,
        OBSERVE,
        OFF
    }

    /**
     * To either cluster. Each null leaves a setting as it is.
     *
     * @param degradeAfterMs or {@link #NEVER}
     */
    public record SetFailoverPolicy(
            @Nullable String link,
            @Nullable Mode automatic,
            @Nullable Long maxLossMs,
            @Nullable Long leaseMs,
            @Nullable NameFilter zeroLossTopics,
            @Nullable NameFilter zeroLossGroups,
            @Nullable Long degradeAfterMs)
            implements Call<Operator.LinkInfo> {
        public SetFailoverPolicy(
                @Nullable String link, @Nullable Mode automatic, @Nullable Long maxLossMs, @Nullable Long leaseMs) {
            this(link, automatic, maxLossMs, leaseMs, null, null, null);
        }
    }

    /** The protocol that every node must speak. */
    public int protocol() {
        return zeroLoss.equals(ZeroLoss.NONE) ? ProtocolVersion.THIRD : ProtocolVersion.FOURTH;
    }

    public FailoverPolicy with(SetFailoverPolicy change) {
        FailoverPolicy next = new FailoverPolicy(
                requireNonNullElse(change.automatic(), automatic),
                change.maxLossMs() != null ? change.maxLossMs() : maxLossMs,
                requireNonNullElse(change.leaseMs(), leaseMs),
                zeroLossWith(change));
        if (next.leaseMs < SHORTEST_LEASE_MS || next.leaseMs > LONGEST_LEASE_MS) {
            throw new Refusal("A lease cannot last " + next.leaseMs + " ms; give --lease from 2s to 4s.");
        }
        if (next.automatic == Mode.LOSSLESS && !next.zeroLoss.selectsAny()) {
            throw new Refusal(
                    "No failover is lossless without --zero-loss-topics; give those, or another --auto-failover.");
        }
        boolean needsBound = next.automatic == Mode.ON || next.automatic == Mode.OBSERVE;
        if (next.maxLossMs == null ? needsBound : next.maxLossMs < 0) {
            throw new Refusal("Automatic failover needs a bound on what it may lose; give --max-loss, such as 10s.");
        }
        return next;
    }

    private ZeroLoss zeroLossWith(SetFailoverPolicy change) {
        Long afterMs = change.degradeAfterMs() != null ? change.degradeAfterMs() : zeroLoss.degradeAfterMs();
        if (afterMs != null && afterMs != NEVER && afterMs < SHORTEST_DEGRADE_AFTER_MS) {
            throw new Refusal(
                    "A writer cannot degrade after " + afterMs + " ms; give --degrade-after 1s or more, or 'never'.");
        }
        return new ZeroLoss(
                requireNonNullElse(change.zeroLossTopics(), zeroLoss.topics()),
                requireNonNullElse(change.zeroLossGroups(), zeroLoss.groups()),
                afterMs == null || afterMs == NEVER ? null : afterMs);
    }
}
