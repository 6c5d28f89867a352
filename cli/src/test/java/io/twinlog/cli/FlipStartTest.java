package io.twinlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.Call;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.FlipReport.Kind;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FlipStartTest {
    private static final Refusal REFUSAL = new Refusal("refused");
    private static final LinkSpec SPEC = new LinkSpec(
            "pay",
            new UUID(0, 1),
            "peer",
            List.of(),
            "witness",
            NameFilter.ALL,
            NameFilter.ALL,
            NameFilter.ALL,
            List.of(),
            0,
            false);

    @Test
    void aFlipThatEndedWhileItsAnswerWasLostIsFollowed() throws InterruptedException {
        Operator.Progress progress = refused(link(Phase.FOLLOWING, 3), link(Phase.WRITING, 4), false);

        assertThat(progress.link()).isEqualTo("pay");
        assertThat(progress.generation()).isEqualTo(4);
    }

    @Test
    void aClusterThatWasTheWriterAlreadyIsRefused() {
        assertThatThrownBy(() -> refused(link(Phase.WRITING, 4), link(Phase.WRITING, 4), false))
                .isSameAs(REFUSAL);
    }

    @Test
    void aClusterThatStayedTheStandbyIsRefused() {
        assertThatThrownBy(() -> refused(link(Phase.REJOINING, 3), link(Phase.FOLLOWING, 4), false))
                .isSameAs(REFUSAL);
    }

    @Test
    void aDryRunNeverReportsAFlipThatHappened() {
        assertThatThrownBy(() -> refused(link(Phase.FOLLOWING, 3), link(Phase.WRITING, 4), true))
                .isSameAs(REFUSAL);
    }

    @Test
    void anotherOperatorsFlipBeforeTheOrderIsNotTakenForThisOne() {
        Refusing cluster = new Refusing(link(Phase.FOLLOWING, 3), link(Phase.WRITING, 4));
        FlipStart start = new FlipStart(cluster);
        cluster.now = cluster.after;

        assertThatThrownBy(() -> start.order(failover(false))).isSameAs(REFUSAL);
    }

    private static Link link(Phase phase, int generation) {
        return new Link(SPEC, new LinkState(1, phase, generation));
    }

    private static Operator.Progress refused(Link before, Link after, boolean dryRun) throws InterruptedException {
        return new FlipStart(new Refusing(before, after)).order(failover(dryRun));
    }

    private static Operator.StartFlip failover(boolean dryRun) {
        return new Operator.StartFlip(null, Kind.FAILOVER, dryRun, 0, false);
    }

    /** Refuses the order, and is in another state from then on. */
    private static final class Refusing implements FlipStart.Cluster {
        Link now;
        final Link after;

        Refusing(Link before, Link after) {
            this.now = before;
            this.after = after;
        }

        @Override
        @SuppressWarnings("unchecked")
        public <R> R insist(Call<R> call) {
            if (call instanceof Operator.StartFlip) {
                now = after;
                throw REFUSAL;
            }
            return call instanceof Operator.ListLinks
                    ? (R) new Store.Links(List.of(now))
                    : (R) new Operator.LinkInfo(now, List.of());
        }
    }
}
