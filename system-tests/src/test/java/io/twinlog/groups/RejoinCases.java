package io.twinlog.groups;

import static io.twinlog.groups.Clients.soon;
import static io.twinlog.groups.ConsumerPair.CUT;
import static io.twinlog.groups.ConsumerPair.ORDERS;
import static io.twinlog.groups.ConsumerPair.poll;
import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/** The old writer's return and rejoin. They run in {@link ConsumersIT}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
abstract class RejoinCases {
    private final ConsumerPair pair;
    private final Sandbox sandbox;
    private final Clients east;

    RejoinCases(ConsumerPair pair) {
        this.pair = pair;
        sandbox = pair.sandbox;
        east = pair.east;
    }

    @Test
    @Order(1)
    void theOldWriterChangesNoGroupAtAnyVersion() {
        sandbox.heal(EAST);
        sandbox.start(EAST);
        // So its coordinator has loaded.
        east.awaitOffset("app-assigned", ORDERS, 90);

        try (KafkaConsumer<String, String> classic = east.consumer("group.id", "app-late-classic");
                KafkaConsumer<String, String> modern =
                        east.consumer("group.id", "app-late-modern", "group.protocol", "consumer")) {
            for (var consumer : List.of(classic, modern)) {
                consumer.subscribe(List.of(ORDERS.topic()));
                soon().during(Duration.ofSeconds(2))
                        .until(() -> consumer.poll(Duration.ofMillis(50)).isEmpty());
            }
            assertThat(east.groups()).noneMatch(group -> group.startsWith("app-late"));
        }
        pair.expect(EAST, Node.DIRECT, ApiKeys.JOIN_GROUP, "app-assigned", Errors.COORDINATOR_LOAD_IN_PROGRESS);
        pair.expect(EAST, Node.DIRECT, ApiKeys.LEAVE_GROUP, "app-assigned", Errors.COORDINATOR_LOAD_IN_PROGRESS);
        pair.expect(EAST, Node.DIRECT, ApiKeys.SYNC_GROUP, "app-assigned", Errors.REBALANCE_IN_PROGRESS);
        for (ApiKeys api : List.of(ApiKeys.OFFSET_COMMIT, ApiKeys.OFFSET_DELETE, ApiKeys.DELETE_GROUPS)) {
            pair.expect(EAST, Node.DIRECT, api, "app-assigned", Errors.COORDINATOR_NOT_AVAILABLE);
        }
    }

    @Test
    @Order(2)
    void aDirectReaderOfTheOldWriterFindsTheTruncation() {
        try (KafkaConsumer<String, String> reader = east.consumer("auto.offset.reset", "none")) {
            reader.assign(List.of(ORDERS));
            reader.seek(ORDERS, 0);
            poll(reader, CUT + 50);

            var rejoin = CompletableFuture.runAsync(() -> sandbox.twinlog(EAST, "rejoin", "--link", Sandbox.LINK));

            assertThatThrownBy(() -> poll(reader, 1)).isInstanceOf(LogTruncationException.class);
            rejoin.join();
        }
    }
}
