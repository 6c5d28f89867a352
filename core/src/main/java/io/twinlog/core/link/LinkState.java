package io.twinlog.core.link;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.twinlog.core.report.FlipReport;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One cluster's durable place in a link. Only {@code Transitions} changes it.
 *
 * @param version raised at each change of the link; the token of compare-and-set, and of every step
 * @param generation the generation that is being written, or was last
 * @param term counts, within a generation, each time the writer takes something back: its brokers' right to write, or
 *     the standby's right to be promoted. The standby holds the highest that it has heard of.
 * @param order the flip under way
 * @param change what the writer has yet to agree with the standby; on the other side, what it is cutting its copies for
 * @param whole whether a standby that is joining again has followed this generation, and still holds what it did then
 * @param hold names a standby's pause in granting leases, in which it decides whether to fail over by itself
 * @param claim the settings that a standby has agreed to, until it hears how the writer's change ended
 * @param awaited the failover of a synchronous link that the hold decides, with its verdict
 * @param disarmed whether an operator has told this writer not to arm its standby
 * @param moves rises whenever a transfer of names ends that the standby was asked about, and outlasts generations
 * @param transfer on the cluster that began it, until it has ended
 */
public record LinkState(
        long version,
        Phase phase,
        int generation,
        int term,
        Arming arming,
        Agreement agreement,
        @Nullable Order order,
        @Nullable Change change,
        boolean whole,
        @Nullable UUID hold,
        @Nullable LinkSpec claim,
        Protection protection,
        @Nullable Order awaited,
        WitnessPin pin,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean disarmed,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int moves,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Transfer transfer) {
    public LinkState {
        protection = Objects.requireNonNullElse(protection, Protection.NONE);
        pin = Objects.requireNonNullElse(pin, WitnessPin.NONE);
    }

    public LinkState(
            long version,
            Phase phase,
            int generation,
            int term,
            Arming arming,
            Agreement agreement,
            @Nullable Order order,
            @Nullable Change change) {
        this(
                version,
                phase,
                generation,
                term,
                arming,
                agreement,
                order,
                change,
                false,
                null,
                null,
                Protection.NONE,
                null,
                WitnessPin.NONE,
                false,
                0,
                null);
    }

    /** A link at rest. */
    public LinkState(long version, Phase phase, int generation) {
        this(version, phase, generation, 0, Arming.ARMED, new Agreement(0, 0, ""), null, null);
    }

    /** For a new standby, which has missed no move. */
    public LinkState withMoves(int count) {
        return new LinkState(
                version,
                phase,
                generation,
                term,
                arming,
                agreement,
                order,
                change,
                whole,
                hold,
                claim,
                protection,
                awaited,
                pin,
                disarmed,
                count,
                transfer);
    }

    /** The band of this cluster's leader epochs. A standby waits in the band that it would write next. */
    public int localBand() {
        return phase.writerSide() ? generation : generation + 1;
    }

    /** The ticket that leases must now show. Once a promotion is ordered, the old generation's are sealed. */
    public Ticket ticket() {
        return phase == Phase.PROMOTING || takingBack() ? new Ticket(generation + 1, 0) : new Ticket(generation, term);
    }

    /** The first ticket from which this cluster may have held every answer. It has asked for no degraded lease since. */
    public Ticket unbrokenSince() {
        Ticket now = ticket();
        return new Ticket(now.generation(), Objects.requireNonNullElse(protection.holdingSince(), now.term() + 1));
    }

    /** On a standby: the ticket from which its writer must have held every answer. */
    public Ticket levelSince() {
        return new Ticket(generation, protection.sinceTerm());
    }

    /** Whether this standby holds every cause of all that it holds, and so keeps no recovery point. */
    public boolean inOrder() {
        return protection.ordered() && !protection.entering() && protection.stage() == Protection.Stage.LEVEL;
    }

    /** Whether this writer's brokers say, with the records that they send, that nothing has passed its receipt. */
    public boolean vouches() {
        return inOffice() && protection.ordered() && !protection.degraded();
    }

    /** Whether this writer is degraded, but holds everything until none of its brokers vouches. */
    public boolean stopping() {
        return inOffice() && protection.ordered() && protection.degraded();
    }

    /** Whether no live broker of this writer vouches any more for a period of holding, or for an earlier one. */
    public boolean hasStoppedVouching(Ticket period) {
        return inOffice()
                && (protection.degraded()
                        ? !protection.ordered() && levelSince().atLeast(period)
                        : protection.stage() == Protection.Stage.HOLDING && !period.atLeast(levelSince()));
    }

    /** Whether this cluster is cutting copies that leave the link. Its recovery point stands still meanwhile. */
    public boolean releasing() {
        return change != null && !phase.writerSide();
    }

    /** Whether this cluster gave up writing in a switchover, and so lacks nothing of earlier generations. */
    public boolean justHandedOver() {
        return phase == Phase.REJOINING && change == null && order != null && order.kind() != FlipReport.Kind.REJOIN;
    }

    /** The generation that the other cluster is about to write, or has just begun to; 0 unless this one has handed over. */
    public int handedOver() {
        return justHandedOver() && !takingBack() ? generation : 0;
    }

    /** Whether this cluster is under an order to give up what the writer lacks, and follow it. */
    public boolean hasRejoinOrder() {
        return order != null && order.kind() == FlipReport.Kind.REJOIN;
    }

    /** Whether it has handed a synchronous link over, and so is level while it rejoins. The new writer's clients wait for it. */
    public boolean turnsRound() {
        return justHandedOver() && !protection.degraded();
    }

    /** Whether this cluster was ordered to fail over while it was not following, and first ends its own generation. */
    public boolean takingBack() {
        return justHandedOver() && order != null && order.kind() == FlipReport.Kind.FAILOVER;
    }

    /** Null unless this cluster is being promoted. */
    public @Nullable Ending ending() {
        return phase == Phase.PROMOTING && order != null ? order.ending(!protection.degraded()) : null;
    }

    public boolean promotable() {
        return phase == Phase.FOLLOWING && arming == Arming.ARMED;
    }

    /** Whether it holds a recovery point, or needs none since it is level from its handover. It may not follow yet. */
    public boolean standsReady() {
        return promotable() || (turnsRound() && !takingBack() && arming == Arming.ARMED);
    }

    /** Whether a failover here needs no operator's word as far as this state goes. A rejoin need not have ended. */
    public boolean mayFailOver() {
        return promotable() || (arming == Arming.ARMED && change == null && (whole || justHandedOver()));
    }

    /** Whether this cluster is the writer, as far as it knows, though it may be pausing for a switchover. */
    public boolean inOffice() {
        return phase.writerSide() && phase != Phase.DEPOSED;
    }
}
