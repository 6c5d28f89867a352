package io.twinlog.core.lease;

import io.twinlog.core.call.LeaseCalls;
import io.twinlog.core.link.Arming;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Ticket;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** How long a lease lasts, and when a cluster may grant one. The witness's rule is in {@link WitnessLedger}. */
public final class LeaseRules {
    /** The longest, which is the default. Counted on the broker's monotonic clock from when it asked. */
    public static final Duration LEASE = Duration.ofMillis(FailoverPolicy.LONGEST_LEASE_MS);

    /** Outlasts any lease asked for before it began, though two clocks' rates differ by up to 2%. */
    public static final Duration WAIT = LEASE.plusMillis(80);

    /** For how long a broker goes by a pin that neither its controller nor the standby has confirmed. */
    static final Duration PIN_LIFE = Duration.ofSeconds(30);
    /** Outlasts every lease that a silent broker may take under a pin which both have given up. */
    public static final Duration PIN_WAIT =
            PIN_LIFE.plus(PIN_LIFE.dividedBy(50)).plus(WAIT);

    private LeaseRules() {}

    /** Outlasts a lease of this length, on another clock. */
    static Duration outlast(long leaseMs) {
        return leaseMs <= 0 || leaseMs >= LEASE.toMillis() ? WAIT : Duration.ofMillis(leaseMs + leaseMs / 50 + 1);
    }

    /** How much longer a lease may last, by what its grantor said. */
    public static long left(LeaseCalls.Quiet standby) {
        return left(standby.ms(), standby.leftMs());
    }

    public static long left(LeaseCalls.Standing witness) {
        return left(witness.quietMs(), witness.leftMs());
    }

    private static long left(long quietMs, @Nullable Long leftMs) {
        return leftMs != null ? leftMs : WAIT.toMillis() - quietMs;
    }

    /** A writer that has renewed nothing for this long has missed three renewals in a row. */
    public static Duration silence(LinkSpec link) {
        return renewal(link).multipliedBy(3);
    }

    static Duration renewal(LinkSpec link) {
        return Duration.ofMillis(link.failover().leaseMs() / 8);
    }

    /**
     * A failover's brokers get their first lease during the promotion, so that it opens without a gap. Those of an armed
     * switchover wait until it has opened, so that a stuck one can be taken back with nothing written.
     */
    static boolean wantsLease(LinkState state) {
        return state.inOffice() || (state.phase() == Phase.PROMOTING && state.arming() != Arming.ARMED);
    }

    /** Whether a cluster in this state grants to its own brokers. The state must come from a linearizable read. */
    static boolean ownGrants(LinkState own, Ticket ticket) {
        return wantsLease(own) && own.arming().grantsItself() && isCurrent(own, ticket);
    }

    /** Whether a cluster in this state grants to the other's brokers. The state must come from a linearizable read. */
    static boolean standbyGrants(LinkState standby, LeaseCalls.AskStandby ask) {
        return serves(standby, ask) && (ask.holding() || standby.protection().degraded());
    }

    /** A standby's only record of a degraded lease is that it has stopped calling itself level, so that comes first. */
    static boolean mustDegradeFirst(LinkState standby, LeaseCalls.AskStandby ask) {
        return serves(standby, ask) && !standbyGrants(standby, ask);
    }

    private static boolean serves(LinkState standby, LeaseCalls.AskStandby ask) {
        return standby.phase().mirrors() && standby.hold() == null && isCurrent(standby, ask.ticket());
    }

    private static boolean isCurrent(LinkState state, Ticket ticket) {
        return ticket.generation() == state.ticket().generation() && ticket.atLeast(state.ticket());
    }
}
