package io.twinlog.agent.links;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Call;
import io.twinlog.core.call.FirstCopyCalls;
import io.twinlog.core.link.PartitionId;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/**
 * On the writer: finds the topics that show no transaction. Reading them whole would take as long as their copy, so it
 * looks at each producer that Kafka remembers, and at the first batch of each segment.
 */
final class PlainTopics {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final Broker broker;

    /** To each broker, for the partitions that it leads. */
    record FindPlainPartitions(Set<UUID> topics) implements Call<PlainPartitions> {}

    record PlainPartitions(Set<PartitionId> partitions) {}

    PlainTopics(Broker broker) {
        this.broker = broker;
    }

    void register() {
        broker.calls().serve(FirstCopyCalls.FindPlainTopics.class, Access.NODE, (call, caller) -> find(call.topics()));
        broker.calls()
                .serve(
                        FindPlainPartitions.class,
                        Access.NODE,
                        (call, caller) -> new PlainPartitions(call.topics().stream()
                                .flatMap(this::partitions)
                                .filter(this::isLedAndPlain)
                                .collect(Collectors.toSet())));
    }

    private FirstCopyCalls.Plain find(Set<UUID> topics) {
        Set<PartitionId> plain = new HashSet<>();
        Futures.await(Futures.all(broker.liveBrokers().stream()
                        .map(id ->
                                broker.network().call(new Address.Broker(id), new FindPlainPartitions(topics), TIMEOUT))
                        .toList()))
                .forEach(answer -> plain.addAll(answer.partitions()));
        return new FirstCopyCalls.Plain(topics.stream()
                .filter(topic -> topic(topic) != null && partitions(topic).allMatch(plain::contains))
                .collect(Collectors.toSet()));
    }

    private @Nullable TopicImage topic(UUID id) {
        return broker.view().image().topics().getTopic(LinkView.kafkaId(id));
    }

    private Stream<PartitionId> partitions(UUID id) {
        return Stream.ofNullable(topic(id))
                .flatMap(topic -> topic.partitions().keySet().stream())
                .map(index -> new PartitionId(id, index));
    }

    private boolean isLedAndPlain(PartitionId id) {
        TopicImage topic = topic(id.topic());
        if (topic == null) {
            return false;
        }
        var partition = broker.server().replicaManager().onlinePartition(new TopicPartition(topic.name(), id.index()));
        return partition.isDefined()
                && partition.get().isLeader()
                && isPlain(partition.get().localLogOrException());
    }

    private static boolean isPlain(UnifiedLog log) {
        return log.activeProducers().stream()
                        .allMatch(producer -> producer.coordinatorEpoch() < 0 && producer.currentTxnStartOffset() < 0)
                && log.logSegments().stream()
                        .map(segment -> segment.log().firstBatch())
                        .noneMatch(batch -> batch != null && batch.isTransactional());
    }
}
