package io.twinlog.mirror;

import static io.twinlog.mirror.Site.eventually;
import static io.twinlog.mirror.Site.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A failover, a rejoin and a failback with both clusters on the oldest Kafka that is supported. */
class OlderKafkaIT {
    private static final Path KAFKA_4_3 =
            Path.of(System.getProperty("twinlog.root"), "system-tests/kafka-4.3/target/libs");
    private static final String GROUP = "reader";

    @Test
    void aFailoverAbortsAndClampsAndTheRejoinLeavesNoSuffixOnAnyReplica(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        SandboxOptions options =
                SandboxOptions.asynchronous().kafkaLibs(Sandbox.EAST, KAFKA_4_3).kafkaLibs(Sandbox.WEST, KAFKA_4_3);
        try (Sandbox sandbox = Sandbox.up(folder, options)) {
            Site east = new Site(sandbox, Sandbox.EAST);
            Site west = new Site(sandbox, Sandbox.WEST);
            TopicPartition ledger = east.create("ledger", Map.of(), 101, 102, 103);
            TopicPartition purged = east.create("purged", Map.of(), 102, 103, 101);
            List.of(ledger, purged).forEach(partition -> east.write(partition, numbered("kept", 10)));
            var open = east.producer(Map.of("transactional.id", "open", "transaction.timeout.ms", 600_000));
            open.initTransactions();
            open.beginTransaction();
            Site.send(open, ledger, "open=1");
            commit(east, ledger, 7);
            eventually()
                    .until(() -> west.replica(ledger, 201).records().size() == 11
                            && west.read(purged).size() == 10
                            && committed(west, ledger) == 7);
            sandbox.awaitPromotable(Sandbox.WEST);
            sandbox.cut(Sandbox.EAST, Sandbox.WEST);
            east.write(ledger, numbered("suffix", 5));
            east.write(purged, numbered("suffix", 100));
            east.deleteBefore(purged, 30);
            commit(east, ledger, 16);
            sandbox.kill(Sandbox.EAST);
            open.close(Duration.ZERO);

            assertThat(west.twinlog("failover").path("aborted_transactions")).hasSize(1);
            assertThat(committed(west, ledger)).isEqualTo(7);
            west.write(purged, numbered("new", 60));
            west.deleteBefore(purged, 60);
            sandbox.heal(Sandbox.EAST);
            sandbox.start(Sandbox.EAST);
            east.awaitInSync();
            assertThat(Site.ranges(east.twinlog("rejoin").path("partitions"), ledger))
                    .containsExactly("11-16");

            // A record that only a log start hides can come back, since a crash can lose that start.
            for (ReplicaFiles replica : east.replicas(purged)) {
                eventually()
                        .untilAsserted(() -> assertThat(replica.records())
                                .isEqualTo(numbered("new", 60).subList(50, 60)));
            }
            east.twinlog("switchover");
            assertThat(east.read(ledger)).isEqualTo(numbered("kept", 10));
            assertThat(committed(east, ledger)).isEqualTo(7);
        }
    }

    @Test
    void aStandbyThatCannotApplyASubnetsDenialSaysSo(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        SandboxOptions options = SandboxOptions.asynchronous()
                .brokers(1)
                .internalPartitions(1)
                .kafkaLibs(Sandbox.WEST, KAFKA_4_3)
                .setting("authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer")
                .setting("super.users", "User:ANONYMOUS");
        try (Sandbox sandbox = Sandbox.up(folder, options)) {
            var denial = new AclBinding(
                    new ResourcePattern(ResourceType.TOPIC, "ledger", PatternType.LITERAL),
                    new AccessControlEntry("User:alice", "127.0.0.0/8", AclOperation.READ, AclPermissionType.DENY));
            new Site(sandbox, Sandbox.EAST)
                    .admin(admin -> admin.createAcls(List.of(denial)).all());

            eventually()
                    .untilAsserted(
                            () -> assertThat(sandbox.run(Sandbox.WEST, "check").stdout())
                                    .contains("access-refused", "subnet"));

            // Kafka 4.3 lists it then, and still does not apply it.
            new Site(sandbox, Sandbox.WEST)
                    .admin(admin -> admin.createAcls(List.of(denial)).all());
            eventually()
                    .during(Duration.ofSeconds(5))
                    .untilAsserted(
                            () -> assertThat(sandbox.run(Sandbox.WEST, "check").stdout())
                                    .contains("access-refused"));
        }
    }

    private static void commit(Site site, TopicPartition partition, long offset) {
        site.admin(admin -> admin.alterConsumerGroupOffsets(GROUP, Map.of(partition, new OffsetAndMetadata(offset)))
                .all());
    }

    private static long committed(Site site, TopicPartition partition) {
        return site.admin(admin -> admin.listConsumerGroupOffsets(GROUP).partitionsToOffsetAndMetadata())
                .get(partition)
                .offset();
    }
}
