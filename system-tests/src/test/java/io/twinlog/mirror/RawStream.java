package io.twinlog.mirror;

import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/** Speaks to a writer's broker as a standby of any release does, about one topic. */
public final class RawStream implements AutoCloseable {
    private static final long STREAMED = -0x7477;
    private static final int OVERLAPS = 0x747a;
    private static final short VERSION = 17;
    private static final Duration LIMIT = Duration.ofSeconds(60);

    private final KafkaConnection connection;
    private final FetchRequestData.FetchTopic wanted;
    private FetchMetadata session = FetchMetadata.INITIAL;

    public RawStream(String address, Dialer dialer, Uuid topic) {
        connection = KafkaConnection.open(Endpoint.parse(address), dialer, LIMIT);
        wanted = new FetchRequestData.FetchTopic().setTopicId(topic);
    }

    /** The next request adds the partition, from its first offset. */
    public void want(int partition, int leaderEpoch) {
        wanted.partitions()
                .add(new FetchRequestData.FetchPartition()
                        .setPartition(partition)
                        .setCurrentLeaderEpoch(leaderEpoch)
                        .setLogStartOffset(STREAMED)
                        .setPartitionMaxBytes(8 << 20));
    }

    /** Opens one of Kafka's own sessions first, as a consumer does. */
    public void beginAsConsumer() {
        wanted.partitions().add(new FetchRequestData.FetchPartition());
        next(0, 1);
    }

    /** The partitions of the next answer. Throws its error. */
    public Map<Integer, FetchResponseData.PartitionData> next(int waitMs, int maxBytes) {
        FetchResponse answer =
                (FetchResponse) connection.exchange(new FetchRequest(request(waitMs, maxBytes), VERSION), LIMIT);
        var partitions = partitions(answer);
        session = session.isFull() ? FetchMetadata.newIncremental(answer.sessionId()) : session.nextIncremental();
        return partitions;
    }

    /** Sends a request that later ones may overlap, as a synchronous link's do. */
    public void sendAhead(int waitMs) {
        FetchRequestData request = request(waitMs, 1 << 20);
        request.unknownTaggedFields().add(new RawTaggedField(OVERLAPS, new byte[Long.BYTES]));
        connection.send(new FetchRequest(request, VERSION), LIMIT);
        session = session.nextIncremental();
    }

    /** The partitions in the answer to the oldest of those. */
    public Map<Integer, FetchResponseData.PartitionData> receive() {
        return partitions((FetchResponse) connection.receive(LIMIT));
    }

    private FetchRequestData request(int waitMs, int maxBytes) {
        FetchRequestData request = new FetchRequestData()
                .setSessionId(session.sessionId())
                .setSessionEpoch(session.epoch())
                .setMinBytes(1)
                .setMaxBytes(maxBytes)
                .setMaxWaitMs(waitMs)
                .setTopics(wanted.partitions().isEmpty() ? List.of() : List.of(wanted.duplicate()));
        wanted.partitions().clear();
        return request;
    }

    private static Map<Integer, FetchResponseData.PartitionData> partitions(FetchResponse answer) {
        Errors.forCode(answer.data().errorCode()).maybeThrow();
        Map<Integer, FetchResponseData.PartitionData> partitions = new TreeMap<>();
        answer.data()
                .responses()
                .forEach(topic -> topic.partitions().forEach(part -> partitions.put(part.partitionIndex(), part)));
        return partitions;
    }

    @Override
    public void close() {
        connection.close();
    }
}
