package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.TransactionOwners;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.producers.Marking;
import io.twinlog.core.producers.Recent;
import java.util.Collection;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.coordinator.transaction.TxnTransitMetadata;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/**
 * Says which link an unfinished transaction belongs to. Both clusters must agree, or it would go on in both or in neither.
 * Its partitions do not tell if it holds only offsets, or once its markers land. So where a link covers only some topics,
 * the link is stored in place of the time of the last update, which Kafka reads only after the transaction has ended.
 */
public final class Owners {
    private static final int MAX_REMEMBERED = 100_000;
    private static final long SIGNATURE = 0xAAL << 56;

    private final Broker broker;

    /** By transactional ID, the group whose offsets are being added. Only the first protocol names it. */
    private final Recent<String, String> adding = new Recent<>(MAX_REMEMBERED);

    Owners(Broker broker) {
        this.broker = broker;
        broker.requests().before(ApiKeys.ADD_OFFSETS_TO_TXN, this::noteGroup);
    }

    /** Null if the transaction is no link's. */
    public static @Nullable Link of(LinkView view, Collection<TopicPartition> partitions, long updatedMs) {
        for (TopicPartition partition : partitions) {
            Link link = view.linkOfTopic(partition.topic());
            if (link != null) {
                return link;
            }
        }
        for (Link link : view.links()) {
            if (isWhole(link) || updatedMs == mark(link)) {
                return link;
            }
        }
        return null;
    }

    static boolean isMark(long updatedMs) {
        return updatedMs >>> 56 == SIGNATURE >>> 56;
    }

    public static TxnTransitMetadata toStore(String transactionalId, TxnTransitMetadata next) {
        Broker broker = Broker.running();
        boolean unfinished = next.txnState() == TransactionState.ONGOING
                || next.txnState() == TransactionState.PREPARE_COMMIT
                || next.txnState() == TransactionState.PREPARE_ABORT;
        if (broker == null
                || !unfinished
                || broker.links().isEmpty()
                || isWhole(broker.links().get(0))) {
            return next;
        }
        Link owner = broker.service(Owners.class).find(transactionalId, next);
        return owner == null
                ? next
                : new TxnTransitMetadata(
                        next.producerId(),
                        next.prevProducerId(),
                        next.nextProducerId(),
                        next.producerEpoch(),
                        next.lastProducerEpoch(),
                        next.txnTimeoutMs(),
                        next.txnState(),
                        next.topicPartitions(),
                        next.txnStartTimestamp(),
                        mark(owner),
                        next.clientTransactionVersion());
    }

    private @Nullable Link find(String transactionalId, TxnTransitMetadata next) {
        LinkView view = broker.view();
        String group = adding.remove(transactionalId);
        if (!next.topicPartitions().stream().map(TopicPartition::topic).allMatch(Internal::isInternal)) {
            return of(view, next.topicPartitions(), 0);
        }
        if (group != null) {
            return view.linkOfGroup(group);
        }
        Optional<TransactionMetadata> present =
                Shard.coordinator(broker).transactionManager().getTransactionMetadata(transactionalId);
        if (present.isPresent() && present.get().state() == TransactionState.ONGOING) {
            return of(view, next.topicPartitions(), present.get().txnLastUpdateTimestamp());
        }
        TransactionOwners admitted = broker.service(TransactionOwners.class);
        return view.links().stream()
                .filter(link -> admitted.belongs(transactionalId, link).orElse(false))
                .findFirst()
                .orElse(null);
    }

    private boolean noteGroup(Request request) {
        if (request.body().data() instanceof AddOffsetsToTxnRequestData add
                && broker.links().stream().anyMatch(link -> !isWhole(link))
                && Shard.mayWrite(broker, request, add.transactionalId())) {
            adding.put(add.transactionalId(), add.groupId());
        }
        return false;
    }

    private static boolean isWhole(Link link) {
        return link.spec().topics().equals(NameFilter.ALL);
    }

    static long mark(Link link) {
        return SIGNATURE | Integer.toUnsignedLong(Marking.tag(link.spec().id()));
    }
}
