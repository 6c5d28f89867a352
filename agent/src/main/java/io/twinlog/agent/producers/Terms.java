package io.twinlog.agent.producers;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.FlipReport;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a promotion's cuts do to transactions. */
record Terms(boolean lossy, Set<Long> abortedProducers, boolean keepsTransactions, boolean takenBack) {
    /** Null unless a flip has brought the link here. Until it opens, only its driver knows whom the cuts have aborted. */
    static @Nullable Terms of(LinkView view, Link link) {
        Order order = link.state().order();
        if (link.phase() == Phase.PROMOTING && order != null) {
            boolean lossy = order.kind() == FlipReport.Kind.FAILOVER && !order.resumes();
            return new Terms(lossy, Set.of(), order.keepsTransactions(), order.takesBack());
        }
        return view.cuts(link)
                .map(cuts ->
                        new Terms(cuts.lossy(), cuts.abortedProducers(), cuts.keepsTransactions(), cuts.takenBack()))
                .orElse(null);
    }
}
