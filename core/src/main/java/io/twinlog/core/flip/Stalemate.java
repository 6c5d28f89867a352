package io.twinlog.core.flip;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Phase;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Two clusters that reach each other and of which neither will write by itself, as after one was restored. */
final class Stalemate {
    private static final Comparator<Link> FURTHER =
            Comparator.<Link, Boolean>comparing(link -> isWhole(link.state())).thenComparing(Link::generation);

    private Stalemate() {}

    static boolean between(Link one, Link other) {
        return isIdle(one.state())
                && isIdle(other.state())
                && !Reactions.isHandedTo(one.state(), other.state())
                && !Reactions.isHandedTo(other.state(), one.state());
    }

    /**
     * Whether this is the one that should take over. Both clusters come to the same choice. Within a generation, one of
     * them has gone back, and its counters show which. If they do not, a writer has all that its standby has.
     *
     * @param peersStamp null if it has an earlier release, which takes the writer for the one that was restored
     */
    static boolean favours(Link own, long ownStamp, Link peer, @Nullable Long peersStamp) {
        Comparator<Link> fitter = peersStamp == null
                ? FURTHER.thenComparing(link -> link.phase() == Phase.FOLLOWING)
                : FURTHER.thenComparing(link -> link.state().term())
                        .thenComparing(link -> link.state().agreement().revision())
                        .thenComparing(link -> link.equals(own) ? ownStamp : peersStamp)
                        .thenComparing(link -> link.phase() == Phase.DEPOSED);
        return fitter.thenComparing(link -> link.spec().peerClusterId()).compare(own, peer) > 0;
    }

    /** A hold may have sealed the witness, and then ends in a failover. */
    static boolean isIdle(LinkState state) {
        return !state.inOffice()
                && state.hold() == null
                && state.phase() != Phase.PROMOTING
                && !state.takingBack()
                && !state.releasing();
    }

    static boolean isWhole(LinkState state) {
        return state.phase() != Phase.REJOINING || state.justHandedOver() || state.whole();
    }
}
