package io.twinlog.agent.fence;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.start.BrokerHooks;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AddOffsetsToTxnRequest;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One cluster writes both links, which is when a transaction across them would otherwise seem to work. */
class ForeignNamesTest {
    private FencedWriter writer;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        writer = new FencedWriter(folder, NameFilter.ALL, Map.of());
        writer.node.see(link("cards", only("cards.*")), Map.of(), link("main", NameFilter.ALL));
    }

    @AfterEach
    void stop() throws Exception {
        writer.node.stop();
    }

    @ParameterizedTest
    @ValueSource(strings = {FencedWriter.FOLLOWING, FencedWriter.DIRECT})
    void aTransactionTakesOnlyTheTopicsGroupsAndInputsOfItsIdsLink(String listener) {
        assertPasses(listener, adding("cards-1", "cards.t"));
        assertPasses(listener, adding("unnamed", "main.t"));
        assertRefused(listener, adding("cards-1", "main.t"));
        assertRefused(listener, adding("unnamed", "cards.t"));

        assertPasses(listener, announcing("cards-1", "cards-group"));
        assertRefused(listener, announcing("cards-1", "main-group"));

        assertPasses(listener, committing("cards-1", "cards-group", "cards.t"));
        assertRefused(listener, committing("cards-1", "cards-group", "main.t"));
        assertRefused(listener, committing("cards-1", "main-group", "cards.t"));
    }

    private void assertPasses(String listener, AbstractRequest request) {
        assertThat(BrokerHooks.request(FencedWriter.request(listener, request)))
                .as("kept from Kafka")
                .isFalse();
    }

    private void assertRefused(String listener, AbstractRequest request) {
        assertThat(BrokerHooks.request(FencedWriter.request(listener, request)))
                .as("kept from Kafka")
                .isTrue();
        assertThat(writer.answers.remove(0).errorCounts()).containsOnlyKeys(Errors.POLICY_VIOLATION);
    }

    private static AbstractRequest adding(String id, String topic) {
        return AddPartitionsToTxnRequest.Builder.forClient(id, 1, (short) 0, List.of(new TopicPartition(topic, 0)))
                .build((short) 3);
    }

    private static AbstractRequest announcing(String id, String group) {
        return new AddOffsetsToTxnRequest(
                new AddOffsetsToTxnRequestData().setTransactionalId(id).setGroupId(group), (short) 3);
    }

    private static AbstractRequest committing(String id, String group, String topic) {
        var offsets = new TxnOffsetCommitRequestTopic()
                .setName(topic)
                .setPartitions(List.of(new TxnOffsetCommitRequestPartition()));
        return new TxnOffsetCommitRequest(
                new TxnOffsetCommitRequestData()
                        .setTransactionalId(id)
                        .setGroupId(group)
                        .setTopics(List.of(offsets)),
                (short) 3);
    }

    private static NameFilter only(String pattern) {
        return new NameFilter(List.of(pattern), List.of());
    }

    private static Link link(String name, NameFilter ids) {
        NameFilter own = only(name + ".*");
        var spec = new LinkSpec(
                name,
                UUID.randomUUID(),
                "peer",
                List.of(),
                "",
                own,
                own,
                own,
                List.of(FencedWriter.FOLLOWING),
                0,
                false);
        return new Link(spec.withIds(ids), new LinkState(1, Phase.WRITING, 0));
    }
}
