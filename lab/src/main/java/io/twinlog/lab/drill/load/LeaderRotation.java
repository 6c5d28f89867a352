package io.twinlog.lab.drill.load;

import io.twinlog.core.Futures;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Site;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;

/** Passes every partition's lead round its replicas again and again, so that clients see high leader epochs. */
public final class LeaderRotation {
    /** A multiple of the three replicas, so that each partition ends where it began. */
    private static final int ELECTIONS = 12;

    /** Well below the records that a controller takes in one request. */
    private static final int PARTITIONS_A_REQUEST = 4_000;

    private LeaderRotation() {}

    public static void run(Layout layout, Bootstraps addresses, Site site) {
        try (Admin admin = Admin.create(addresses.settingsFor(addresses.direct(site)))) {
            List<TopicDescription> topics =
                    List.copyOf(await(admin.describeTopics(layout.topicNames()).allTopicNames())
                            .values());
            int step = Math.max(1, PARTITIONS_A_REQUEST / layout.width());
            for (int election = 1; election <= ELECTIONS; election++) {
                for (int from = 0; from < topics.size(); from += step) {
                    var moves = rotated(topics.subList(from, Math.min(topics.size(), from + step)), election);
                    await(admin.alterPartitionReassignments(moves).all());
                    await(admin.electLeaders(ElectionType.PREFERRED, moves.keySet())
                            .partitions());
                }
            }
        }
    }

    private static Map<TopicPartition, Optional<NewPartitionReassignment>> rotated(
            List<TopicDescription> topics, int distance) {
        Map<TopicPartition, Optional<NewPartitionReassignment>> moves = new HashMap<>();
        topics.forEach(topic -> topic.partitions().forEach(partition -> {
            List<Integer> replicas =
                    new ArrayList<>(partition.replicas().stream().map(Node::id).toList());
            Collections.rotate(replicas, distance);
            moves.put(
                    new TopicPartition(topic.name(), partition.partition()),
                    Optional.of(new NewPartitionReassignment(replicas)));
        }));
        return moves;
    }

    private static <T> T await(KafkaFuture<T> future) {
        return Futures.await(future.toCompletionStage().toCompletableFuture());
    }
}
