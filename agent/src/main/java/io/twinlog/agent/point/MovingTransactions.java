package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.OffsetSource;
import io.twinlog.agent.producers.Owners;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.link.Transfer;
import io.twinlog.core.move.Usage;
import io.twinlog.core.producers.Recent;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;

/** A transaction coordinator's part when names move between links: what each ID has used, and which are not yet at rest. */
public final class MovingTransactions {
    private static final int MAX_IDS = 50_000;

    /** An ID that writes ever new topics is known by its latest. */
    private static final int MAX_NAMES = 200;

    private final Broker broker;
    private final Coordinator coordinator;
    private final Function<TransactionMetadata, Set<OffsetSource>> offsetsOf;
    private final Recent<String, Usage.Used> used = new Recent<>(MAX_IDS);

    MovingTransactions(
            Broker broker, Coordinator coordinator, Function<TransactionMetadata, Set<OffsetSource>> offsetsOf) {
        this.broker = broker;
        this.coordinator = coordinator;
        this.offsetsOf = offsetsOf;
    }

    /** Kafka forgets a transaction's partitions when it ends. */
    void note(String id, Collection<TopicPartition> partitions, Set<OffsetSource> sources) {
        Usage.Used now = used(partitions, sources);
        Usage.Used known = used.get(id);
        if (known == null || !known.has(now)) {
            used.put(id, known == null || known.topics().size() > MAX_NAMES ? now : known.and(now));
        }
    }

    private static Usage.Used used(Collection<TopicPartition> partitions, Set<OffsetSource> sources) {
        return new Usage.Used(
                Stream.concat(
                                partitions.stream().map(TopicPartition::topic),
                                sources.stream().map(OffsetSource::topic))
                        .filter(topic -> !Internal.isInternal(topic))
                        .collect(Collectors.toSet()),
                sources.stream().map(OffsetSource::group).collect(Collectors.toSet()));
    }

    public Map<String, Usage.Used> seen() {
        return used.copy();
    }

    /** Under the entry's lock. Whether it would take up moving names with these; one that has some may go on and end. */
    boolean keepsOut(
            LinkView view, TransactionMetadata present, Collection<TopicPartition> next, Set<OffsetSource> sources) {
        Transfer transfer = view.transfer();
        return transfer != null
                && moves(transfer, present.transactionalId(), next, sources)
                && !(present.state() == TransactionState.ONGOING && moves(transfer, present));
    }

    private boolean moves(Transfer transfer, TransactionMetadata transaction) {
        return moves(
                transfer, transaction.transactionalId(), transaction.topicPartitions(), offsetsOf.apply(transaction));
    }

    private static boolean moves(
            Transfer transfer, String id, Collection<TopicPartition> partitions, Set<OffsetSource> sources) {
        Usage.Used names = used(partitions, sources);
        return transfer.movesId(id)
                || names.topics().stream().anyMatch(transfer::movesTopic)
                || names.groups().stream().anyMatch(transfer::movesGroup);
    }

    /** The IDs whose transactions have moving names, and have yet to get all their markers. It fails while a log loads. */
    public List<String> open(Transfer transfer) {
        return broker.view().ledBy(broker.brokerId(), Shadow.TRANSACTIONS.sourceTopic()).entrySet().stream()
                .map(led -> coordinator
                        .logs
                        .of(led.getKey(), led.getValue())
                        .orElseThrow(() -> new NoAnswer("a transaction coordinator is loading")))
                .flatMap(log -> log.metadataPerTransactionalId().values().stream())
                .filter(transaction -> transaction.inLock(() -> (Owners.isUnfinished(transaction.state())
                                || transaction
                                        .pendingState()
                                        .filter(Owners::isUnfinished)
                                        .isPresent())
                        && moves(transfer, transaction)))
                .map(TransactionMetadata::transactionalId)
                .toList();
    }
}
