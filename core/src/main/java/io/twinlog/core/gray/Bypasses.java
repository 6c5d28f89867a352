package io.twinlog.core.gray;

import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.Problem;
import java.util.List;

/**
 * The slow brokers that a synchronous link goes round: they fetch, but stay out of its ISRs, and so lead nothing. It is
 * stored with the link, so every leader knows it. See journal/round-a-gray-broker.md.
 */
public record Bypasses(List<Bypass> brokers) {
    public static final String KEY = "bypasses";
    public static final Bypasses NONE = new Bypasses(List.of());

    /** Also where {@code min.insync.replicas} is 1. */
    private static final int FEWEST_IN_SYNC = 2;

    public enum Cause {
        /** It fetched later than the other followers of the same copies. */
        FOLLOWER,
        /** Its copies trailed the writer, while those of most other brokers did not. */
        LEADER
    }

    /** @param calmMs for how long nobody must find it slow before it returns */
    public record Bypass(int broker, Cause cause, long sinceWallMs, long calmMs) {
        public Problem problem() {
            String why = cause == Cause.FOLLOWER
                    ? "it fetched over 300 ms later than the other followers"
                    : "the copies that it led trailed the writer by over 1 s";
            return new Problem(
                    "broker-bypassed",
                    false,
                    "Broker %d is slow: %s. It leads none of the link's partitions, and is out of their in-sync replicas wherever they can spare it."
                            .formatted(broker, why),
                    "Look at its processor, disks and network, and stop no other broker meanwhile. It returns after keeping up for %d s."
                            .formatted(calmMs / 1000));
        }
    }

    public static Bypasses of(LocalCluster cluster, Link link) {
        return cluster.attachment(link.name(), KEY, Bypasses.class).orElse(NONE);
    }

    public boolean has(int broker) {
        return brokers.stream().anyMatch(bypass -> bypass.broker() == broker);
    }

    /** Whether an ISR of that size, which lacks a slow broker, may go on without it. */
    public static boolean isEnough(int inSync, int minInSync) {
        return inSync >= Math.max(FEWEST_IN_SYNC, minInSync);
    }

    /**
     * Whether a broker may be taken out of ISRs now. That moves leaders, which a flip counts on. A rejoin after a failover
     * does not: nobody waits for it, and a broker that cannot copy faster than the writer writes would never let it end.
     */
    public static boolean mayMove(Link link) {
        LinkState state = link.state();
        return link.spec().synchronous()
                && (state.phase() == Phase.FOLLOWING
                        ? state.order() == null
                        : state.phase() == Phase.REJOINING && state.hasRejoinOrder())
                && state.hold() == null
                && state.change() == null;
    }
}
