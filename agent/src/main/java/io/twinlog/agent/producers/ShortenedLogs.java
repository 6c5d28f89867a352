package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Doubts;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.producers.Recent;
import org.apache.kafka.common.TopicPartition;

/**
 * A coordinator's log that may have lost its end would issue an epoch twice, and a dead instance's open record would pass for
 * part of its successor's commit. So each ID's next instance gets a new producer ID. See journal/bugs/epoch-issued-twice.md.
 */
final class ShortenedLogs {
    private static final int MAX_REMEMBERED = 100_000;

    private final Broker broker;

    /** By transactional ID, the last loss before it was renewed. One that is forgotten is only renewed again. */
    private final Recent<String, Integer> renewedAfter = new Recent<>(MAX_REMEMBERED);

    ShortenedLogs(Broker broker) {
        this.broker = broker;
    }

    boolean mayRepeatEpochOf(String transactionalId) {
        int loss = lossEpoch(transactionalId);
        return loss >= 0 && !Integer.valueOf(loss).equals(renewedAfter.get(transactionalId));
    }

    void renewed(String transactionalId) {
        renewedAfter.put(transactionalId, lossEpoch(transactionalId));
    }

    private int lossEpoch(String transactionalId) {
        int index = Shard.coordinator(broker).partitionFor(transactionalId);
        return broker.service(Doubts.class).lossEpoch(new TopicPartition(Shadow.TRANSACTIONS.sourceTopic(), index));
    }
}
