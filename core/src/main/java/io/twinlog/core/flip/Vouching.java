package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Protection;
import io.twinlog.core.point.Bases;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Begins and ends a writer's word that nothing has passed its receipt. It runs beside a state's other work. */
final class Vouching {
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    private final Job job;
    private final Link link;
    private final LinkState state;

    Vouching(Job job) {
        this.job = job;
        link = job.link;
        state = link.state();
    }

    void start() {
        if (state.stopping()) {
            job.retry(this::nobodyVouches).thenCompose(silent -> job.commit(Transitions.stopped(link)));
        } else if (link.phase() == Phase.WRITING
                && state.protection().stage() == Protection.Stage.HOLDING
                && !state.protection().ordered()
                && state.change() == null
                && job.site.cluster.ordersAfter().isPresent()) {
            beginOnceBusy();
        }
    }

    /** Only transactions make a recovery point costly, and only a point shows what a standby has lost with its power. */
    private void beginOnceBusy() {
        (job.site.orders(link) ? isBusy() : completedFuture(false)).thenAccept(busy -> {
            if (busy) {
                job.commit(Transitions.vouch(link));
            } else {
                job.sleep(LOOK_EVERY).thenRun(this::beginOnceBusy);
            }
        });
    }

    private CompletableFuture<Boolean> isBusy() {
        int least = job.site.cluster.ordersAfter().orElse(Integer.MAX_VALUE);
        return Rounds.askAll(job.site, new Bases.CountTransactions(link.at()), Site.QUICK)
                .handle((brokers, silence) -> silence == null
                        && brokers.stream().mapToLong(Bases.Ended::count).sum() >= least);
    }

    /** A fenced broker can live on. If nobody has taken its coordinator over, it can decide a commit whose records have passed. */
    private CompletableFuture<Done> nobodyVouches() {
        boolean doubted = !Bases.unheardCoordinators(job.site.cluster, link).isEmpty();
        return Rounds.confirmView(job.site, link.at())
                .thenCompose(live -> doubted ? standbyHasLeftTheOrder() : completedFuture(Done.DONE));
    }

    private CompletableFuture<Done> standbyHasLeftTheOrder() {
        return job.contacts.exchange(link, true).thenCompose(news -> {
            Link standby = news.link();
            if (standby == null || standby.state().protection().ordered()) {
                throw new NoAnswer("a transaction log has no leader, and the standby may still believe its last");
            }
            return job.call(Address.peer(link.spec()), new DriverCalls.ConfirmWithLive(standby.at()), Site.LONG);
        });
    }
}
