package io.twinlog.core.flip;

import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Arming;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The protocol's part of a status: what stands between a link and a safe failover. */
final class Diagnosis {
    /** At one flip a day, this is more than a year's notice. */
    private static final int GENERATIONS_OF_NOTICE = 400;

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
        diagnosis.checkPhase();
        diagnosis.checkContacts();
        diagnosis.checkLimits();
        Link peer = contacts.peerLine.answers() && !contacts.peerLacksLink() ? contacts.peer() : null;
        boolean standby = link.phase().mirrors();
        Renewals renewals = standby ? contacts.renewals() : null;
        return new Steps.ProtocolView(
                link,
                link.state().promotable() && !contacts.controllerLine.fails(),
                peer == null ? null : peer.state(),
                List.of(contacts.peerLine.health("peer"), contacts.witnessLine.health("witness")),
                diagnosis.problems,
                pilot.activity(),
                standby ? contacts.witnessQuietMs() : null,
                renewals == null ? null : renewals.quietMs(),
                renewals == null ? null : Math.max(0, -renewals.leftMs()));
    }

    private void checkPhase() {
        boolean armed = link.state().arming() == Arming.ARMED;
        switch (link.phase()) {
            case DEPOSED ->
                blocking("deposed", "The other cluster has taken over as the writer.", "Run 'twinlog rejoin' here.");
            case REJOINING ->
                blocking("joining", "This standby does not hold a whole copy yet.", "Wait for it to catch up.");
            case DRAINING, FENCED, PROMOTING -> blocking("flipping", "A flip is under way.", "Wait for it to end.");
            case FOLLOWING -> {
                if (!armed) {
                    blocking(
                            "unarmed", "The writer has not armed this standby.", "See 'twinlog status' on the writer.");
                }
            }
            case WRITING -> {
                if (!armed || contacts.peerIs(peer -> !peer.promotable())) {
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
        boolean witness = contacts.witnessLine.answers();
        if (!witness) {
            blocking(
                    "witness-silent",
                    "The witness does not answer (" + contacts.witnessLine.error() + ").",
                    "Start it, or name a new one with 'twinlog link alter --witness'.");
        }
        if (link.phase().mirrors() && contacts.controllerLine.fails()) {
            blocking(
                    "no-controller",
                    "This cluster's controller does not answer (" + contacts.controllerLine.error()
                            + "), so it cannot be promoted.",
                    "Start a majority of its controllers.");
        }
        if (contacts.witnessesDiffer()) {
            blocking(
                    "two-witnesses",
                    "The two clusters reach different witnesses, so a seal would not stop the writer.",
                    "Stop the witness that should not run, or correct the address with 'twinlog link alter --witness'.");
        }
        if (!contacts.peerLine.answers()) {
            problems.add(new Problem(
                    "peer-silent",
                    writer,
                    "The other cluster does not answer (" + contacts.peerLine.error() + ").",
                    writer ? "Bring it back." : "Bring it back, or run 'twinlog failover' if it was the writer."));
        } else if (contacts.peerLacksLink()) {
            blocking("peer-unlinked", "The other cluster does not have this link.", "Delete it and create it again.");
        }
        if (cutOff()) {
            blocking(
                    "no-lease",
                    "Neither the standby nor the witness renews the leases, so writes are refused.",
                    "Bring one back, or run 'twinlog continue-alone --vouch-peer-dead' if the standby is dead.");
        }
    }

    private boolean cutOff() {
        return link.state().inOffice()
                && !link.state().arming().grantsItself()
                && !contacts.witnessKnowsPeer(link)
                && (!contacts.peerLine.answers() || contacts.peerLacksLink());
    }

    static Optional<Problem> generationsLeft(int generation) {
        int left = EpochBands.LAST_GENERATION - generation;
        String text = "The link can flip only " + left + " more times.";
        return left > GENERATIONS_OF_NOTICE
                ? Optional.empty()
                : Optional.of(
                        new Problem("generations", left <= 0, text, "Move its traffic to new topics in a new link."));
    }

    private void checkLimits() {
        generationsLeft(link.generation()).ifPresent(problems::add);
        Logbook.unfinishedCuts(site, link)
                .ifPresent(cuts -> blocking(
                        "pending-cuts",
                        cuts.pending().size() + " partitions have been closed since the last flip.",
                        "Start their brokers; they then open by themselves."));
    }

    private void blocking(String code, String text, String remedy) {
        problems.add(new Problem(code, true, text, remedy));
    }
}
