package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Write;
import io.twinlog.agent.log.LocalMarks;
import io.twinlog.core.link.PartitionId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** On the writer: how far writes with {@code acks=1} were acknowledged, which may be beyond the high watermark. */
public final class EarlyAcks {
    private final Broker broker;
    private final Map<PartitionId, Long> lastBatches = new ConcurrentHashMap<>();

    EarlyAcks(Broker broker) {
        this.broker = broker;
        broker.provide(EarlyAcks.class, this);
    }

    public void note(Write write, List<Write.Answer> answers) {
        if (write.acks() != 1) {
            return;
        }
        for (Write.Answer answer : answers) {
            TopicImage topic = broker.view().image().topics().getTopic(answer.topic());
            if (topic != null && answer.link() != null) {
                for (PartitionProduceResponse partition : answer.partitions()) {
                    if (partition.errorCode() == Errors.NONE.code()) {
                        lastBatches.merge(
                                new PartitionId(LinkView.id(topic.id()), partition.index()),
                                partition.baseOffset(),
                                Math::max);
                    }
                }
            }
        }
    }

    /** A copy that reaches this offset has all that a leader has acknowledged. */
    long end(PartitionId id, UnifiedLog log) {
        long replicated = LocalMarks.of(log);
        Long last = lastBatches.get(id);
        if (last == null) {
            return replicated;
        }
        if (last < replicated) {
            lastBatches.remove(id, last);
        }

        return Math.max(replicated, Math.min(last + 1, log.logEndOffset()));
    }

    /** Forgets the partitions that this broker no longer leads. */
    void tidy(LinkView view) {
        lastBatches.keySet().removeIf(id -> {
            PartitionRegistration state = view.image().topics().getPartition(LinkView.kafkaId(id.topic()), id.index());
            return state == null || state.leader != broker.brokerId();
        });
    }
}
