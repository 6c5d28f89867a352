package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Doubts;
import io.twinlog.agent.broker.Receipts;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import java.util.concurrent.CompletableFuture;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;

/**
 * Says when a coordinator may act on what its log holds, for one link. The log serves other links and unlinked names too,
 * so it is never closed and its high watermark never held. What rests on it waits instead: answers and markers.
 */
public interface CoordinatorLogs {
    /** Whether the log may lack what the link's standby has. */
    boolean isInDoubt(Link link, Shadow log, int partition);

    /** As {@link Receipts#crossed}, for all that the coordinator can have taken from its log by now. */
    CompletableFuture<Void> crossed(Link link, Shadow log, int partition);

    static CoordinatorLogs of(Broker broker) {
        return new CoordinatorLogs() {
            @Override
            public boolean isInDoubt(Link link, Shadow log, int partition) {
                return broker.service(Doubts.class).isInDoubt(link, log, partition);
            }

            /** A group coordinator shows only what is committed. A transaction coordinator loads to the log's end. */
            @Override
            public CompletableFuture<Void> crossed(Link link, Shadow log, int partition) {
                TopicPartition name = new TopicPartition(log.sourceTopic(), partition);

                Receipts receipts = broker.service(Receipts.class);
                var local =
                        broker.server().replicaManager().onlinePartition(name).flatMap(Partition::log);
                return log == Shadow.TRANSACTIONS && local.isDefined()
                        ? receipts.crossed(link, name, local.get().logEndOffset())
                        : receipts.crossed(link, name);
            }
        };
    }
}
