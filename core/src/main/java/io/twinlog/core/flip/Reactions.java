package io.twinlog.core.flip;

import static io.twinlog.core.link.Phase.DEPOSED;
import static io.twinlog.core.link.Phase.FENCED;
import static io.twinlog.core.link.Phase.FOLLOWING;
import static io.twinlog.core.link.Phase.REJOINING;
import static io.twinlog.core.link.Phase.WRITING;

import io.twinlog.core.flip.Transitions.Move;
import io.twinlog.core.link.Agreement;
import io.twinlog.core.link.Arming;
import io.twinlog.core.link.Change;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Ticket;
import io.twinlog.core.link.WitnessPin;
import io.twinlog.core.report.FlipReport;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster does by itself on hearing of the others. Every rule rests on a fact that stays true once
 * committed, so the news may be of any age. A writer that others are ahead of within its own generation has been
 * restored from a backup.
 */
final class Reactions {
    private Reactions() {}

    static Optional<Move> react(Link link, @Nullable Link peer, Ticket witnessFloor) {
        LinkState own = link.state();
        if (own.inOffice()) {
            Ticket highest =
                    peer == null ? witnessFloor : witnessFloor.max(peer.state().ticket());
            boolean forgotSettings = peer != null
                    && peer.generation() == own.generation()
                    && peer.state().agreement().revision() > own.agreement().revision();
            return own.ticket().atLeast(highest) && !forgotSettings
                    ? Optional.empty()
                    : Optional.of(new Draft(link, WRITING, FENCED)
                            .phase(DEPOSED)
                            .order(null)
                            .change(null)
                            .because(
                                    highest.generation() > own.generation()
                                            ? "the other cluster has sealed generation " + own.generation()
                                            : "its own state is older than others know, as after a restore"));
        }
        if (peer != null && own.phase() == DEPOSED) {
            return copyMembers(link, peer);
        }
        if (peer == null || !own.phase().mirrors()) {
            return Optional.empty();
        }
        if (own.releasing()) {
            return isOutdated(link, peer) ? Optional.of(releaseFor(link, peer)) : Optional.empty();
        }
        Order order = peer.state().order();
        if (order != null && isHandedTo(own, peer.state())) {
            return Optional.of(Transitions.seal(
                    link, order, peer.state().arming(), peer.state().inOrder()));
        }
        if (peer.state().inOffice() && peer.generation() > own.generation()) {
            if (!link.spec().topics().isWithin(peer.spec().topics())) {
                return Optional.of(releaseFor(link, peer));
            }
            return Optional.of(new Draft(link, REJOINING, FOLLOWING)
                    .phase(REJOINING)
                    .begin(peer.generation())
                    .copySettings(peer)
                    .order(null)
                    .because("the other cluster writes a later generation"));
        }
        // A move would end the hold, whose seal may have deposed the writer already. A take-back has sealed it for
        // certain.
        boolean sealed = own.awaited() != null || own.takingBack();
        return peer.state().inOffice() && peer.generation() == own.generation() && !sealed
                ? copyWriter(link, peer)
                : Optional.empty();
    }

    /** A cluster that hears that it was replaced must never again call itself a writer, or a standby that can be promoted. */
    static Optional<Move> retire(Link link) {
        LinkState own = link.state();
        String why = "another cluster has taken its place";
        if (own.inOffice()) {
            return Optional.of(new Draft(link, WRITING, FENCED)
                    .phase(DEPOSED)
                    .order(null)
                    .change(null)
                    .because(why));
        }
        boolean retired = own.arming() != Arming.ARMED && link.spec().paused();
        return retired || !own.phase().mirrors() || own.takingBack() || own.releasing() || own.hold() != null
                ? Optional.empty()
                : Optional.of(new Draft(link, REJOINING, FOLLOWING)
                        .settings(Specs.paused(link.spec(), true), own.agreement())
                        .arming(Arming.SOLO)
                        .because(why));
    }

    /** For a writer that was restored from before it replaced its standby, and has stayed the writer. */
    static Optional<Move> recallReplacement(Link link, @Nullable Link peer) {
        Agreement own = link.state().agreement();
        long since = peer == null ? 0 : peer.state().agreement().ownSince();
        return link.phase() == WRITING && link.state().change() == null && since > own.peerSince()
                ? Optional.of(new Draft(link, WRITING)
                        .settings(link.spec(), own.since(own.ownSince(), since))
                        .because("its standby has replaced the one that it knew"))
                : Optional.empty();
    }

    /** A deposed cluster that missed a change would take writes to the topics and groups that the link has gained. */
    private static Optional<Move> copyMembers(Link deposed, Link writer) {
        Agreement own = deposed.state().agreement();
        if (!writer.state().inOffice()
                || writer.generation() <= deposed.generation()
                || writer.state().agreement().revision() <= own.revision()
                || Specs.sameMembers(deposed.spec(), writer.spec())) {
            return Optional.empty();
        }
        return Optional.of(new Draft(deposed, DEPOSED)
                .settings(Specs.withMembersOf(deposed.spec(), writer.spec()), own)
                .because("the new writer has other topics or groups"));
    }

    private static Move releaseFor(Link link, Link writer) {
        return Transitions.release(link, new Change(Change.Kind.ALTER, writer.spec(), "", "its writer"));
    }

    /** A release that cuts nothing gives way to the writer's later topics, since the controller may refuse its end. */
    private static boolean isOutdated(Link releasing, Link writer) {
        Change change = releasing.state().change();
        return change != null
                && change.kind() == Change.Kind.ALTER
                && releasing.spec().topics().isWithin(change.spec().topics())
                && writer.state().inOffice()
                && writer.generation() == releasing.generation()
                && writer.state().agreement().revision()
                        > releasing.state().agreement().revision()
                && !writer.spec().topics().equals(change.spec().topics());
    }

    /** A standby that lacks the term of the fence has been restored, and no longer holds the final point. */
    static boolean isHandedTo(LinkState standby, LinkState writer) {
        Order order = writer.order();
        return standby.phase() == FOLLOWING
                && writer.generation() == standby.generation() + 1
                && writer.phase().mirrors()
                && order != null
                && order.kind() == FlipReport.Kind.SWITCHOVER
                && standby.term() >= order.fencedTerm();
    }

    /** Whether a cluster that handed over armed hears of a writer that missed that, and failed over instead. */
    static boolean isArmedWrongly(LinkState own, LinkState writer) {
        return own.justHandedOver()
                && own.arming() == Arming.ARMED
                && own.ticket().equals(writer.ticket())
                && !writer.arming().bindsWriter();
    }

    /** Within a term the writer only moves towards ARMED, so old news can neither arm nor disarm wrongly. */
    private static Optional<Move> copyWriter(Link link, Link writer) {
        LinkState own = link.state();
        LinkState theirs = writer.state();
        boolean armed = theirs.arming() == Arming.ARMED;
        boolean newTerm = theirs.term() > own.term()
                || isArmedWrongly(own, theirs)
                || (theirs.term() == own.term() && armed && own.arming() != Arming.ARMED);
        // A restored writer can give the number of a change that it forgot to another.
        int ahead = theirs.agreement().revision() - own.agreement().revision();
        boolean newSettings = ahead > 0 || (ahead == 0 && Specs.isTunedOtherwise(link.spec(), writer.spec()));
        boolean lapsed = !own.protection().degraded() && !own.levelSince().atLeast(theirs.unbrokenSince());
        boolean unvouched = awaitsVouchingInVain(own, theirs);
        if (!newTerm && !newSettings && !lapsed && !unvouched && !needsPin(own, theirs.pin())) {
            return Optional.empty();
        }
        boolean staged = Joining.widens(link.spec(), writer.spec())
                || (own.phase() == FOLLOWING && link.spec().isWithdrawnBy(writer.spec()));
        if (newSettings && !staged && !link.spec().topics().equals(writer.spec().topics())) {
            return Optional.of(releaseFor(link, writer));
        }
        Draft draft = new Draft(link, REJOINING, FOLLOWING);
        if (theirs.pin().edition() > own.pin().edition()) {
            draft.pin(theirs.pin());
        }
        if (lapsed) {
            draft.degrade();
        }
        if (unvouched) {
            draft.ordered(false);
        }
        if (newTerm) {
            draft.term(theirs.term()).arming(armed ? Arming.ARMED : Arming.SOLO);
        }
        if (newSettings) {
            draft.copySettings(writer);
            if (!staged && !Specs.sameMembers(link.spec(), writer.spec())) {
                draft.phase(REJOINING);
            }
        }
        return Optional.of(draft.because(newSettings ? "the writer changed the settings" : "news of the writer"));
    }

    /** As when the news of a handover was late, and the old writer's order had ended by then. */
    private static boolean awaitsVouchingInVain(LinkState own, LinkState theirs) {
        return own.protection().ordered() && own.levelSince().equals(theirs.unbrokenSince()) && !theirs.vouches();
    }

    /** For a pin that the witness has passed on, which works behind a cut line too. */
    static Optional<Move> copyPin(Link link, @Nullable WitnessPin writers) {
        LinkState own = link.state();
        boolean free = own.phase().mirrors() && !own.takingBack() && !own.releasing() && own.hold() == null;
        return free && writers != null && needsPin(own, writers)
                ? Optional.of(new Draft(link, REJOINING, FOLLOWING)
                        .pin(writers)
                        .because("the writer pins another boot of the witness"))
                : Optional.empty();
    }

    /** An unarmed standby relies on no pin, and a new version would restart the steps of its rejoin. */
    private static boolean needsPin(LinkState own, WitnessPin writers) {
        return writers.edition() > own.pin().edition() && (own.arming() == Arming.ARMED || writers.next() != null);
    }
}
