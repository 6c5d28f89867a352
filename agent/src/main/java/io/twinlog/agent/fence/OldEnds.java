package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.producers.Recent;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/** Tells the answers that may give an old writer's own end. Its log can catch up between Kafka's look and the answer's leaving. */
final class OldEnds {
    private static final int MAX_REMEMBERED = 100_000;

    private record Rejoined(UUID link, int generation, TopicPartition partition) {}

    private final Broker broker;

    /** When each log was first seen to follow the new writer. */
    private final Recent<Rejoined, Long> seenNanos = new Recent<>(MAX_REMEMBERED);

    OldEnds(Broker broker) {
        this.broker = broker;
    }

    /** An old writer may have lost records with its power that a lossless failover has kept. Its end then tells of no truncation. */
    boolean mayBeShort(Request request, @Nullable Link link, TopicPartition partition) {
        return link != null
                && link.spec().synchronous()
                && (link.phase() == Phase.DEPOSED || mayPrecedeTruncation(request, link, partition));
    }

    boolean mayPrecedeTruncation(Request request, @Nullable Link link, TopicPartition partition) {
        if (link == null || link.phase() != Phase.REJOINING || !link.state().hasRejoinOrder()) {
            return false;
        }
        if (SuffixAnswers.awaitsTruncation(broker, link, partition) || isMidAppend(partition)) {
            return true;
        }
        Rejoined log = new Rejoined(link.spec().id(), link.generation(), partition);
        Long seen = seenNanos.get(log);
        if (seen == null) {
            seenNanos.put(log, System.nanoTime());
        }
        return seen == null || seen - request.startTimeNanos() > 0;
    }

    /** Kafka files the epochs of all that it appends before the log's end moves. */
    private boolean isMidAppend(TopicPartition partition) {
        var log = broker.server().replicaManager().localLog(partition);
        return log.isDefined()
                && log.get()
                        .leaderEpochCache()
                        .latestEntry()
                        .filter(epoch -> epoch.startOffset() > log.get().logEndOffset())
                        .isPresent();
    }
}
