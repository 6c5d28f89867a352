package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.PartitionId;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Puts what a failover has kept on the brokers' disks before it opens, since no other region may have it any more. */
final class DurableCuts {
    private final Job job;
    private final Stragglers stragglers;
    private final Set<Integer> leaders;
    private final Steps.SyncLogs step;
    private final Set<Integer> asked = new HashSet<>();

    /** @param leaders the brokers that have made cuts, which are waited for until Kafka gives them up */
    DurableCuts(Job job, Stragglers stragglers, Set<Integer> leaders, @Nullable Set<PartitionId> only) {
        this.job = job;
        this.stragglers = stragglers;
        this.leaders = leaders;
        step = new Steps.SyncLogs(job.link.at(), job.site.randomIds.get(), only);
    }

    CompletableFuture<?> make() {
        job.doing("syncing the logs");
        return job.timed(
                "sync",
                () -> Futures.all(new TreeSet<>(job.site.cluster.liveBrokers())
                        .stream().map(broker -> job.retry(() -> ask(broker))).toList()));
    }

    private CompletableFuture<Done> ask(int broker) {
        if (!job.site.cluster.liveBrokers().contains(broker) && !isDriver(broker)) {
            return completedFuture(Done.DONE);
        }
        CompletableFuture<Done> synced = job.call(new Address.Broker(broker), step, Site.QUICK)
                .exceptionally(failure -> {
                    throw new NoAnswer("broker " + broker + " has not finished; stop it if its disks hang");
                });
        if (leaders.contains(broker) || isDriver(broker)) {
            return synced;
        }
        // One that has greeted before may have died since.
        Stragglers known = asked.add(broker) ? stragglers : new Stragglers(job.site);
        return known.unlessSilent(broker, synced)
                .exceptionallyCompose(failure ->
                        known.isSilent(broker).thenCompose(silent -> silent ? completedFuture(Done.DONE) : synced));
    }

    private boolean isDriver(int broker) {
        return broker == job.site.cluster.brokerId();
    }
}
