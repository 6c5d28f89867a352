package io.twinlog.transactions;

import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.stream.StreamSupport;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/** Fetches from followers too, as a consumer in their rack would. */
final class Replicas {
    private static final Duration LIMIT = Duration.ofSeconds(30);

    /** The last version that names topics. */
    private static final short FETCH_VERSION = 12;

    private Replicas() {}

    /** How many brokers hand out a record with this key from a topic's first partition. */
    static long thatServe(Sandbox sandbox, String cluster, String topic, IsolationLevel isolation, String key) {
        ByteBuffer wanted = StandardCharsets.UTF_8.encode(key);
        return sandbox.cluster(cluster).brokers().stream()
                .map(broker -> fetch(broker, new TopicPartition(topic, 0), isolation))
                .filter(records -> StreamSupport.stream(records.records().spliterator(), false)
                        .anyMatch(record -> wanted.equals(record.key())))
                .count();
    }

    private static Records fetch(Node broker, TopicPartition partition, IsolationLevel isolation) {
        FetchRequest.PartitionData all =
                new FetchRequest.PartitionData(Uuid.ZERO_UUID, 0, -1, 1 << 20, Optional.empty());
        FetchRequest request = FetchRequest.Builder.forConsumer(FETCH_VERSION, 0, 0, Map.of(partition, all))
                .isolationLevel(isolation)
                .build(FETCH_VERSION);
        try (KafkaConnection connection =
                KafkaConnection.open(Endpoint.parse(broker.address(Node.DIRECT)), Dialer.of(Map::of), LIMIT)) {
            FetchResponse response = (FetchResponse) connection.exchange(request, LIMIT);
            return FetchResponse.recordsOrFail(
                    response.data().responses().get(0).partitions().get(0));
        }
    }
}
