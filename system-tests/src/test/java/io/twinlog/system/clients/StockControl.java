package io.twinlog.system.clients;

import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints what each library does on stock Kafka when its leaders and coordinators move, which is all that a switchover may
 * cost it. All leads are passed on several times, and then each broker in turn is killed. Run it by name.
 */
class StockControl {
    private static final int MOVES = 8;
    private static final long PAUSE_MS = 5000;

    @Test
    void measure(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        try (Sandbox sandbox = Sandbox.up(dir, new SandboxOptions().withoutAgent());
                Fleet fleet = new Fleet(sandbox, sandbox.east().clients(), client -> List.of());
                Admin admin = Admin.create(sandbox.clientSettings(sandbox.east().direct()))) {
            sandbox.stop(Sandbox.WEST);
            fleet.awaitWork();
            for (int move = 0; move < MOVES; move++) {
                passLeadsOn(admin);
                Thread.sleep(PAUSE_MS);
                fleet.awaitWork();
            }
            for (Node broker : sandbox.east().brokers()) {
                sandbox.kill(broker.name());
                fleet.awaitWork();
                sandbox.start(broker.name());
                Thread.sleep(PAUSE_MS);
            }
            fleet.applications.values().forEach(StockControl::print);
        }
    }

    /** As a flip does, this moves every leader and coordinator at once. */
    private static void passLeadsOn(Admin admin) {
        var names = Wire.get(
                admin.listTopics(new ListTopicsOptions().listInternal(true)).names());
        Map<TopicPartition, Optional<NewPartitionReassignment>> orders = new HashMap<>();
        Wire.get(admin.describeTopics(names).allTopicNames()).forEach((name, topic) -> {
            for (TopicPartitionInfo partition : topic.partitions()) {
                List<Integer> replicas = new ArrayList<>();
                partition.replicas().forEach(replica -> replicas.add(replica.id()));
                Collections.rotate(
                        replicas, -replicas.indexOf(partition.leader().id()) - 1);
                orders.put(
                        new TopicPartition(name, partition.partition()),
                        Optional.of(new NewPartitionReassignment(replicas)));
            }
        });
        Wire.get(admin.alterPartitionReassignments(orders).all());
        Wire.get(admin.electLeaders(ElectionType.PREFERRED, null).partitions());
    }

    private static void print(Application application) {
        List<Application.Repeat> repeats = application.repeats();
        LongSummaryStatistics ages =
                repeats.stream().mapToLong(Application.Repeat::ageMs).summaryStatistics();
        System.out.printf(
                "%-24s read again %4d, from up to %5d ms of reading; aborts %d, unknown outcomes %d, failures %d%n",
                application.name,
                repeats.size(),
                Math.max(0, ages.getMax()),
                application.lines("aborted").size(),
                application.lines("unknown").size(),
                application.lines("failed").size());
    }
}
