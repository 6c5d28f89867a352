package io.twinlog.agent.groups.promotion;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.producers.CarriedOffsets;
import io.twinlog.agent.producers.LostMarkers;
import io.twinlog.core.groups.OpenOffset;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Outcomes;
import io.twinlog.core.producers.Recent;
import io.twinlog.core.report.AbortedTransaction;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;
import org.apache.kafka.network.Request;

/**
 * Takes no more offsets into a transaction that a lossless failover is ending. Kafka would let them in unverified, and if
 * the marker then came first, fail the whole batch with the other groups' records. Nor does it into one that {@link LostMarkers} holds.
 */
public final class EndingOffsets {
    private static final int MAX_REMEMBERED = 100_000;

    private record Transaction(int log, long producerId, short producerEpoch) {}

    private final Broker broker;
    private final Recent<Transaction, Boolean> ending = new Recent<>(MAX_REMEMBERED);

    public EndingOffsets(Broker broker) {
        this.broker = broker;
        broker.requests().before(ApiKeys.TXN_OFFSET_COMMIT, this::refuse);
        broker.provide(CarriedOffsets.Origins.class, this::brought);
    }

    private boolean brought(Link link, AbortedTransaction offsets) {
        return new Coordinator(broker, link.spec(), offsets.partition())
                .read(shard -> OwnerlessOffsets.openProducers(shard).contains(offsets.producerId())
                        && shard.precedesMark(offsets.firstOffset()));
    }

    void installed(List<OpenOffset> offsets) {
        offsets.forEach(
                offset -> ending.put(transaction(offset.group(), offset.producerId(), offset.producerEpoch()), true));
    }

    /** For offsets that this cluster has had open since before its handover. */
    void kept(int log, long producerId, short producerEpoch) {
        ending.put(new Transaction(log, producerId, producerEpoch), true);
    }

    private boolean refuse(Request request) {
        var commit = request.body(TxnOffsetCommitRequest.class).data();
        Transaction asked = transaction(commit.groupId(), commit.producerId(), commit.producerEpoch());
        TopicPartition name = new TopicPartition(Coordinator.TOPIC, asked.log());
        if (broker.service(LostMarkers.class).holds(name, asked.producerId())) {
            broker.requests().fail(request, Errors.COORDINATOR_LOAD_IN_PROGRESS.exception());
            return true;
        }
        if (ending.get(asked) == null || goesOn(asked)) {
            return false;
        }
        var log = broker.server().replicaManager().localLog(name);
        if (log.isDefined() && log.get().hasOngoingTransaction(asked.producerId(), asked.producerEpoch())) {
            broker.requests().fail(request, Errors.COORDINATOR_LOAD_IN_PROGRESS.exception());
            return true;
        }
        ending.remove(asked);
        return false;
    }

    private boolean goesOn(Transaction asked) {
        var listed = new Outcomes.Listed(asked.producerId(), asked.producerEpoch(), Coordinator.TOPIC, asked.log());
        return broker.links().stream()
                .anyMatch(link ->
                        Outcomes.Stored.of(broker, link).outcomes().kept().contains(listed));
    }

    private Transaction transaction(String group, long producerId, short producerEpoch) {
        return new Transaction(broker.server().groupCoordinator().partitionFor(group), producerId, producerEpoch);
    }
}
