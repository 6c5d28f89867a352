package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.log.Internals;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.link.Link;
import io.twinlog.core.waits.Stopwatch;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.server.replica.Replica;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** The {@link Stopwatch} of each linked log that this broker leads, on either side and in either mode. */
final class Stopwatches {
    private record Timed(String link, Partition partition, int leaderEpoch, Stopwatch watch) {
        boolean stands() {
            return partition.isLeader()
                    && partition.getLeaderEpoch() == leaderEpoch
                    && partition.log().isDefined();
        }
    }

    private record Followers(Partition partition, Map<Integer, Replica> replicas) implements Stopwatch.Followers {
        @Override
        public Set<Integer> inSync() {
            Set<Integer> ids = new HashSet<>(partition.partitionState().isr());
            ids.retainAll(replicas.keySet());
            return ids;
        }

        @Override
        public long end(int follower) {
            Replica replica = replicas.get(follower);
            return replica == null ? -1 : replica.stateSnapshot().logEndOffset();
        }
    }

    private final Broker broker;
    private final Map<TopicPartition, Timed> logs = new ConcurrentHashMap<>();

    Stopwatches(Broker broker) {
        this.broker = broker;
    }

    /** Kafka works its high watermark out after each append, and after each fetch that took a follower further. */
    void look(Link link, UnifiedLog log, long wantedWatermark) {
        Timed timed = logs.get(log.topicPartition());
        if (timed != null && timed.stands() && timed.link().equals(link.name())) {
            boolean awaitsReceipts = link.spec().synchronous() && link.state().inOffice();
            timed.watch().look(log.logEndOffset(), wantedWatermark, awaitsReceipts, System.nanoTime());
        } else {
            Logs.partition(broker, log.topicPartition()).ifPresent(partition -> begin(link, partition, log));
        }
    }

    private void begin(Link link, Partition partition, UnifiedLog log) {
        Stopwatch watch = new Stopwatch(
                broker.waits().of(link.name()),
                new Followers(partition, Internals.followers(partition)),
                log.logEndOffset(),
                System.nanoTime());
        logs.put(log.topicPartition(), new Timed(link.name(), partition, partition.getLeaderEpoch(), watch));
    }

    /** @param from null for a broker of release 0.5.1 */
    void received(Partition partition, long end, @Nullable Integer from) {
        Timed timed = logs.get(partition.topicPartition());
        if (timed != null) {
            timed.watch().received(end, from, System.nanoTime());
        }
    }

    void tidy() {
        logs.values()
                .removeIf(timed -> !timed.stands()
                        || broker.view().linkOfTopic(timed.partition().topic()) == null);
    }
}
