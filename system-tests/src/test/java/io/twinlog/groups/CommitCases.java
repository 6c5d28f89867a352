package io.twinlog.groups;

import static io.twinlog.groups.Clients.LIMIT;
import static io.twinlog.groups.Clients.soon;
import static io.twinlog.groups.ConsumerPair.CUT;
import static io.twinlog.groups.ConsumerPair.ORDERS;
import static io.twinlog.groups.ConsumerPair.poll;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.KafkaConnection;
import io.twinlog.lab.sandbox.Node;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/** Commits that reach past a failover's cut. They run in {@link ConsumersIT}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
abstract class CommitCases {
    private final ConsumerPair pair;

    private final Clients west;

    CommitCases(ConsumerPair pair) {
        this.pair = pair;

        west = pair.west;
    }

    @Test
    @Order(1)
    void aLoweredOffsetLosesItsMetadata() {
        OffsetAndMetadata lowered = west.admin(
                        admin -> admin.listConsumerGroupOffsets("app-ahead").partitionsToOffsetAndMetadata())
                .get(ORDERS);

        assertThat(lowered.offset()).isEqualTo(CUT);
        assertThat(lowered.metadata()).isEmpty();
    }

    @Test
    @Order(2)
    void aCommitPastTheCutIsRefusedAtEveryVersionUntilItsConnectionHasReadTheGroupAtAny() {
        for (short version : ApiKeys.OFFSET_COMMIT.allVersions()) {
            try (KafkaConnection client = pair.connect(WEST, Node.CLIENTS)) {
                assertThat(commit(client, "app-assigned", version, 150, -1))
                        .as("version " + version)
                        .isEqualTo(Errors.UNKNOWN_MEMBER_ID);
            }
        }
        assertThat(west.offset("app-assigned", ORDERS)).isEqualTo(90);

        short latest = ApiKeys.OFFSET_COMMIT.latestVersion();
        for (ApiKeys read : List.of(ApiKeys.OFFSET_FETCH, ApiKeys.DESCRIBE_GROUPS)) {
            for (short version : read.allVersions()) {
                try (KafkaConnection client = pair.connect(WEST, Node.CLIENTS)) {
                    client.exchange(pair.about("app-assigned").request(read, version, Map.of()), LIMIT);
                    // Sarama gives every commit the epoch that it read with its offset.
                    for (int epoch : List.of(-1, pair.oldEpoch)) {
                        assertThat(commit(client, "app-assigned", latest, 150, epoch))
                                .as(read + " " + version)
                                .isEqualTo(Errors.NONE);
                        assertThat(west.offset("app-assigned", ORDERS)).isEqualTo(150);
                        commit(client, "app-assigned", latest, 90, -1);
                    }
                }
            }
        }
    }

    @Test
    @Order(3)
    void aConnectionThatGoesBackIsBelieved() {
        short version = ApiKeys.OFFSET_COMMIT.latestVersion();
        try (KafkaConnection client = pair.connect(WEST, Node.CLIENTS)) {
            assertThat(commit(client, "app-assigned", version, 140, -1)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
            assertThat(commit(client, "app-assigned", version, 150, -1)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
            assertThat(commit(client, "app-assigned", version, CUT, -1)).isEqualTo(Errors.NONE);
            assertThat(commit(client, "app-assigned", version, 200, -1)).isEqualTo(Errors.NONE);
        }
        assertThat(west.offset("app-assigned", ORDERS)).isEqualTo(200);
    }

    @Test
    @Order(4)
    void aKeptMembersFirstCommitIsRefusedAndItStartsOver() {
        KafkaConsumer<String, String> kept = pair.neverCommitting.get(0);
        var stale = Map.of(ORDERS, new OffsetAndMetadata(150));

        assertThatThrownBy(() -> kept.commitSync(stale)).isInstanceOf(CommitFailedException.class);

        // What it made of the records below the cut may be lost, so it reads them again. Then it is believed.
        soon().until(() ->
                kept.poll(Duration.ofMillis(50)).records(ORDERS).stream().anyMatch(record -> record.offset() == 0));
        kept.commitSync(Map.of(ORDERS, new OffsetAndMetadata(1)));
        assertThat(west.offset("app-forgetful", ORDERS)).isEqualTo(1);
    }

    @Test
    @Order(5)
    void aMemberThatJoinedHereIsBelievedOnAnyConnection() {
        try (KafkaConsumer<String, String> member = west.consumer("group.id", "app-first");
                KafkaConnection uninformed = pair.connect(WEST, Node.CLIENTS)) {
            member.subscribe(List.of(ORDERS.topic()));
            poll(member, 1);
            short version = ApiKeys.OFFSET_COMMIT.latestVersion();
            var request = (OffsetCommitRequest)
                    pair.about("app-first").request(ApiKeys.OFFSET_COMMIT, version, Map.of("committed_offset", 150L));
            request.data()
                    .setMemberId(member.groupMetadata().memberId())
                    .setGenerationIdOrMemberEpoch(member.groupMetadata().generationId());

            assertThat(uninformed.exchange(request, LIMIT).errorCounts()).containsOnlyKeys(Errors.NONE);
        }
        assertThat(west.offset("app-first", ORDERS)).isEqualTo(150);
    }

    private Errors commit(KafkaConnection client, String group, short version, long offset, long epoch) {
        var request = pair.about(group)
                .request(
                        ApiKeys.OFFSET_COMMIT,
                        version,
                        Map.of("committed_offset", offset, "committed_leader_epoch", epoch));
        return client.exchange(request, LIMIT).errorCounts().keySet().iterator().next();
    }
}
