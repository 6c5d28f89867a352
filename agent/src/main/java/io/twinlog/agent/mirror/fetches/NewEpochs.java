package io.twinlog.agent.mirror.fetches;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.FetchRequest.PartitionData;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.server.storage.log.FetchParams;
import scala.Tuple2;
import scala.collection.Seq;

/**
 * Brings a copy's leader and followers together soon after each new leader epoch, since no receipt is given until then.
 * Kafka has a follower that learns of the epoch first wait for a second, and one that learns of it last wait out its fetch of
 * other partitions. See journal/turning-round.md.
 */
public final class NewEpochs {
    private static final long NEW_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long LEAST_WAIT_MS = 10;
    /** A wait is this much shorter than the epoch is old. */
    private static final int PATIENCE = 6;

    private final LongSupplier nanos;
    private final Executor workers;
    private final Map<TopicPartition, Epoch> followed = new ConcurrentHashMap<>();
    /** By follower, those in which it has yet to fetch. */
    private final Map<Integer, Map<TopicPartition, Epoch>> awaited = new ConcurrentHashMap<>();

    private record Epoch(int number, long sinceNanos) {}

    public NewEpochs(LongSupplier nanos, Executor workers) {
        this.nanos = nanos;
        this.workers = workers;
    }

    public void follows(TopicPartition name, PartitionRegistration state) {
        followed.put(name, new Epoch(state.leaderEpoch, nanos.getAsLong()));
    }

    public void leads(TopicPartition name, PartitionRegistration state) {
        for (int replica : state.isr) {
            if (replica != state.leader) {
                awaited.computeIfAbsent(replica, absent -> new ConcurrentHashMap<>())
                        .put(name, new Epoch(state.leaderEpoch, nanos.getAsLong()));
            }
        }
    }

    /**
     * On a follower: how long the partitions wait that their leader has refused.
     *
     * @param wake for a fetcher that has no others, and so sleeps for Kafka's whole delay
     */
    public long delayMs(Iterable<TopicPartition> refused, long stockMs, Runnable wake) {
        long delayMs = stockMs;
        for (TopicPartition name : refused) {
            Epoch epoch = followed.get(name);
            delayMs = epoch == null ? delayMs : Math.min(delayMs, waitMs(epoch));
        }
        if (delayMs < stockMs) {
            CompletableFuture.delayedExecutor(delayMs + 2, TimeUnit.MILLISECONDS, workers)
                    .execute(wake);
            // The fetcher counts its delay from a little later, on a busy machine from much later.
            CompletableFuture.delayedExecutor(delayMs + 50, TimeUnit.MILLISECONDS, workers)
                    .execute(wake);
        }
        return delayMs;
    }

    /** On a leader: a follower's fetch, which waits only briefly while partitions are about to join it. */
    public FetchParams shortened(FetchParams fetch, Seq<Tuple2<TopicIdPartition, PartitionData>> partitions) {
        Map<TopicPartition, Epoch> missing = awaited.getOrDefault(fetch.replicaId, Map.of());
        if (missing.isEmpty()) {
            return fetch;
        }
        partitions.foreach(asked -> missing.computeIfPresent(
                asked._1().topicPartition(),
                (name, epoch) -> asked._2().currentLeaderEpoch.equals(Optional.of(epoch.number())) ? null : epoch));
        missing.values().removeIf(this::isOld);
        long waitMs = missing.values().stream().mapToLong(this::waitMs).reduce(fetch.maxWaitMs, Math::min);
        return new FetchParams(
                fetch.replicaId,
                fetch.replicaEpoch,
                waitMs,
                fetch.minBytes,
                fetch.maxBytes,
                fetch.isolation,
                fetch.clientMetadata);
    }

    private long waitMs(Epoch epoch) {
        return isOld(epoch)
                ? Long.MAX_VALUE
                : Math.max(
                        LEAST_WAIT_MS,
                        TimeUnit.NANOSECONDS.toMillis(nanos.getAsLong() - epoch.sinceNanos()) / PATIENCE);
    }

    private boolean isOld(Epoch epoch) {
        return nanos.getAsLong() - epoch.sinceNanos() > NEW_NANOS;
    }

    public void tidy() {
        followed.values().removeIf(this::isOld);
        awaited.values().forEach(missing -> missing.values().removeIf(this::isOld));
    }
}
