package io.twinlog.core.flip;

import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.link.Arming;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Members;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Protection.Stage;
import io.twinlog.core.point.Bases;
import io.twinlog.core.producers.Settled;
import io.twinlog.core.sync.Names;
import java.util.List;
import java.util.Optional;

/** When a link may give or take names: it is at rest, and protected. Each obstacle completes "since ...". */
final class TransferRules {
    private static final String CHECK = "; wait until 'twinlog check' on the standby passes";

    private TransferRules() {}

    /** On the writer, of each link. */
    static Optional<String> ofWriter(Site site, Contacts contacts, Link link) {
        LinkState state = link.state();
        String it = "link '" + link.name() + "'";
        if (link.phase() != Phase.WRITING) {
            return Optional.of("this cluster does not write " + it + "; give the command to the writer, and first"
                    + " switch both links over to the same cluster");
        }
        if (state.change() != null || link.spec().hasJoining()) {
            return Optional.of(it + " is being changed, or has topics in their first copy" + CHECK);
        }
        if (link.spec().paused() || state.disarmed()) {
            return Optional.of(it + " is paused or disarmed; run 'twinlog link resume' or 'arm'");
        }
        if (!site.absentBrokers().isEmpty()) {
            return Optional.of("the brokers " + site.absentBrokers() + " are down; start or unregister them");
        }
        if (Logbook.unfinishedCuts(site, link).isPresent() || Settled.isOwed(site.cluster, link)) {
            return Optional.of(it + " has partitions or coordinators that missed its last flip; start their brokers");
        }
        Link standby = contacts.livePeer();
        if (standby == null || !contacts.witness.line.answers()) {
            return Optional.of("the " + (standby == null ? "standby" : "witness") + " of " + it
                    + " does not answer; bring it back");
        }
        if (site.cluster.protocolWith(link) < ProtocolVersion.SEVENTH) {
            return Optional.of("a node or the witness of " + it + " has not shown that it runs release 0.6.0 or later");
        }
        if (site.logs.isRestored(link) || site.logs.mayBeShort(link).isPresent()) {
            return Optional.of("the writer of " + it + " may lack records; see 'twinlog check'");
        }
        boolean holds = !link.spec().synchronous() || state.protection().stage() == Stage.HOLDING;
        return state.arming() == Arming.ARMED && holds
                ? ofPair(link, standby)
                : Optional.of(unprotected(link, standby));
    }

    /** On either cluster, of a link's two sides. */
    static Optional<String> ofPair(Link writer, Link standby) {
        LinkState own = standby.state();
        LinkState theirs = writer.state();
        if (!own.promotable()
                || own.hold() != null
                || !own.ticket().equals(theirs.ticket())
                || (writer.spec().synchronous()
                        && (own.protection().stage() != Stage.LEVEL
                                || !own.levelSince().equals(theirs.unbrokenSince())))) {
            return Optional.of(unprotected(writer, standby));
        }
        return own.agreement().revision() == theirs.agreement().revision()
                        && own.moves() == theirs.moves()
                        && Members.of(standby.spec()).equals(Members.of(writer.spec()))
                ? Optional.empty()
                : Optional.of("the standby has yet to take the last change of link '" + writer.name() + "'" + CHECK);
    }

    private static String unprotected(Link link, Link standby) {
        return "link '" + link.name() + "' is not protected"
                + (standby.phase() == Phase.DEPOSED ? "; run 'twinlog rejoin' on the other cluster" : CHECK);
    }

    /** On the standby, of each link. */
    static Optional<String> ofStandby(Site site, Link writer, Link standby) {
        List<String> leaderless = site.cluster.leaderless(standby);
        if (!leaderless.isEmpty()) {
            return Optional.of("no broker of the standby leads " + Names.some(leaderless) + "; start their brokers");
        }
        if (!standby.state().inOrder() && Bases.of(site.cluster, standby).isPresent()) {
            return Optional.of("link '" + standby.name() + "' has yet to get a recovery point; try again in a moment");
        }
        return ofPair(writer, standby);
    }

    /** A topic's leader epochs lie in its link's band, and cannot go back. */
    static Optional<String> ofGenerations(Link from, Link to) {
        Link behind = from.generation() < to.generation() ? from : to;
        int flips = Math.abs(from.generation() - to.generation());
        return flips == 0
                ? Optional.empty()
                : Optional.of("they are in the generations " + from.generation() + " and " + to.generation()
                        + "; switch link '" + behind.name() + "' over " + (flips == 1 ? "once" : flips + " times")
                        + (flips % 2 == 0 ? ", there and back" : "") + ", and give the command to their writer");
    }
}
