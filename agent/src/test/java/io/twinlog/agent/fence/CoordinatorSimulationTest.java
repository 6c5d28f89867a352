package io.twinlog.agent.fence;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.TestBroker;
import io.twinlog.agent.broker.TransactionOwners;
import io.twinlog.agent.call.ManualLoop;
import io.twinlog.agent.fence.SimCoordinators.Answer;
import io.twinlog.agent.fence.SimCoordinators.Broken;
import io.twinlog.agent.fence.SimCoordinators.Weakening;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Shadow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTransaction;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddOffsetsToTxnRequest;
import org.apache.kafka.common.requests.AddOffsetsToTxnResponse;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.AddPartitionsToTxnResponse;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.EndTxnResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;
import org.apache.kafka.common.requests.TxnOffsetCommitResponse;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;
import org.apache.kafka.common.requests.WriteTxnMarkersResponse;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class CoordinatorSimulationTest {
    private static final int SEEDS = 200;
    private static final Map<TopicPartition, Errors> IN_OFFSETS =
            Map.of(new TopicPartition(Shadow.OFFSETS.sourceTopic(), 0), Errors.NONE);

    private static final Set<Errors> WITHDRAWN =
            Set.of(Errors.COORDINATOR_LOAD_IN_PROGRESS, Errors.NOT_LEADER_OR_FOLLOWER);

    @TempDir
    Path folder;

    private FencedWriter writer;

    private void start(boolean someTopics, @Nullable Weakening weakening) throws IOException {
        NameFilter topics =
                someTopics ? new NameFilter(List.of(TestBroker.PARTITION.topic()), List.of()) : NameFilter.ALL;
        writer = new FencedWriter(folder, topics, Map.of());
        writer.coordinateGroups();
        writer.node.broker.provide(
                TransactionOwners.class,
                (id, link) -> Optional.of(!SimCoordinators.isBystander(Integer.parseInt(id))
                                && (!SimCoordinators.isReverse(link) || weakening == Weakening.OWNER_IS_EVERY_LINK))
                        .filter(stored -> weakening != Weakening.OWNER_NOT_ASKED));
    }

    private void addReverseLink(Phase phase) {
        NameFilter names = new NameFilter(List.of("reverse"), List.of());
        var spec = new LinkSpec(
                "reverse", new UUID(7, 7), "peer", List.of(), "", names, names, names, List.of(), 0, false);
        writer.node.see(writer.node.broker.links().get(0), Map.of(), new Link(spec, new LinkState(1, phase, 0)));
    }

    @AfterEach
    void stop() throws Exception {
        writer.node.stop();
    }

    @ParameterizedTest
    @CsvSource({"false,,false", "true,,false", "true,FOLLOWING,false", "true,DEPOSED,false", "false,,true", "true,,true"
    })
    void aFailoverAtAnyStepContradictsNoAnswerAndTearsNoTransaction(
            boolean someTopics, @Nullable Phase reverse, boolean keeps) throws IOException {
        start(someTopics, null);
        if (reverse != null) {
            addReverseLink(reverse);
        }
        long confirmed = 0;
        for (long seed = 0; seed < SEEDS; seed++) {
            SimCoordinators world = new SimCoordinators(seed, null, someTopics, keeps);
            assertThat(run(world)).as("seed %d", seed).isEmpty();
            confirmed += world.confirmed();
        }
        assertThat(confirmed).isGreaterThan(3 * SEEDS);
    }

    @ParameterizedTest
    @EnumSource
    void eachWaitIsNeeded(Weakening weakening) throws IOException {
        boolean someTopics = weakening.name().startsWith("OWNER");
        boolean keeps = weakening.name().startsWith("KEPT");
        start(someTopics, weakening);
        if (weakening == Weakening.OWNER_IS_EVERY_LINK) {
            addReverseLink(Phase.DEPOSED);
        }
        assertThat(LongStream.range(0, SEEDS)
                        .anyMatch(seed -> run(new SimCoordinators(seed, weakening, someTopics, keeps))
                                .contains(weakening.breaks)))
                .isTrue();
    }

    private Set<Broken> run(SimCoordinators world) {
        Broker broker = writer.node.broker;
        var statements = new Statements(broker, new Listeners(broker), id -> List.of());
        var gate = new CoordinatorGate(broker.requests(), statements, world, broker::links, new ManualLoop());
        return world.run((producer, answer, error) -> {
            AbstractResponse response = response(producer, answer, error);
            return gate.pass(FencedWriter.request(FencedWriter.DIRECT, request(producer, answer)), response)
                    .thenApply(told -> told == response
                            && Collections.disjoint(told.errorCounts().keySet(), WITHDRAWN));
        });
    }

    private static AbstractRequest request(int producer, Answer answer) {
        String id = String.valueOf(producer);
        String input = SimCoordinators.isBystander(producer) ? "unlinked" : TestBroker.PARTITION.topic();
        return switch (answer) {
            case START ->
                new InitProducerIdRequest.Builder(new InitProducerIdRequestData()
                                .setTransactionalId(id)
                                .setTransactionTimeoutMs(1))
                        .build((short) 4);
            case FENCED, DECISION ->
                new EndTxnRequest.Builder(new EndTxnRequestData().setTransactionalId(id), true).build((short) 5);
            case CLIENTS_ADDING ->
                AddPartitionsToTxnRequest.Builder.forClient(id, 1, (short) 0, List.of(TestBroker.PARTITION))
                        .build((short) 3);
            case LEADERS_ADDING, OFFSETS_ADDING -> {
                var asked = new AddPartitionsToTxnRequestData();
                asked.transactions().add(new AddPartitionsToTxnTransaction().setTransactionalId(id));
                yield new AddPartitionsToTxnRequest(asked, (short) 4);
            }
            case OFFSETS ->
                new TxnOffsetCommitRequest(
                        new TxnOffsetCommitRequestData()
                                .setTransactionalId(id)
                                .setProducerId(producer)
                                .setGroupId("group")
                                .setTopics(List.of(
                                        new TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic().setName(input))),
                        (short) 3);
            case GROUP_ADDING ->
                new AddOffsetsToTxnRequest(
                        new AddOffsetsToTxnRequestData().setTransactionalId(id).setGroupId("group"), (short) 3);
            case OFFSETS_MARKER -> new WriteTxnMarkersRequest.Builder(new WriteTxnMarkersRequestData()).build();
        };
    }

    private static AbstractResponse response(int producer, Answer answer, Errors error) {
        String id = String.valueOf(producer);
        var added = AddPartitionsToTxnResponse.resultForTransaction(
                id, answer == Answer.OFFSETS_ADDING ? IN_OFFSETS : Map.of(TestBroker.PARTITION, error));
        return switch (answer) {
            case START -> new InitProducerIdResponse(new InitProducerIdResponseData());
            case FENCED, DECISION -> new EndTxnResponse(new EndTxnResponseData().setErrorCode(error.code()));
            case CLIENTS_ADDING ->
                new AddPartitionsToTxnResponse(
                        new AddPartitionsToTxnResponseData().setResultsByTopicV3AndBelow(added.topicResults()));
            case LEADERS_ADDING, OFFSETS_ADDING -> {
                var results = new AddPartitionsToTxnResponseData();
                results.resultsByTransaction().add(added);
                yield new AddPartitionsToTxnResponse(results);
            }
            case GROUP_ADDING -> new AddOffsetsToTxnResponse(new AddOffsetsToTxnResponseData());
            case OFFSETS -> new TxnOffsetCommitResponse(0, Map.of(TestBroker.PARTITION, error));
            case OFFSETS_MARKER -> new WriteTxnMarkersResponse(Map.of((long) producer, IN_OFFSETS));
        };
    }
}
