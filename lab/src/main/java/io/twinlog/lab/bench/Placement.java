package io.twinlog.lab.bench;

import static java.util.stream.Collectors.toMap;

import io.twinlog.lab.sandbox.Cluster;
import io.twinlog.lab.sandbox.Sandbox;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.internals.Topic;

/** Where the replicas of a new topic go. */
interface Placement {
    int INTERNAL_PARTITIONS = 6;
    Placement ONE_SITE = (topic, partitions) -> new NewTopic(topic, partitions, (short) 3);

    NewTopic of(String topic, int partitions);

    /** Two replicas at each site, of which three must have a write. This places the transaction log so too. */
    static Placement stretch(Sandbox sandbox) {
        Placement both = (topic, partitions) -> new NewTopic(
                        topic,
                        IntStream.range(0, partitions)
                                .boxed()
                                .collect(toMap(
                                        index -> index,
                                        index -> Stream.concat(two(sandbox.east(), index), two(sandbox.west(), index))
                                                .toList())))
                .configs(Map.of("min.insync.replicas", "3"));
        try (Admin admin = Admin.create(Pair.connection(sandbox, sandbox.east().direct()))) {
            Threads.await(admin.createTopics(List.of(both.of(Topic.TRANSACTION_STATE_TOPIC_NAME, INTERNAL_PARTITIONS)))
                    .all());
        }
        return both;
    }

    private static Stream<Integer> two(Cluster site, int first) {
        return Stream.of(first, first + 1)
                .map(index -> site.brokers().get(index % site.brokers().size()).id());
    }
}
