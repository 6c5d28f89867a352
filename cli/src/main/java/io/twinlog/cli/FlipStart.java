package io.twinlog.cli;

import io.twinlog.core.Call;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Operator.DescribeLink;
import io.twinlog.core.call.Operator.ListLinks;
import io.twinlog.core.call.Operator.Progress;
import io.twinlog.core.call.Operator.StartFlip;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.FlipReport.Kind;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/**
 * Orders a flip. If the answer is lost with a broker, the flip can end before the order is repeated, and the cluster
 * then refuses it as the writer. Only the state from before the order tells that from a command to the wrong cluster.
 */
final class FlipStart {
    /** A cluster that is asked until it answers. */
    interface Cluster {
        <R> R insist(Call<R> call) throws InterruptedException;
    }

    private static final Duration REPEAT_WINDOW = Duration.ofMinutes(2);

    private final Cluster cluster;

    FlipStart(Cluster cluster) {
        this.cluster = cluster;
    }

    Progress order(StartFlip order) throws InterruptedException {
        // Read only now, or a flip that someone else made while this one awaited its confirmation would pass for it.
        long askedNanos = System.nanoTime();
        List<Link> before = cluster.insist(new ListLinks()).links();
        long readMs = (System.nanoTime() - askedNanos) / 1_000_000;
        try {
            return cluster.insist(
                    order.after(order.startMs(), order.connectMs() + readMs).withId(UUID.randomUUID()));
        } catch (Refusal refusal) {
            if (order.dryRun() || order.kind() == Kind.REJOIN) {
                throw refusal;
            }
            Link now = cluster.insist(new DescribeLink(order.link())).link();
            if (before.stream().anyMatch(then -> tookOffice(then, now))) {
                return new Progress(now.name(), now.generation(), "reading the report", null);
            }
            if (order.kind() == Kind.SWITCHOVER && justSwitchedOver(now)) {
                return new Progress(now.name(), now.generation(), "already switched over; reading the report", null);
            }
            throw refusal;
        }
    }

    /** A script that retries needs the same report. Later, the command is more likely meant for the other cluster. */
    private boolean justSwitchedOver(Link link) throws InterruptedException {
        return link.state().inOffice()
                && cluster.insist(new Operator.ReadHistory(link.name())).events().stream()
                        .anyMatch(event -> event.generation() == link.generation()
                                && event.report() != null
                                && event.report().kind() == Kind.SWITCHOVER
                                && System.currentTimeMillis() - event.timeMs() < REPEAT_WINDOW.toMillis());
    }

    private static boolean tookOffice(Link then, Link now) {
        return then.spec().id().equals(now.spec().id())
                && !then.state().inOffice()
                && now.state().inOffice()
                && now.generation() > then.generation();
    }
}
