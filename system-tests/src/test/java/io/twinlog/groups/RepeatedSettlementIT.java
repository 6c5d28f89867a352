package io.twinlog.groups;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.Brokers;
import io.twinlog.core.link.LinkMode;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A coordinator that is elected during a promotion settles its groups again. Staged by holding brokers' threads. */
@SuppressWarnings("try")
class RepeatedSettlementIT {
    private static final TopicPartition OFFSETS = new TopicPartition("__consumer_offsets", 0);
    private static final TopicPartition PAY = new TopicPartition("pay", 0);

    @ParameterizedTest
    @EnumSource
    void aMemberKeepsItsPlaceIfTheLinkOpensMeanwhile(LinkMode mode, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws Exception {
        SandboxOptions options = new SandboxOptions()
                .mode(mode)
                .brokers(2)
                .internalPartitions(1)
                .jvmOption(Breakpoint.OPTION)
                .setting("auto.leader.rebalance.enable", "false");
        try (Sandbox sandbox = Sandbox.up(dir, options)) {
            Clients east = Clients.direct(sandbox, EAST);
            Clients west = Clients.direct(sandbox, WEST);
            east.admin(admin -> admin.createTopics(List.of(new NewTopic(PAY.topic(), 1, (short) 2)))
                    .all());
            List.of(EAST, WEST).forEach(cluster -> Brokers.awaitTopic(sandbox, cluster, PAY.topic()));
            try (RunningConsumer member = new RunningConsumer(Clients.following(sandbox), "payers", "consumer", PAY)) {
                east.produce(PAY, 1);
                west.awaitOffset(member.group, PAY, 1);

                openDuringASecondSettlement(sandbox, west);

                west.awaitOffset(member.group, PAY, 2);
                assertThat(member.partitionsTaken()).isZero();
                assertThat(member.read()).containsExactly(0L, 1L);
            }
        }
    }

    private static void openDuringASecondSettlement(Sandbox sandbox, Clients west) throws Exception {
        Node driver = sandbox.west().brokers().get(0);
        Node coordinator = sandbox.west().brokers().get(1);
        west.elect(OFFSETS, coordinator, driver);
        west.elect(PAY, coordinator, driver);
        sandbox.awaitPromotable(WEST);
        try (Breakpoint opening = new Breakpoint(sandbox, driver, "io.twinlog.core.flip.Transitions", "open")) {
            var switchover = CompletableFuture.runAsync(() -> sandbox.twinlog(WEST, "switchover"));
            var opener = opening.await();
            opening.letOthersPass();
            west.elect(OFFSETS, driver, coordinator);
            try (Breakpoint members = new Breakpoint(
                    sandbox, coordinator, "io.twinlog.agent.groups.promotion.Settlement", "installMembers")) {
                west.elect(OFFSETS, coordinator, driver);
                members.await();
                opener.resume();
                switchover.join();
                // Its leader is the coordinator's broker, which has then seen the opening.
                west.produce(PAY, 1);
            }
        }
    }
}
