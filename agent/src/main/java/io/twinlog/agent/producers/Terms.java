package io.twinlog.agent.producers;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.FlipReport;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a promotion's cuts do to transactions. */
record Terms(
        boolean lossy, Set<Long> abortedProducers, boolean keepsTransactions, boolean takenBack, boolean abortsOpen) {
    /** Its leaders abort nothing, and its shadow holds all that a producer was told. */
    private static final Terms ABORTING = new Terms(false, Set.of(), true, false, true);

    /** Null unless a flip has brought the link here. Until it opens, only its driver knows whom the cuts have aborted. */
    static @Nullable Terms of(LinkView view, Link link) {
        Order order = link.state().order();
        if (link.phase() == Phase.PROMOTING && order != null) {
            boolean lossy = order.kind() == FlipReport.Kind.FAILOVER && !order.resumes();
            return link.state().abortsOpen()
                    ? ABORTING
                    : new Terms(lossy, Set.of(), order.keepsTransactions(), order.takesBack(), false);
        }
        return view.cuts(link)
                .map(cuts -> cuts.abortsOpen()
                        ? ABORTING
                        : new Terms(
                                cuts.lossy(),
                                cuts.abortedProducers(),
                                cuts.keepsTransactions(),
                                cuts.takenBack(),
                                false))
                .orElse(null);
    }

    static Terms of(Link link, Steps.SettleTransactions call) {
        Order order = link.state().order();
        return link.state().abortsOpen()
                ? ABORTING
                : new Terms(
                        call.lossy(),
                        call.abortedProducers(),
                        call.keepsTransactions(),
                        order != null && order.takesBack(),
                        false);
    }
}
