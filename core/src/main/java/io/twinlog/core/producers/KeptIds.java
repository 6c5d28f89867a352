package io.twinlog.core.producers;

import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Order;
import io.twinlog.core.report.FlipReport;

/**
 * The transactional IDs whose open transactions a lossless failover lets go on. It stores them as it opens, since the link may
 * be altered before a late coordinator settles.
 */
public record KeptIds(int generation, NameFilter ids) {
    /** The name of the attachment. */
    public static final String KEY = "kept-ids";

    /** Of the failover that brought the link here. On a standby, of the one that is under way or would be. */
    public static NameFilter of(LocalCluster cluster, Link link) {
        if (link.phase().writerSide()) {
            return cluster.attachment(link.name(), KEY, KeptIds.class)
                    .filter(stored -> stored.generation == link.generation())
                    .map(KeptIds::ids)
                    .orElse(NameFilter.NONE);
        }
        Order order = link.state().order();
        return order != null && order.kind() == FlipReport.Kind.SWITCHOVER
                ? NameFilter.NONE
                : link.spec().failover().keptIds();
    }
}
