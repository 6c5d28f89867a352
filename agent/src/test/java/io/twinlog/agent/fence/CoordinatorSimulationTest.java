package io.twinlog.agent.fence;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.TestBroker;
import io.twinlog.agent.call.ManualLoop;
import io.twinlog.agent.fence.SimCoordinators.Answer;
import io.twinlog.agent.fence.SimCoordinators.Broken;
import io.twinlog.agent.fence.SimCoordinators.Weakening;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Shadow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CoordinatorSimulationTest {
    private static final int SEEDS = 200;
    private static final String ID = "payer";
    private static final Map<TopicPartition, Errors> IN_OFFSETS =
            Map.of(new TopicPartition(Shadow.OFFSETS.sourceTopic(), 0), Errors.NONE);

    private static final Set<Errors> WITHDRAWN =
            Set.of(Errors.COORDINATOR_LOAD_IN_PROGRESS, Errors.NOT_LEADER_OR_FOLLOWER);

    private FencedWriter writer;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        writer = new FencedWriter(folder, NameFilter.ALL, Map.of());
        writer.coordinateGroups();
    }

    @AfterEach
    void stop() throws Exception {
        writer.node.stop();
    }

    @Test
    void aFailoverAtAnyStepContradictsNoAnswerAndTearsNoTransaction() {
        long confirmed = 0;
        for (long seed = 0; seed < SEEDS; seed++) {
            SimCoordinators world = new SimCoordinators(seed, null);
            assertThat(run(world)).as("seed %d", seed).isEmpty();
            confirmed += world.confirmed();
        }
        assertThat(confirmed).isGreaterThan(3 * SEEDS);
    }

    @ParameterizedTest
    @EnumSource
    void eachWaitIsNeeded(Weakening weakening) {
        assertThat(LongStream.range(0, SEEDS)
                        .anyMatch(seed ->
                                run(new SimCoordinators(seed, weakening)).contains(weakening.breaks)))
                .isTrue();
    }

    private Set<Broken> run(SimCoordinators world) {
        Broker broker = writer.node.broker;
        var statements = new Statements(broker, new Listeners(broker), id -> List.of());
        var gate = new CoordinatorGate(broker.requests(), statements, world, broker::links, new ManualLoop());
        return world.run((answer, error) -> {
            AbstractResponse response = response(answer, error);
            return gate.pass(FencedWriter.request(FencedWriter.DIRECT, request(answer)), response)
                    .thenApply(told -> told == response
                            && Collections.disjoint(told.errorCounts().keySet(), WITHDRAWN));
        });
    }

    private static AbstractRequest request(Answer answer) {
        return switch (answer) {
            case START ->
                new InitProducerIdRequest.Builder(new InitProducerIdRequestData()
                                .setTransactionalId(ID)
                                .setTransactionTimeoutMs(1))
                        .build((short) 4);
            case FENCED, DECISION ->
                new EndTxnRequest.Builder(new EndTxnRequestData().setTransactionalId(ID), true).build((short) 5);
            case CLIENTS_ADDING ->
                AddPartitionsToTxnRequest.Builder.forClient(ID, 1, (short) 0, List.of(TestBroker.PARTITION))
                        .build((short) 3);
            case LEADERS_ADDING, OFFSETS_ADDING -> {
                var asked = new AddPartitionsToTxnRequestData();
                asked.transactions().add(new AddPartitionsToTxnTransaction().setTransactionalId(ID));
                yield new AddPartitionsToTxnRequest(asked, (short) 4);
            }
            case OFFSETS ->
                new TxnOffsetCommitRequest(
                        new TxnOffsetCommitRequestData().setTransactionalId(ID).setGroupId("group"), (short) 3);
            case OFFSETS_MARKER -> new WriteTxnMarkersRequest.Builder(new WriteTxnMarkersRequestData()).build();
        };
    }

    private static AbstractResponse response(Answer answer, Errors error) {
        var added = AddPartitionsToTxnResponse.resultForTransaction(
                ID, answer == Answer.OFFSETS_ADDING ? IN_OFFSETS : Map.of(TestBroker.PARTITION, error));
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
            case OFFSETS -> new TxnOffsetCommitResponse(0, Map.of(TestBroker.PARTITION, error));
            case OFFSETS_MARKER -> new WriteTxnMarkersResponse(Map.of(1L, IN_OFFSETS));
        };
    }
}
