package io.twinlog.core.flip;

import io.twinlog.core.call.LeaseCalls.Standing;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Arming;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Serving;
import io.twinlog.core.link.Transfer;
import io.twinlog.core.report.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The protocol's part of a status: what stands between a link and a safe failover. */
final class Diagnosis {
    private final Site site;
    private final Link link;
    private final Contacts contacts;
    private final List<Problem> problems = new ArrayList<>();

    private Diagnosis(Site site, Link link, Contacts contacts) {
        this.site = site;
        this.link = link;
        this.contacts = contacts;
    }

    /** On the writer, {@code promotable} stays false: it speaks of this cluster. */
    static Steps.ProtocolView of(Site site, Link link, Pilot pilot) {
        Contacts contacts = pilot.contacts;
        Diagnosis diagnosis = new Diagnosis(site, link, contacts);
        boolean closed = site.serving().closed();
        if (contacts.isReplaced(link)) {
            diagnosis.blocking(
                    "replaced",
                    "Another cluster has taken this one's place in the link.",
                    "Stop this one. If its successor is gone for good, run 'twinlog link replace-standby --vouch-peer-dead' on the writer.");
        } else {
            diagnosis.checkPhase();
            diagnosis.checkContacts();
        }
        if (closed) {
            diagnosis.blocking(
                    "links-missing", "Clients are turned away, since " + Serving.INCOMPLETE + ".", Serving.COMPLETE_IT);
        } else {
            diagnosis.checkFailover(FailoverOrder.unordered(site, pilot, link));
        }
        diagnosis.checkLimits();
        diagnosis.checkTransfer();
        diagnosis.checkAutoFailover(pilot.withheld());
        Optional<String> doubt =
                link.spec().synchronous() ? Lossless.lastDoubt(site, link, contacts) : Optional.empty();
        doubt.ifPresent(diagnosis::noteDegraded);
        Link peer = contacts.livePeer();
        boolean standby = link.phase().mirrors();
        Renewals renewals = standby ? contacts.renewals() : null;
        return new Steps.ProtocolView(
                link,
                link.state().standsReady()
                        && !closed
                        && Generations.allowFailover(link.generation())
                        && !contacts.controllerLine.fails(),
                peer == null ? null : peer.state(),
                List.of(contacts.peerLine.health("peer"), contacts.witness.line.health("witness")),
                diagnosis.problems,
                pilot.activity(),
                standby ? contacts.witness.quietMs() : null,
                renewals == null ? null : renewals.quietMs(),
                renewals == null ? null : Math.max(0, -renewals.leftMs()),
                doubt.orElse(null));
    }

    private void noteDegraded(String doubt) {
        problems.add(
                new Problem(
                        "degraded",
                        false,
                        "A failover would not be lossless, and needs --accept-loss, since " + doubt + ".",
                        isDisarmed()
                                ? "That lasts until the link is armed, and the standby has caught up."
                                : "That ends by itself once both clusters and the witness answer, and the standby has caught up."));
    }

    private boolean isDisarmed() {
        return link.state().disarmed() || (link.phase() == Phase.FOLLOWING && contacts.peerIs(LinkState::disarmed));
    }

    private void checkJoining() {
        LinkState state = link.state();
        if (state.takingBack()) {
            blocking("flipping", "A flip is under way.", "Wait for it to end.");
        } else if (!Stalemate.isWhole(state)) {
            blocking("joining", "This standby does not hold a whole copy yet.", "Wait for it to catch up.");
        } else {
            problems.add(new Problem(
                    "joining",
                    !state.mayFailOver() || !contacts.peerLine.fails(),
                    state.whole()
                            ? "This standby is taking in a change of the link."
                            : state.standsReady()
                                    ? "This cluster has handed over. A failover works, but a switchover must wait until it has rejoined."
                                    : "This cluster has handed over, and has yet to rejoin.",
                    "Wait for that, and resume the link if it is paused. If the writer is lost, fail over here."));
        }
    }

    private void checkPhase() {
        Link other = contacts.livePeer();
        if (other != null && Stalemate.between(link, other)) {
            blocking(
                    "stalemate",
                    "Neither cluster writes, and neither will by itself. One may have been restored from a backup.",
                    contacts.isFitter(link, other)
                            ? "This one has the later copy: run 'twinlog failover' here."
                            : "The other one has the later copy: fail over there.");
            return;
        }
        if (isDisarmed()) {
            blocking(
                    "disarmed",
                    "The link is disarmed, so the standby cannot be promoted.",
                    "Once the standby and the witness are back, run 'twinlog link arm' on the writer.");
            return;
        }
        boolean armed = link.state().arming() == Arming.ARMED;
        switch (link.phase()) {
            case DEPOSED ->
                blocking(
                        "deposed",
                        "The other cluster has taken over as the writer.",
                        other != null
                                ? "Run 'twinlog rejoin' here."
                                : "Bring it back and rejoin. If it is lost, run 'twinlog failover --vouch-peer-dead' here.");
            case REJOINING -> checkJoining();
            case FENCED, PROMOTING ->
                blocking(
                        "flipping",
                        "A flip is under way.",
                        WitnessSeal.isOutOfReach(link, contacts)
                                ? "The witness has restarted, so it waits for the old writer. If that is lost, run 'twinlog failover --vouch-peer-dead' here."
                                : "Wait for it to end.");
            case FOLLOWING -> {
                if (!armed) {
                    blocking(
                            "unarmed", "The writer has not armed this standby.", "See 'twinlog status' on the writer.");
                }
            }
            case WRITING -> {
                if (!contacts.peerLacksLink() && (!armed || contacts.peerIs(peer -> !peer.standsReady()))) {
                    blocking(
                            "unarmed",
                            "The other cluster cannot be promoted yet.",
                            "If it is an old writer, run 'twinlog rejoin' there; otherwise wait for it to catch up.");
                }
            }
        }
    }

    /** A silent writer is what a failover is for, so on the standby it blocks nothing. */
    private void checkContacts() {
        boolean writer = link.state().inOffice();
        boolean witness = contacts.witness.line.answers();
        if (!witness) {
            blocking(
                    "witness-silent",
                    "The witness does not answer (" + contacts.witness.line.error() + ").",
                    "Start it, or name a new one with 'twinlog link alter --witness'.");
        }
        if (link.phase().mirrors() && contacts.controllerLine.fails()) {
            blocking(
                    "no-controller",
                    "This cluster's controller does not answer (" + contacts.controllerLine.error()
                            + "), so it cannot be promoted.",
                    "Start a majority of its controllers.");
        }
        if (contacts.witness.isOneOfTwo()) {
            blocking(
                    "two-witnesses",
                    "The two clusters reach different witnesses, so a seal would not stop the writer.",
                    "Stop the witness that should not run, or correct the address with 'twinlog link alter --witness'.");
        }
        UUID boot = contacts.witness.boot();
        if (writer && boot != null && link.state().arming().bindsWriter() && !site.isSealedBy(link, boot)) {
            blocking(
                    "witness-unpinned",
                    "The witness has restarted, and the clusters have yet to agree on it.",
                    "That takes seconds once both reach it, or 35 s if a broker of the writer is down.");
        }
        if (!contacts.peerLine.answers()) {
            problems.add(new Problem(
                    "peer-silent",
                    writer,
                    "The other cluster does not answer (" + contacts.peerLine.error() + ").",
                    writer ? "Bring it back." : "Bring it back, or run 'twinlog failover' if it was the writer."));
        } else if (contacts.peerLacksLink()) {
            blocking(
                    "peer-unlinked",
                    "The other cluster does not have this link, so this one may hold the only copy.",
                    writer
                            ? "Run 'twinlog link replace-standby' here."
                            : "Unless it still serves the applications, run 'twinlog failover' here and replace it.");
        }
        if (cutOff()) {
            blocking(
                    "no-lease",
                    "Neither the standby nor the witness renews the leases, so writes are refused.",
                    contacts.livePeer() != null
                            ? "Start the witness, or rejoin the other cluster."
                            : "Bring one back, or run 'twinlog continue-alone --vouch-peer-dead' if the standby is dead.");
        } else if (writer
                && link.state().arming().grantsItself()
                && !contacts.writesAlone(link)
                && !contacts.hasLiveStandby()) {
            problems.add(new Problem(
                    "witness-only",
                    false,
                    "This cluster may have restarted from a backup, so only the witness renews its leases.",
                    "Keep the witness running until the standby is back."));
        }
    }

    /** By the rule of the command itself. A silent witness, and a second one, are named already. */
    private void checkFailover(FailoverOrder failover) {
        Standing witness = contacts.witness.standing();
        if (link.state().mayFailOver()
                && !link.state().takingBack()
                && witness != null
                && !contacts.witness.isOneOfTwo()) {
            failover.objection(witness)
                    .ifPresent(reason -> blocking(
                            "failover-refused",
                            "A failover would be refused, since " + reason + ".",
                            "Bring the writer back. If it is lost, the refusal says how to go on."));
        }
    }

    private boolean cutOff() {
        return link.state().inOffice()
                && !contacts.writesAlone(link)
                && !(contacts.witness.knowsPeer(link) && link.state().pin().admits(contacts.witness.boot()))
                && !contacts.hasLiveStandby();
    }

    private void checkAutoFailover(@Nullable String withheld) {
        String ailment = link.state().inOffice()
                ? contacts.ownAilment()
                : contacts.peerIs(LinkState::inOffice) ? contacts.peersAilment() : null;
        if (ailment != null) {
            problems.add(new Problem(
                    "writer-ailing",
                    false,
                    "The writer renews its lease, but " + ailment + ". No failover starts by itself.",
                    "Repair it, or run 'twinlog failover --depose-live-writer' on the standby."));
        }
        if (withheld != null) {
            problems.add(new Problem(
                    "failover-withheld",
                    false,
                    "The writer has stopped renewing its lease. This cluster is " + withheld + ".",
                    "Bring the writer back, or run 'twinlog failover' here."));
        }
        FailoverPolicy policy = link.spec().failover();
        Long maxLossMs = policy.maxLossMs();
        if (policy.automatic() != FailoverPolicy.Mode.OFF
                && !link.spec().synchronous()
                && maxLossMs != null
                && maxLossMs <= policy.leaseMs()) {
            problems.add(new Problem(
                    "max-loss-too-low",
                    false,
                    "A writer that is cut off goes on for a lease, so no failover is known to lose less than "
                            + policy.leaseMs() + " ms, and none starts by itself.",
                    "Raise --max-loss or lower --lease with 'twinlog link alter'."));
        }
    }

    private void checkTransfer() {
        Transfer transfer = link.state().transfer();
        if (transfer != null) {
            boolean waits = transfer.stage() == Transfer.Stage.ASKED && !contacts.peerLine.answers();
            problems.add(new Problem(
                    "names-moving",
                    waits,
                    "Names are moving from link " + transfer.from().name() + " to link "
                            + transfer.to().name()
                            + (waits ? ". They are closed until the standby says whether they have." : "."),
                    waits
                            ? "Bring it back. If it is dead, run 'twinlog link move --vouch-peer-dead' here."
                            : "Wait for that to end."));
        }
    }

    private void checkLimits() {
        Generations.problem(link.generation()).ifPresent(problems::add);
        Logbook.unfinishedCuts(site, link)
                .ifPresent(cuts -> blocking(
                        "pending-cuts",
                        cuts.pending().size() + " partitions have been closed since the last flip.",
                        link.spec().withdrawn().isPresent()
                                ? "Topics that were joining stay on the old writer when it rejoins. If it is lost, open them as 'cut-stuck' says. For the others, start their brokers."
                                : "Start their brokers; they then open by themselves."));
    }

    private void blocking(String code, String text, String remedy) {
        problems.add(new Problem(code, true, text, remedy));
    }
}
