package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.coordinator.transaction.CoordinatorEpochAndTxnMetadata;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Refuses a transaction that would span links, or a link and unlinked topics: no flip could keep it whole. */
final class TransactionSpans {
    private static final Logger LOG = LoggerFactory.getLogger(TransactionSpans.class);
    private static final String UNLINKED = "no link";

    private final Broker broker;
    private final Coordinator coordinator;

    TransactionSpans(Broker broker, Coordinator coordinator) {
        this.broker = broker;
        this.coordinator = coordinator;
    }

    boolean allows(String transactionalId, Set<TopicPartition> added) {
        LinkView view = broker.view();
        if (view.links().isEmpty() || transactionalId == null) {
            return true;
        }
        Set<String> owners = owners(view, added);
        CoordinatorEpochAndTxnMetadata known = coordinator.find(transactionalId);
        if (known != null) {
            TransactionMetadata transaction = known.transactionMetadata();
            owners.addAll(transaction.inLock(() -> transaction.state() == TransactionState.ONGOING
                    ? owners(view, transaction.topicPartitions())
                    : Set.of()));
        }
        if (owners.size() > 1) {
            LOG.warn(
                    "Refused to add {} to transaction {}, which would then write topics of {}; put all of its topics in one link.",
                    added,
                    transactionalId,
                    String.join(" and of ", owners));
        }
        return owners.size() <= 1;
    }

    private static Set<String> owners(LinkView view, Collection<TopicPartition> partitions) {
        Set<String> owners = new TreeSet<>();
        for (TopicPartition partition : partitions) {
            if (!Coordinator.isOffsets(partition)) {
                Link link = view.linkOfTopic(partition.topic());
                owners.add(link == null ? UNLINKED : "link " + link.name());
            }
        }
        return owners;
    }
}
