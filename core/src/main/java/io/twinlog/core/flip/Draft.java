package io.twinlog.core.flip;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Agreement;
import io.twinlog.core.link.Arming;
import io.twinlog.core.link.Change;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Members;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Protection;
import io.twinlog.core.link.Transfer;
import io.twinlog.core.link.WitnessPin;
import io.twinlog.core.report.FlipReport;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The next state of a link while {@link Transitions} writes it. What is not set stays as it was. */
final class Draft {
    private final Link from;
    private LinkSpec spec;
    private Phase phase;
    private int generation;
    private int term;
    private Arming arming;
    private Agreement agreement;
    private @Nullable Order order;
    private @Nullable Change change;
    private boolean whole;
    private @Nullable UUID hold;
    private @Nullable LinkSpec claim;
    private Protection protection;
    private WitnessPin pin;
    private boolean disarmed;
    private @Nullable Order awaited;
    private boolean toldNotToWait;
    private int moves;
    private @Nullable Transfer transfer;

    Draft(Link from, Phase... allowed) {
        if (!List.of(allowed).contains(from.phase())) {
            throw new IllegalStateException("no such transition from " + from.state());
        }
        this.from = from;
        spec = from.spec();
        phase = from.phase();
        generation = from.generation();
        term = from.state().term();
        arming = from.state().arming();
        agreement = from.state().agreement();
        order = from.state().order();
        change = from.state().change();
        claim = from.state().claim();
        protection = from.state().protection();
        pin = from.state().pin();
        disarmed = from.state().disarmed();
        moves = from.state().moves();
        transfer = from.state().transfer();
        whole = phase == Phase.FOLLOWING || from.state().whole();
    }

    Draft phase(Phase next) {
        phase = next;
        return this;
    }

    /** A generation begins unarmed, degraded and with no pin, unless a switchover says otherwise. */
    Draft begin(int nextGeneration) {
        generation = nextGeneration;
        return term(0).arming(Arming.SOLO)
                .notWhole()
                .protection(Protection.NONE)
                .pin(WitnessPin.NONE);
    }

    /** For a standby whose copy must not be opened until it has rejoined. */
    Draft notWhole() {
        whole = false;
        return degrade();
    }

    /** It lasts only until the next transition. */
    Draft hold(UUID next, @Nullable Order failover) {
        hold = next;
        awaited = failover;
        return this;
    }

    /** It lasts for this generation and revision, in which the writer stores only one change. */
    Draft claim(LinkSpec next) {
        claim = next;
        return this;
    }

    Draft term(int next) {
        term = next;
        return this;
    }

    Draft raiseTerm() {
        return term(term + 1);
    }

    Draft protection(Protection next) {
        protection = next;
        return this;
    }

    Draft pin(WitnessPin next) {
        pin = next;
        return this;
    }

    Draft degrade() {
        return protection(protection.at(Protection.Stage.DEGRADED));
    }

    Draft ordered(boolean next) {
        return protection(protection.inOrder(next));
    }

    /** An operator has said that the writer shall go on without its standby, whatever the policy. */
    Draft toldNotToWait() {
        toldNotToWait = true;
        return this;
    }

    /** A writer that holds begins anew, so that the standby must catch up before it is level. */
    Draft levelAgain() {
        return protection.degraded()
                ? this
                : raiseTerm()
                        .protection(new Protection(Protection.Stage.RETURNING, term).inOrder(protection.ordered()));
    }

    Draft arming(Arming next) {
        arming = next;
        return this;
    }

    Draft disarmed(boolean next) {
        disarmed = next;
        return this;
    }

    Draft order(@Nullable Order next) {
        order = next;
        return this;
    }

    Draft change(@Nullable Change next) {
        change = next;
        return this;
    }

    Draft settings(LinkSpec nextSpec, Agreement nextAgreement) {
        if (nextAgreement.witnessRevision() != agreement.witnessRevision() && phase.writerSide()) {
            pin = pin.cleared();
        }
        spec = nextSpec;
        agreement = nextAgreement;
        return this;
    }

    Draft transfer(@Nullable Transfer next) {
        transfer = next;
        return this;
    }

    Draft members(Members next, int nextMoves) {
        spec = next.in(spec);
        moves = nextMoves;
        return this;
    }

    /** Names that have moved are taken by all their links at once; see {@link MissedMoves}. */
    Draft copySettings(Link writer) {
        if (writer.state().moves() != moves) {
            throw new NoAnswer("this cluster has yet to take in names that have moved between links");
        }
        Agreement theirs = writer.state().agreement();
        return settings(
                Specs.seenFrom(writer.spec(), spec.peerClusterId(), spec.peerBootstrap(), theirs.peerWitness()),
                theirs.copied(writer.spec().witness(), agreement.ownSince()));
    }

    /** No transition keeps the promise of a synchronous link without these. A joining standby has yet to be compared. */
    private boolean mayBeProtected() {
        boolean handedOver = change == null && order != null && order.kind() == FlipReport.Kind.SWITCHOVER;
        return spec.synchronous()
                && !spec.paused()
                && arming == Arming.ARMED
                && (phase != Phase.REJOINING || handedOver);
    }

    /** Refuses whatever would, as a side effect, end the protection of a link that never degrades. */
    Transitions.Move because(String reason) {
        if (transfer != null
                && (phase == Phase.FENCED
                        || change != null
                        || agreement.revision() != from.state().agreement().revision())) {
            throw transfer.inTheWay();
        }
        if (!mayBeProtected()) {
            degrade();
        }
        if (phase.mirrors() && (protection.degraded() || spec.hasJoining())) {
            // Added topics are not held, and only a recovery point can take them in.
            protection = protection.inOrder(false);
        }
        long version = from.state().version() + 1;
        boolean undecided = generation == from.generation()
                && agreement.revision() == from.state().agreement().revision();
        LinkState state = new LinkState(
                version,
                phase,
                generation,
                term,
                arming,
                agreement,
                order,
                change,
                whole && phase == Phase.REJOINING,
                hold,
                undecided ? claim : null,
                protection,
                awaited,
                pin,
                disarmed && phase == Phase.WRITING,
                moves,
                transfer);
        Transitions.Move move = new Transitions.Move(from, new Link(spec, state), reason, null);
        if (move.endsProtection() && spec.failover().waitsForEver() && !toldNotToWait) {
            throw Words.neverDegrades(from, "but this change would until the standby has caught up");
        }
        return move;
    }
}
