package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The old writer of a large synchronous link copies at its old leader epochs, and raises them once the clients have crossed.
 * That work grows with the partitions, and the new writer's first writes would wait for it. Whatever ends the rejoin still
 * raises them all first. See journal/prepared-switchover.md.
 */
public final class LateRaise {
    private static final int HEAD_START_MS_A_PARTITION = 2;
    private static final int LONGEST_HEAD_START_MS = 5000;

    /** A copy stands still until each of its replicas has applied its slice, so a slice must be soon done. */
    private static final int MOST_SLICES = 25;

    private static final int LEAST_SLICE = 200;
    private static final Duration BETWEEN_SLICES = Duration.ofMillis(100);

    private LateRaise() {}

    /** A follower of release 0.5.1 takes no batch above its leader's epoch. */
    public static boolean applies(LocalCluster cluster, Link link) {
        return link.state().turnsRound()
                && !link.state().takingBack()
                && cluster.isLarge(link)
                && cluster.protocolWith(link) >= ProtocolVersion.SEVENTH;
    }

    /** For how long the old writer only copies, since its other work would hold up clients. */
    public static Duration headStart(LocalCluster cluster, Link link) {
        return applies(cluster, link)
                ? Duration.ofMillis(
                        Math.min(LONGEST_HEAD_START_MS, (long) HEAD_START_MS_A_PARTITION * cluster.partitions(link)))
                : Duration.ZERO;
    }

    /** Proves nothing: the raise of all follows, and takes what is left. */
    static CompletableFuture<Done> run(Job job) {
        LocalCluster cluster = job.site.cluster;
        if (!applies(cluster, job.link)) {
            return completedFuture(Done.DONE);
        }
        job.doing("copying, while the clients cross");
        int partitions = cluster.partitions(job.link);
        int slice = Math.max(LEAST_SLICE, partitions / MOST_SLICES);
        Store.RaiseSomeEpochs call = new Store.RaiseSomeEpochs(job.link.at(), slice);
        CompletableFuture<Done> raised = job.sleep(headStart(cluster, job.link));
        for (int left = partitions; left > 0; left -= slice) {
            raised = raised.thenCompose(turn -> job.retry(() -> job.call(Address.CONTROLLER, call, Site.LONG)))
                    .thenCompose(stored -> job.sleep(BETWEEN_SLICES));
        }
        return raised;
    }
}
