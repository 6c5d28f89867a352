package io.twinlog.agent.broker;

import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Outcomes.Epoch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/**
 * One produce request, from its arrival until its answer. {@code start.WritePath} has its steps. It keeps no records, which Kafka
 * drops at their append. One thread has it at a time.
 */
public final class Write {
    private static final int TIMESTAMP_OFFSET = 27;
    private static final int PRODUCER_ID_OFFSET = 43;
    private static final int PRODUCER_EPOCH_OFFSET = 51;

    /** @param name empty for an ID that is unknown */
    public record Topic(String name, @Nullable Link link, Map<TopicPartition, Integer> bytes) {}

    /** Kafka's answer for one topic, which the steps may change. */
    public record Answer(String topic, @Nullable Link link, List<PartitionProduceResponse> partitions) {
        public TopicPartition name(PartitionProduceResponse partition) {
            return new TopicPartition(topic, partition.index());
        }
    }

    /** What a step has found of one partition's batch, for when the answer leaves. */
    public enum Note {
        /** No earlier try can have been stored. */
        UNTRIED,
        /** Its refusal stands for "out of order", which Kafka would log with a stack trace. */
        OUT_OF_ORDER,
        /** Its refusal only asks for the lowest batch again. */
        RECALLED
    }

    private record Noted(TopicPartition partition, Note note) {}

    private final Request request;
    private final ProduceRequest body;
    private List<Topic> topics = List.of();
    private @Nullable Epoch producer;
    private long firstTimestamp;
    private @Nullable LinkView readIn;
    private @Nullable Set<Noted> notes;
    private String pacedUpTo = "";

    Write(Request request) {
        this.request = request;
        body = request.body(ProduceRequest.class);
    }

    /** Until its append. A write that has waited is read again, if the metadata has changed. */
    public Write read(LinkView view) {
        if (view != readIn) {
            List<Topic> read = new ArrayList<>(body.data().topicData().size());
            for (var topic : body.data().topicData()) {
                String name = name(view, topic.name(), topic.topicId());
                Map<TopicPartition, Integer> bytes = new HashMap<>();
                for (var part : topic.partitionData()) {
                    bytes.put(
                            new TopicPartition(name, part.index()),
                            part.records() == null ? 0 : part.records().sizeInBytes());
                }
                read.add(new Topic(name, view.linkOfTopic(name), bytes));
            }
            topics = read;
            readFirstBatch();
            readIn = view;
        }
        return this;
    }

    /** Newer clients name a topic by its ID alone. */
    private static String name(LinkView view, @Nullable String name, Uuid id) {
        if (name != null && !name.isEmpty()) {
            return name;
        }
        TopicImage known = view.image().topics().getTopic(id);
        return known == null ? "" : known.name();
    }

    /** In place, since a malformed batch is for Kafka to refuse. */
    private void readFirstBatch() {
        for (var topic : body.data().topicData()) {
            for (var part : topic.partitionData()) {
                if (part.records() instanceof MemoryRecords records
                        && records.sizeInBytes() >= DefaultRecordBatch.RECORD_BATCH_OVERHEAD) {
                    ByteBuffer batch = records.buffer();
                    firstTimestamp = batch.getLong(batch.position() + TIMESTAMP_OFFSET);
                    producer = new Epoch(
                            batch.getLong(batch.position() + PRODUCER_ID_OFFSET),
                            batch.getShort(batch.position() + PRODUCER_EPOCH_OFFSET));
                    return;
                }
            }
        }
    }

    /** Looks the links up anew, since an answer is judged by their state as it leaves. */
    public static List<Answer> answers(ProduceResponse response, LinkView view) {
        List<Answer> answers = new ArrayList<>(response.data().responses().size());
        for (var topic : response.data().responses()) {
            String name = name(view, topic.name(), topic.topicId());
            answers.add(new Answer(name, view.linkOfTopic(name), topic.partitionResponses()));
        }
        return answers;
    }

    public Request request() {
        return request;
    }

    public RequestContext client() {
        return request.context();
    }

    public short acks() {
        return body.acks();
    }

    public boolean wantsAnswer() {
        return body.acks() != 0;
    }

    /** Whether it would be stored twice, if its client gave up on it and sent it again. */
    public boolean mayBeDoubled() {
        return wantsAnswer() && producerId() < 0;
    }

    public int timeoutMs() {
        return body.timeout();
    }

    public @Nullable String transactionalId() {
        return body.transactionalId();
    }

    /** As last read. */
    public List<Topic> topics() {
        return topics;
    }

    public int partitionCount() {
        return topics.stream().mapToInt(topic -> topic.bytes().size()).sum();
    }

    /** Of its first record, by the client's clock. */
    public long firstTimestamp() {
        return firstTimestamp;
    }

    /** That of its first batch; null if it has none. */
    public @Nullable Epoch producer() {
        return producer;
    }

    /** Negative without idempotence. */
    public long producerId() {
        return producer == null ? RecordBatch.NO_PRODUCER_ID : producer.producerId();
    }

    /** Between reading it and its append. The records are null if the client sent none. */
    public void forEachPart(BiConsumer<TopicPartition, @Nullable MemoryRecords> action) {
        var read = topics.iterator();
        for (var topic : body.data().topicData()) {
            String name = read.next().name();
            topic.partitionData()
                    .forEach(part ->
                            action.accept(new TopicPartition(name, part.index()), (MemoryRecords) part.records()));
        }
    }

    /** For one that will never be appended. */
    public void dropRecords() {
        body.clearPartitionRecords();
    }

    public void note(TopicPartition partition, Note note) {
        notes = notes == null ? new HashSet<>() : notes;
        notes.add(new Noted(partition, note));
    }

    public boolean has(TopicPartition partition, Note note) {
        return notes != null && notes.contains(new Noted(partition, note));
    }

    /** The links up to this name, in their alphabetical order, have made room for it. */
    public String pacedUpTo() {
        return pacedUpTo;
    }

    public void pacedUpTo(String link) {
        pacedUpTo = link;
    }
}
