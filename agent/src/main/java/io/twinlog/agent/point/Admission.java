package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.transaction.CoordinatorEpochAndTxnMetadata;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides, at its coordinator, whether a transaction may take in more partitions. */
final class Admission {
    private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
    private static final String UNLINKED = "no link";

    private final Broker broker;
    private final Coordinator coordinator;

    Admission(Broker broker, Coordinator coordinator) {
        this.broker = broker;
        this.coordinator = coordinator;
    }

    Errors check(String transactionalId, Set<TopicPartition> added) {
        LinkView view = broker.view();
        CoordinatorEpochAndTxnMetadata known =
                view.links().isEmpty() || transactionalId == null ? null : coordinator.find(transactionalId);
        if (known == null) {
            return Errors.NONE;
        }
        TransactionMetadata transaction = known.transactionMetadata();
        List<TopicPartition> present = transaction.inLock(() -> transaction.state() == TransactionState.ONGOING
                ? List.copyOf(transaction.topicPartitions())
                : List.of());
        Set<String> owners = owners(view, added);
        owners.addAll(owners(view, present));
        if (owners.size() > 1) {
            LOG.warn(
                    "Refused to add {} to transaction {}, which would then span {}; put all of its topics in one link.",
                    added,
                    transactionalId,
                    String.join(" and ", owners));
            return Errors.POLICY_VIOLATION;
        }
        // Every client retries this error, so the transaction begins on whichever cluster writes next.
        return present.isEmpty() && isSwitchingOver(view, added) ? Errors.CONCURRENT_TRANSACTIONS : Errors.NONE;
    }

    private static boolean isSwitchingOver(LinkView view, Set<TopicPartition> partitions) {
        return view.links().stream()
                .anyMatch(link -> (link.phase() == Phase.DRAINING || link.phase() == Phase.FENCED)
                        && Coordinator.linksOf(view, partitions)
                                .contains(link.spec().id()));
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
