package io.twinlog.agent.migration;

import io.twinlog.client.KafkaConnection;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.migration.FencePlan;
import io.twinlog.core.migration.FencePlan.Level;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeAclsResponse;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;

/** Asks each broker of the source for itself whether it has the fence. The controller's word says nothing of them. */
record FenceProof(SourceCluster source, FencePlan fence, Level level) {
    private static final Set<Errors> STOPPED = Set.of(Errors.TOPIC_AUTHORIZATION_FAILED, Errors.MESSAGE_TOO_LARGE);

    /** @param everyBroker whether a silent broker counts as one without the fence */
    void require(boolean everyBroker) {
        Set<String> topics = fence.limits().keySet();
        SourceLayout layout = level == Level.NONE ? source.layout(topics) : source.whole(topics);
        Set<Integer> silent = everyBroker ? source.silentBrokers(topics) : Set.of();
        if (!silent.isEmpty()) {
            throw new NoAnswer("the source's brokers " + silent + " are silent, and may lack the fence");
        }
        Attempts.untilNone(() -> source.onEach(layout.brokers().values(), broker -> lack(broker, layout)).stream()
                .flatMap(Optional::stream)
                .findFirst());
    }

    private Optional<String> lack(KafkaConnection broker, SourceLayout layout) {
        List<AbstractResponse> answers = SourceCluster.pipeline(
                broker,
                List.of(
                        SourceAcls.request(),
                        SourceSettings.request(
                                layout.topics().keySet(), List.of(SourceFence.LIMIT, SourceFence.CODEC))));
        return lackOfAcls((DescribeAclsResponse) answers.get(0))
                .or(() -> lackOfLimits((DescribeConfigsResponse) answers.get(1)))
                .or(() -> takenWrite(broker, layout))
                .map(what -> "the source's broker at " + broker.endpoint() + " has yet to apply " + what);
    }

    private Optional<String> lackOfAcls(DescribeAclsResponse answer) {
        Set<AclBinding> enforced = SourceAcls.parse(answer).map(SourceAcls::all).orElse(Set.of());
        Stream<AclBinding> wrong = level == Level.NONE
                ? FenceAcls.all(fence).filter(enforced::contains)
                : FenceAcls.denials(fence, level).stream().filter(acl -> !enforced.contains(acl));
        return wrong.findFirst().map(acl -> "the ACLs of " + acl.pattern().name());
    }

    private Optional<String> lackOfLimits(DescribeConfigsResponse answer) {
        return SourceSettings.parse(answer).entrySet().stream()
                .filter(topic -> {
                    String limit = topic.getValue().own().getOrDefault(SourceFence.LIMIT, "");
                    return fence.sizes()
                            && (level == Level.NONE
                                    ? SourceFence.isOwn(limit)
                                    : !SourceFence.refuses(
                                            fence,
                                            topic.getKey(),
                                            level,
                                            topic.getValue().own()));
                })
                .findFirst()
                .map(topic -> "the settings of " + topic.getKey());
    }

    /** With ZooKeeper, a broker describes settings that its logs may not have yet. Only a write shows what they do. */
    private Optional<String> takenWrite(KafkaConnection broker, SourceLayout layout) {
        ProduceRequestData probe = new ProduceRequestData().setAcks((short) 1).setTimeoutMs(1_000);
        layout.topics()
                .values()
                .forEach(topic -> topic.partitions().stream()
                        .filter(route ->
                                broker.endpoint().equals(layout.brokers().get(route.leader())))
                        .findFirst()
                        .ifPresent(route -> probe.topicData()
                                .add(new TopicProduceData()
                                        .setName(topic.name())
                                        .setTopicId(topic.id())
                                        .setPartitionData(List.of(new PartitionProduceData()
                                                .setIndex(route.name().partition())
                                                .setRecords(unstorable()))))));
        if (level == Level.NONE || !fence.sizes() || probe.topicData().isEmpty()) {
            return Optional.empty();
        }
        ProduceResponse answer = broker.call(ProduceRequest.builder(probe), SourceCluster.TIMEOUT);
        return answer.errorCounts().keySet().stream()
                .filter(error -> !STOPPED.contains(error))
                .findFirst()
                .map(error -> SourceFence.LIMIT + " to its logs (it answers " + error + ")");
    }

    /** A batch just over the limit, with a wrong checksum. Kafka looks at the size first, and stores it in neither case. */
    private MemoryRecords unstorable() {
        MemoryRecords records = MemoryRecords.withRecords(
                Compression.NONE,
                new SimpleRecord(
                        new byte[level == Level.EVERYTHING && fence.codecs().isEmpty() ? 0 : 11]));
        ByteBuffer bytes = records.buffer();
        bytes.putInt(DefaultRecordBatch.CRC_OFFSET, ~bytes.getInt(DefaultRecordBatch.CRC_OFFSET));
        return records;
    }
}
