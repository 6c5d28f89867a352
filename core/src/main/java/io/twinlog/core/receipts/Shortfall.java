package io.twinlog.core.receipts;

import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.mirror.Lineage;

/**
 * Tells when a writer has lost records that the standby may have given receipts for, as after a loss of power. The
 * standby then has the only copy, so it keeps them, and the writer closes the partition.
 */
public final class Shortfall {
    public static final String PROBLEM = "writer-lacks-records";
    public static final String REMEDY = "Run 'twinlog failover --depose-live-writer' on the standby, which has them."
            + " To give them up instead, take the topic out of --zero-loss-topics.";

    private Shortfall() {}

    /**
     * Both sides judge alike. An old writer's suffix beyond the cut was never acknowledged under this promise.
     *
     * @param sharedEnd where the writer's log stops agreeing with the copy
     * @param cut where this generation began; negative if it did not begin with a cut
     */
    public static boolean exists(Link link, String topic, Lineage copy, long sharedEnd, long cut) {
        boolean promised = link.phase().writerSide()
                ? link.state().arming().bindsWriter()
                : link.state().promotable() || link.state().justHandedOver();
        boolean ofThisGeneration = EpochBands.bandOf(copy.position(copy.end()).leaderEpoch()) == link.generation();
        return promised
                && link.spec().zeroLoss().selectsTopic(topic)
                && !copy.isEmpty()
                && sharedEnd < copy.end()
                && (ofThisGeneration || cut < 0 || sharedEnd < cut);
    }
}
