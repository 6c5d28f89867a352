package io.twinlog.groups;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.Brokers;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A flip comes once a compacted offsets log has been copied, and before the note of that refill has been removed. */
class RefilledShadowIT {
    private static final String OFFSETS = "__consumer_offsets";
    private static final TopicPartition PAY = new TopicPartition("pay", 0);

    @ParameterizedTest
    @ValueSource(strings = {"switchover", "failover"})
    void aMemberKeepsItsPlace(String flip, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        SandboxOptions options = new SandboxOptions()
                .brokers(1)
                .combined()
                .withoutLink()
                .internalPartitions(1)
                .jvmOption(Breakpoint.OPTION)
                .setting("log.cleaner.backoff.ms", "200");
        try (Sandbox sandbox = Sandbox.up(dir, options)) {
            Clients east = Clients.direct(sandbox, EAST);
            Clients west = Clients.direct(sandbox, WEST);
            east.admin(admin -> admin.createTopics(List.of(new NewTopic(PAY.topic(), 1, (short) 1)))
                    .all());
            Brokers.awaitTopic(sandbox, EAST, PAY.topic());
            compactOffsets(east);
            Breakpoint held = linkAndKeepTheNote(sandbox);
            try (RunningConsumer member = new RunningConsumer(Clients.following(sandbox), "payers", "consumer", PAY)) {
                try (held) {
                    east.produce(PAY, 1);
                    west.awaitOffset(member.group, PAY, 1);
                    sandbox.awaitProtected(WEST);
                    if (flip.equals("failover")) {
                        sandbox.kill(EAST);
                    } else {
                        // Its coordinator then settles only after the opening.
                        held.add("io.twinlog.agent.groups.Keeper", "step");
                        held.await();
                    }
                    sandbox.twinlog(WEST, flip);
                }

                west.produce(PAY, 1);
                west.awaitOffset(member.group, PAY, 2);
                assertThat(member.partitionsTaken())
                        .as("partitions that the member lost")
                        .isZero();
                assertThat(member.read()).containsExactly(0L, 1L);
            }
        }
    }

    private static void compactOffsets(Clients east) {
        east.reset("earlier", PAY, 0);
        var often = Stream.of(new ConfigEntry("segment.ms", "200"), new ConfigEntry("min.cleanable.dirty.ratio", "0"))
                .map(entry -> new AlterConfigOp(entry, AlterConfigOp.OpType.SET))
                .toList();
        east.admin(admin -> admin.incrementalAlterConfigs(
                        Map.of(new ConfigResource(ConfigResource.Type.TOPIC, OFFSETS), often))
                .all());
        Clients.soon().until(() -> {
            east.reset("earlier", PAY, 0);
            var records = east.readAll(OFFSETS);
            return records.get(records.size() - 1).offset() >= records.size();
        });
    }

    private static Breakpoint linkAndKeepTheNote(Sandbox sandbox) throws Exception {
        Node standby = sandbox.west().brokers().get(0);
        Breakpoint held = new Breakpoint(sandbox, standby, "io.twinlog.agent.mirror.replicas.Refills", "tidy");
        var linked = CompletableFuture.runAsync(() -> sandbox.link("--degrade-after", "never"));
        var tidier = held.await();
        // Back out of the method, whose lock a refill needs.
        tidier.popFrames(tidier.frame(0));
        linked.join();
        return held;
    }
}
