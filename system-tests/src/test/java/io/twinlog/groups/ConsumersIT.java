package io.twinlog.groups;

import static io.twinlog.groups.Clients.LIMIT;
import static io.twinlog.groups.Clients.soon;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.KafkaConnection;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.ClassOrderer;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestClassOrder;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Consumers of less usual kinds on one pair, through a switchover and back, a failover, a rejoin and the link's deletion. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestClassOrder(ClassOrderer.OrderAnnotation.class)
@Timeout(180)
@SuppressWarnings("NullAway.Init")
class ConsumersIT {
    private ConsumerPair pair;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        pair = new ConsumerPair(dir);
    }

    @AfterAll
    void stop() {
        pair.close();
    }

    @Nested
    @Order(1)
    class Switchovers extends SwitchoverCases {
        Switchovers() {
            super(pair);
        }
    }

    @Nested
    @Order(2)
    class Failover extends FailoverCases {
        Failover() {
            super(pair);
        }
    }

    @Nested
    @Order(3)
    class Commits extends CommitCases {
        Commits() {
            super(pair);
        }
    }

    @Nested
    @Order(4)
    class Rejoin extends RejoinCases {
        Rejoin() {
            super(pair);
        }
    }

    @Nested
    @Order(5)
    class Versions extends VersionCases {
        Versions() {
            super(pair);
        }
    }

    @Nested
    @Order(6)
    class Deletion {
        @Test
        void deletingALinkRemovesItsReservedGroups() {
            String mark = "__twinlog.link."
                    + pair.sandbox
                            .twinlog(WEST, "link", "describe", "--link", Sandbox.LINK)
                            .findValue("id")
                            .asText();
            assertThat(exists(mark)).isTrue();

            pair.sandbox.twinlog(WEST, "link", "delete", "--link", Sandbox.LINK);

            soon().until(() -> !exists(mark));
        }

        private boolean exists(String group) {
            try (KafkaConnection client = pair.connect(WEST, Node.DIRECT)) {
                return !client.exchange(pair.about(group).request(ApiKeys.DESCRIBE_GROUPS, (short) 6, Map.of()), LIMIT)
                        .errorCounts()
                        .containsKey(Errors.GROUP_ID_NOT_FOUND);
            }
        }
    }
}
