package io.twinlog.groups;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Members keep their IDs across flips, so they can meet the timers of the last time that a cluster served them. */
class SessionsIT {
    private static final TopicPartition ORDERS = new TopicPartition("orders", 0);
    private static final Duration LONGER_THAN_A_SESSION = Duration.ofSeconds(47);

    @Test
    @Timeout(240)
    void aMemberThatReturnsSoonIsNotTimedOutByItsOldSession(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws Exception {
        try (Sandbox sandbox =
                Sandbox.up(dir, new SandboxOptions().brokers(1).combined().jvmOption(Breakpoint.OPTION))) {
            Clients east = Clients.direct(sandbox, EAST);
            Clients following = Clients.following(sandbox);
            east.admin(admin -> admin.createTopics(List.of(new NewTopic(ORDERS.topic(), 1, (short) 1)))
                    .all());
            east.produce(ORDERS, 1);
            try (RunningConsumer classic = new RunningConsumer(following, "classic", "classic", ORDERS);
                    RunningConsumer modern = new RunningConsumer(following, "modern", "consumer", ORDERS)) {
                List<RunningConsumer> members = List.of(classic, modern);
                members.forEach(member -> east.awaitOffset(member.group, ORDERS, 1));
                sandbox.twinlog(WEST, "switchover");
                Instant expiry = Instant.now().plus(LONGER_THAN_A_SESSION);
                sandbox.awaitPromotable(EAST);

                // Between the members' return and the mark, which starts their new sessions.
                try (Breakpoint settling = new Breakpoint(
                        sandbox, sandbox.east().brokers().get(0), "io.twinlog.core.groups.GroupMark", "settled")) {
                    sandbox.twinlog(EAST, "switchover");
                    settling.await();
                    Thread.sleep(
                            Math.max(0, Duration.between(Instant.now(), expiry).toMillis()));
                }
                east.produce(ORDERS, 1);

                members.forEach(member -> east.awaitOffset(member.group, ORDERS, 2));
                assertThat(members).extracting(RunningConsumer::partitionsTaken).containsExactly(0, 0);
            }
        }
    }
}
