package io.twinlog.core.flip;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Phase;
import java.util.Comparator;

/** Two clusters that reach each other and of which neither will write by itself, as after one was restored. */
final class Stalemate {
    /** A standby has all that a restored writer of its generation has, and more. */
    private static final Comparator<Link> FITTER = Comparator.<Link, Boolean>comparing(link -> isWhole(link.state()))
            .thenComparing(Link::generation)
            .thenComparing(link -> link.phase() == Phase.FOLLOWING)
            .thenComparing(link -> link.spec().peerClusterId());

    private Stalemate() {}

    static boolean between(Link one, Link other) {
        return isIdle(one.state())
                && isIdle(other.state())
                && !Transitions.isHandedTo(one.state(), other.state())
                && !Transitions.isHandedTo(other.state(), one.state());
    }

    /** Whether this is the one that should take over. Both clusters come to the same choice. */
    static boolean favours(Link own, Link peer) {
        return FITTER.compare(own, peer) > 0;
    }

    private static boolean isIdle(LinkState state) {
        return !state.inOffice() && state.phase() != Phase.PROMOTING && !state.takingBack() && !state.releasing();
    }

    static boolean isWhole(LinkState state) {
        return state.phase() != Phase.REJOINING || state.justHandedOver();
    }
}
