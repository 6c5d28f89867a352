package io.twinlog.system.clients;

import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.core.Futures;
import io.twinlog.lab.sandbox.Await;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.AddPartitionsToTxnResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.EndTxnResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.utils.Utils;

/** Sends single requests to one cluster, for what a client library does only when its timing is just so. */
final class Wire implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final short PRODUCE_BY_NAME = 11;
    /** The same in a retry. Without one, a broker that restarts takes the producer for expired. */
    private static final long TIMESTAMP = System.currentTimeMillis();

    private final Admin admin;
    private final Map<Endpoint, KafkaConnection> connections = new HashMap<>();

    /** Whether it gives the Java client's name, and not none. */
    private final boolean java;

    Wire(String directListeners) {
        this(directListeners, false);
    }

    Wire(String directListeners, boolean java) {
        this.java = java;
        admin = Admin.create(Map.of("bootstrap.servers", directListeners));
    }

    /** One attempt at partition 0, with a record that holds its sequence number. */
    PartitionProduceResponse produce(String topic, long producerId, int sequence, int acks) {
        return produce(topic, producerId, 0, sequence, Integer.toString(sequence), acks);
    }

    private PartitionProduceResponse produce(
            String topic, long producerId, int epoch, int sequence, String value, int acks) {
        MemoryRecords records = MemoryRecords.withIdempotentRecords(
                Compression.NONE,
                producerId,
                (short) epoch,
                sequence,
                new SimpleRecord(TIMESTAMP, value.getBytes(StandardCharsets.UTF_8)));
        return produce(topic, records, new ProduceRequestData().setAcks((short) acks));
    }

    /** One attempt at partition 0 in the first transaction protocol, with the ID's name as its value. */
    Errors produce(String topic, TransactionDescription producer, String transactionalId, int sequence) {
        return produce(topic, producer, transactionalId, sequence, transactionalId);
    }

    Errors produceUntilAnswered(
            String topic, TransactionDescription producer, String transactionalId, int sequence, String value) {
        return untilAnswered(() -> {
            disconnect();
            return produce(topic, producer, transactionalId, sequence, value);
        });
    }

    private Errors produce(
            String topic, TransactionDescription producer, String transactionalId, int sequence, String value) {
        MemoryRecords records = MemoryRecords.withTransactionalRecords(
                Compression.NONE,
                producer.producerId(),
                (short) producer.producerEpoch(),
                sequence,
                new SimpleRecord(value.getBytes(StandardCharsets.UTF_8)));
        ProduceRequestData data = new ProduceRequestData().setAcks((short) -1).setTransactionalId(transactionalId);
        return Errors.forCode(produce(topic, records, data).errorCode());
    }

    /** Sends a first batch of each producer on one connection, and leaves without waiting for an answer. */
    static void abandon(String address, String topic, long... producerIds) {
        try (KafkaConnection connection = KafkaConnection.open(Endpoint.parse(address), Dialer.of(Map::of), TIMEOUT)) {
            for (long producerId : producerIds) {
                MemoryRecords records = MemoryRecords.withIdempotentRecords(
                        Compression.NONE, producerId, (short) 0, 0, new SimpleRecord(TIMESTAMP, new byte[1]));
                connection.send(request(topic, records, new ProduceRequestData().setAcks((short) -1)), TIMEOUT);
            }
        }
    }

    private static ProduceRequest request(String topic, MemoryRecords records, ProduceRequestData data) {
        data.setTimeoutMs(20_000);
        data.topicData()
                .add(new TopicProduceData()
                        .setName(topic)
                        .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
        return new ProduceRequest(data, PRODUCE_BY_NAME);
    }

    private PartitionProduceResponse produce(String topic, MemoryRecords records, ProduceRequestData data) {
        ProduceResponse response = (ProduceResponse) send(leader(topic, 0), request(topic, records, data));
        return response.data()
                .responses()
                .iterator()
                .next()
                .partitionResponses()
                .get(0);
    }

    /** Retries as a producer does, on a new connection each time. */
    PartitionProduceResponse produceUntilAnswered(String topic, long producerId, int sequence) {
        return produceUntilAnswered(topic, producerId, sequence, Integer.toString(sequence));
    }

    PartitionProduceResponse produceUntilAnswered(String topic, long producerId, int sequence, String value) {
        return produceUntilAnswered(topic, producerId, 0, sequence, value);
    }

    PartitionProduceResponse produceUntilAnswered(
            String topic, long producerId, int epoch, int sequence, String value) {
        AtomicReference<PartitionProduceResponse> answer = new AtomicReference<>();
        Await.until(
                TIMEOUT,
                () -> {
                    disconnect();
                    answer.set(produce(topic, producerId, epoch, sequence, value, -1));
                    return !isRetriable(answer.get().errorCode());
                },
                () -> "still " + answer);
        return answer.get();
    }

    /** A commit, as its producer repeats it when the reply is lost. */
    Errors commit(TransactionDescription open, String transactionalId, int version) {
        return end(open, transactionalId, version, true);
    }

    Errors end(TransactionDescription open, String transactionalId, int version, boolean commit) {
        EndTxnRequest request = new EndTxnRequest.Builder(
                        new EndTxnRequestData()
                                .setTransactionalId(transactionalId)
                                .setProducerId(open.producerId())
                                .setProducerEpoch((short) open.producerEpoch())
                                .setCommitted(commit),
                        true)
                .build((short) version);
        return untilAnswered(() -> ((EndTxnResponse) send(coordinator(transactionalId), request)).error());
    }

    record Given(Errors error, long producerId, int epoch) {}

    /** Asks for the next identity: with InitProducerId in the first protocol, and with an abort in the second. */
    Given renew(String transactionalId, long producerId, int epoch, int protocol) {
        AbstractRequest request = protocol == 1
                ? new InitProducerIdRequest.Builder(new InitProducerIdRequestData()
                                .setTransactionalId(transactionalId)
                                .setTransactionTimeoutMs(60_000)
                                .setProducerId(producerId)
                                .setProducerEpoch((short) epoch))
                        .build((short) 4)
                : new EndTxnRequest.Builder(
                                new EndTxnRequestData()
                                        .setTransactionalId(transactionalId)
                                        .setProducerId(producerId)
                                        .setProducerEpoch((short) epoch),
                                true)
                        .build((short) 5);
        AtomicReference<Given> given = new AtomicReference<>();
        untilAnswered(() -> {
            given.set(given(send(coordinator(transactionalId), request)));
            return given.get().error();
        });
        return given.get();
    }

    private static Given given(AbstractResponse response) {
        if (response instanceof InitProducerIdResponse init) {
            return new Given(init.error(), init.data().producerId(), init.data().producerEpoch());
        }
        EndTxnResponse end = (EndTxnResponse) response;
        return new Given(end.error(), end.data().producerId(), end.data().producerEpoch());
    }

    /** Adds partition 0 to a transaction of the first protocol. */
    Errors begin(TransactionDescription producer, String transactionalId, String topic) {
        TopicPartition partition = new TopicPartition(topic, 0);
        AddPartitionsToTxnRequest request = AddPartitionsToTxnRequest.Builder.forClient(
                        transactionalId, producer.producerId(), (short) producer.producerEpoch(), List.of(partition))
                .build();
        return untilAnswered(() -> ((AddPartitionsToTxnResponse) send(coordinator(transactionalId), request))
                .errors()
                .get(AddPartitionsToTxnResponse.V3_AND_BELOW_TXN_ID)
                .get(partition));
    }

    private static Errors untilAnswered(Supplier<Errors> attempt) {
        AtomicReference<Errors> answer = new AtomicReference<>();
        Await.until(
                TIMEOUT,
                () -> {
                    answer.set(attempt.get());
                    return !isRetriable(answer.get().code());
                },
                () -> "still " + answer);
        return answer.get();
    }

    TransactionDescription describe(String transactionalId) {
        return get(admin.describeTransactions(List.of(transactionalId)).description(transactionalId));
    }

    Node leader(String topic, int partition) {
        return get(admin.describeTopics(List.of(topic)).topicNameValues().get(topic))
                .partitions()
                .get(partition)
                .leader();
    }

    Node coordinator(String transactionalId) {
        TopicPartition log = transactionLog(transactionalId);
        return leader(log.topic(), log.partition());
    }

    TopicPartition transactionLog(String transactionalId) {
        String topic = Topic.TRANSACTION_STATE_TOPIC_NAME;
        int count = get(admin.describeTopics(List.of(topic)).topicNameValues().get(topic))
                .partitions()
                .size();
        return new TopicPartition(topic, Utils.abs(transactionalId.hashCode()) % count);
    }

    void place(TopicPartition partition, List<Integer> brokers) {
        var replicas = Optional.of(new NewPartitionReassignment(brokers));
        get(admin.alterPartitionReassignments(Map.of(partition, replicas)).all());
        Await.until(
                TIMEOUT.multipliedBy(2),
                () -> get(admin.listPartitionReassignments().reassignments()).isEmpty(),
                () -> partition + " has not moved");
    }

    /** Leaves a Fetch waiting at the end of partition 0, on a following listener, while something else happens. */
    FetchResponseData.PartitionData fetchAcross(String topic, io.twinlog.lab.sandbox.Cluster cluster, Runnable event) {
        int leader = leader(topic, 0).id();
        String address = cluster.brokers().stream()
                .filter(broker -> broker.id() == leader)
                .findFirst()
                .orElseThrow()
                .address(io.twinlog.lab.sandbox.Node.CLIENTS);
        var known = metadata(address, topic).data().topics().find(topic);
        var wanted = new FetchRequest.PartitionData(
                known.topicId(),
                0,
                -1,
                Integer.MAX_VALUE,
                Optional.of(known.partitions().get(0).leaderEpoch()));
        try (KafkaConnection connection = KafkaConnection.open(Endpoint.parse(address), Dialer.of(Map::of), TIMEOUT)) {
            FetchRequest.Builder fetch = FetchRequest.Builder.forConsumer(
                    ApiKeys.FETCH.latestVersion(),
                    (int) TIMEOUT.toMillis(),
                    1 << 20,
                    Map.of(new TopicPartition(topic, 0), wanted));
            connection.send(connection.build(fetch, TIMEOUT), TIMEOUT);
            event.run();
            return ((FetchResponse) connection.receive(TIMEOUT.multipliedBy(2)))
                    .data()
                    .responses()
                    .get(0)
                    .partitions()
                    .get(0);
        }
    }

    static MetadataResponse metadata(String address, String topic) {
        try (KafkaConnection connection = KafkaConnection.open(Endpoint.parse(address), Dialer.of(Map::of), TIMEOUT)) {
            return connection.call(new MetadataRequest.Builder(List.of(topic), false), TIMEOUT);
        }
    }

    static <T> T get(KafkaFuture<T> future) {
        return Futures.await(future.toCompletionStage().toCompletableFuture());
    }

    static boolean isRetriable(short error) {
        return Errors.forCode(error).exception() instanceof RetriableException;
    }

    private AbstractResponse send(Node node, AbstractRequest request) {
        return connections.computeIfAbsent(Endpoint.of(node), this::connect).exchange(request, TIMEOUT);
    }

    private KafkaConnection connect(Endpoint to) {
        KafkaConnection connection = KafkaConnection.open(to, Dialer.of(Map::of), TIMEOUT);
        if (java) {
            connection.exchange(new ApiVersionsRequest.Builder().build((short) 3), TIMEOUT);
        }
        return connection;
    }

    void disconnect() {
        connections.values().forEach(KafkaConnection::close);
        connections.clear();
    }

    @Override
    public void close() {
        disconnect();
        admin.close(Duration.ZERO);
    }
}
