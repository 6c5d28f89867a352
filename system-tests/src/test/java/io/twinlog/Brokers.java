package io.twinlog;

import static org.awaitility.Awaitility.await;

import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.core.NoAnswer;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData.TransactionState;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopicCollection;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListTransactionsRequest;
import org.apache.kafka.common.requests.ListTransactionsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/** Waits for what a test's next step takes for granted. Each running broker is asked, since a client may ask any. */
public final class Brokers {
    private static final Duration LIMIT = Duration.ofSeconds(90);
    private static final Duration ANSWER = Duration.ofSeconds(10);

    private Brokers() {}

    /** Until then, a broker that is stopped may be the only one that could lead some partition. */
    public static void awaitInSync(Sandbox sandbox, String cluster) {
        awaitEach(
                sandbox,
                cluster,
                "every replica in sync",
                topics -> topics.stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .allMatch(partition -> partition.isrNodes().containsAll(partition.replicaNodes())));
    }

    /** Until then, a client may be told that the topic does not exist, or that a partition of it has no leader. */
    public static void awaitTopic(Sandbox sandbox, String cluster, String name) {
        awaitEach(sandbox, cluster, "the leaders of " + name, topics -> {
            MetadataResponseTopic topic = topics.find(name);
            return topic != null && topic.partitions().stream().allMatch(partition -> partition.leaderId() >= 0);
        });
    }

    /** Until then, a client may be shown fewer partitions, or write to a deleted topic of the same name. */
    public static void awaitTopic(Sandbox sandbox, String cluster, String name, Uuid id, int partitions) {
        awaitEach(sandbox, cluster, partitions + " partitions of " + name + " with ID " + id, topics -> {
            MetadataResponseTopic topic = topics.find(name);
            return topic != null
                    && topic.topicId().equals(id)
                    && topic.partitions().size() == partitions;
        });
    }

    /** Once each broker's coordinators have loaded. Kafka's admin client throws instead while brokers differ on who is up. */
    public static List<TransactionState> transactions(Sandbox sandbox, String cluster) {
        var list = new ListTransactionsRequest.Builder(new ListTransactionsRequestData());
        return sandbox.cluster(cluster).brokers().stream()
                .map(broker -> await("the transactions of " + broker.name())
                        .atMost(Duration.ofSeconds(60))
                        .pollInSameThread()
                        .ignoreException(NoAnswer.class)
                        .until(
                                () -> ((ListTransactionsResponse) ask(sandbox, broker.address(Node.DIRECT), list))
                                        .data(),
                                answer -> answer.errorCode() != Errors.COORDINATOR_LOAD_IN_PROGRESS.code()))
                .flatMap(answer -> {
                    Errors.forCode(answer.errorCode()).maybeThrow();
                    return answer.transactionStates().stream();
                })
                .toList();
    }

    private static void awaitEach(
            Sandbox sandbox, String cluster, String what, Predicate<MetadataResponseTopicCollection> condition) {
        await(what + " on " + cluster)
                .atMost(LIMIT)
                .pollInSameThread()
                .ignoreException(NoAnswer.class)
                .until(() -> sandbox.cluster(cluster).brokers().stream()
                        .filter(broker -> sandbox.isRunning(broker.name()))
                        .map(broker -> topics(sandbox, broker.address(Node.DIRECT)))
                        .allMatch(condition));
    }

    private static MetadataResponseTopicCollection topics(Sandbox sandbox, String address) {
        return ((MetadataResponse) ask(sandbox, address, MetadataRequest.Builder.allTopics()))
                .data()
                .topics();
    }

    private static AbstractResponse ask(Sandbox sandbox, String address, AbstractRequest.Builder<?> request) {
        Dialer dialer = Dialer.of(() -> sandbox.clientSettings(address));
        try (KafkaConnection broker = KafkaConnection.open(Endpoint.parse(address), dialer, ANSWER)) {
            return broker.call(request, ANSWER);
        }
    }
}
