package io.twinlog.agent.fence;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.TransactionOwners;
import io.twinlog.agent.call.ManualLoop;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkMode;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Shadow;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTransaction;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.AddPartitionsToTxnResponse;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.EndTxnResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.JoinGroupResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;
import org.apache.kafka.common.requests.WriteTxnMarkersResponse;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The link has the topic and the group called "linked". A transactional ID has written the topic of its name. */
class CoordinatorGateTest implements CoordinatorLogs {
    private static final Errors RETRY = Errors.COORDINATOR_LOAD_IN_PROGRESS;

    private final ManualLoop loop = new ManualLoop();
    private final List<CompletableFuture<Void>> receipts = new ArrayList<>();
    private FencedWriter writer;
    private Broker broker;
    private boolean doubted;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        NameFilter linked = new NameFilter(List.of("linked"), List.of());
        writer = new FencedWriter(folder, linked, Map.of());
        broker = writer.node.broker;
        var spec = new LinkSpec(
                "link", FencedWriter.LINK, "peer", List.of(), "", linked, linked, linked, List.of(), 0, false);
        writer.node.see(new Link(spec, new LinkState(1, Phase.WRITING, 0)), Map.of());
        writer.coordinateGroups();
        broker.provide(TransactionOwners.class, (id, link) -> Optional.empty());
        var statements = new Statements(broker, new Listeners(broker), List::of);
        new CoordinatorGate(broker.requests(), statements, this, broker::links, loop).register();
    }

    @AfterEach
    void stop() throws Exception {
        writer.node.stop();
    }

    @Override
    public boolean isInDoubt(Link link, Shadow log, int partition) {
        return doubted;
    }

    @Override
    public CompletableFuture<Void> crossed(Link link, Shadow log, int partition) {
        CompletableFuture<Void> receipt = new CompletableFuture<>();
        receipts.add(receipt);
        return receipt;
    }

    @Test
    void successesAndFinalErrorsWaitForTheReceipt() {
        answer(join("linked"), Errors.NONE);
        answer(end("linked"), Errors.PRODUCER_FENCED);
        answer(start("linked"), Errors.NONE);
        loop.advance(CoordinatorGate.LIMIT.minusMillis(1));
        assertThat(told()).isEmpty();

        receipts.forEach(receipt -> receipt.complete(null));
        assertThat(told()).containsExactly(Errors.NONE, Errors.PRODUCER_FENCED, Errors.NONE);
    }

    @Test
    void anAnswerThatCannotCrossIsWithdrawn() {
        answer(end("linked"), Errors.NONE);
        answer(join("linked"), Errors.NONE);
        receipts.get(0).completeExceptionally(Errors.NOT_LEADER_OR_FOLLOWER.exception());
        loop.advance(CoordinatorGate.LIMIT);
        assertThat(told()).containsExactly(RETRY, RETRY);
    }

    @Test
    void theWaitOutlastsItsAnswerSoThatAPatientLinkDegrades() {
        Link link = broker.links().get(0);
        var patient = new FailoverPolicy(
                FailoverPolicy.Mode.OFF, null, FailoverPolicy.LONGEST_LEASE_MS, LinkMode.SYNC, 30_000);
        writer.node.see(new Link(link.spec().with(patient), link.state()), Map.of());

        answer(join("linked"), Errors.NONE);
        loop.advance(CoordinatorGate.LIMIT);
        loop.advance(Duration.ofSeconds(30));
        assertThat(told()).containsExactly(RETRY);
        assertThat(receipts.get(0)).isNotDone();

        loop.advance(CoordinatorGate.LIMIT);
        assertThat(receipts.get(0)).isCancelled();
    }

    @Test
    void bystandersAndRetriesDoNotWait() {
        answer(join("other"), Errors.NONE);
        answer(end("other"), Errors.NONE);
        answer(end("linked"), Errors.CONCURRENT_TRANSACTIONS);
        assertThat(told()).containsExactly(Errors.NONE, Errors.NONE, Errors.CONCURRENT_TRANSACTIONS);
    }

    @Test
    void aStartThatMayBeABystandersWaitsOneSecond() {
        answer(start("other"), Errors.NONE);
        assertThat(told()).isEmpty();
        loop.advance(Duration.ofSeconds(1));
        assertThat(told()).containsExactly(Errors.NONE);
    }

    @Test
    void aSharedAnswerLosesOnlyTheLinksPartAndWithinOneSecond() {
        var offsets = new OffsetFetchResponseData()
                .setGroups(List.of(
                        new OffsetFetchResponseGroup().setGroupId("linked"),
                        new OffsetFetchResponseGroup().setGroupId("other")));
        var fetch = OffsetFetchRequest.Builder.forTopicNames(new OffsetFetchRequestData(), false);
        send(fetch.build((short) 8), new OffsetFetchResponse(offsets, (short) 8));
        AddPartitionsToTxnResponse added = leaderAdds(false, Errors.PRODUCER_FENCED);
        loop.advance(Duration.ofSeconds(1));

        assertThat(writer.answers).hasSize(2);
        assertThat(offsets.groups())
                .extracting(group -> Errors.forCode(group.errorCode()))
                .containsExactly(RETRY, Errors.NONE);
        assertThat(added.errors().get("linked")).containsValue(RETRY);
        assertThat(added.errors().get("other")).containsValue(Errors.PRODUCER_FENCED);
        assertThat(receipts).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void aVerificationAndALeadersAddingDoNotWait() {
        leaderAdds(true, Errors.NONE);
        leaderAdds(false, Errors.NONE);
        assertThat(told()).containsExactly(Errors.NONE, Errors.NONE);
    }

    @Test
    void anOffsetsMarkerIsConfirmedOnlyOnceItHasCrossed() {
        markOffsets();
        assertThat(told()).isEmpty();
        loop.advance(Duration.ofSeconds(1));
        assertThat(told()).containsExactly(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void aMarkerOfUnknownOffsetsWaitsForNoLinkThatThisClusterHasLost() {
        writer.enter(Phase.DEPOSED);
        markOffsets();
        assertThat(told()).containsExactly(Errors.NONE);
    }

    private void markOffsets() {
        var marker = Map.of(7L, Map.of(new TopicPartition(Shadow.OFFSETS.sourceTopic(), 0), Errors.NONE));
        send(
                new WriteTxnMarkersRequest.Builder(new WriteTxnMarkersRequestData()).build(),
                new WriteTxnMarkersResponse(marker));
    }

    @Test
    void aLogInDoubtRefusesOnlyTheLink() {
        doubted = true;
        assertThat(List.of(join("linked"), end("linked"), start("linked"))).allMatch(this::isIntercepted);
        assertThat(List.of(join("other"), end("other"), start("other"))).noneMatch(this::isIntercepted);
        answer(join("linked"), Errors.NONE);
        assertThat(told()).containsExactly(RETRY, RETRY, RETRY, RETRY);
    }

    @Test
    void aFormerCoordinatorLetsKafkaSendProducersOnWhileALinkIsInDoubt() {
        doubted = true;
        writer.resign();
        assertThat(isIntercepted(end("linked"))).isFalse();
    }

    @Test
    void theGateAsksOnlyAfterTheHolds() {
        CompletableFuture<Void> note = new CompletableFuture<>();
        broker.requests().hold(ApiKeys.JOIN_GROUP, (request, response) -> note);
        answer(join("linked"), Errors.NONE);
        assertThat(receipts).isEmpty();
        note.complete(null);
        assertThat(receipts).hasSize(1);
    }

    private AddPartitionsToTxnResponse leaderAdds(boolean verifyOnly, Errors error) {
        var asked = new AddPartitionsToTxnRequestData();
        var results = new AddPartitionsToTxnResponseData();
        for (String name : List.of("linked", "other")) {
            asked.transactions()
                    .add(new AddPartitionsToTxnTransaction()
                            .setTransactionalId(name)
                            .setVerifyOnly(verifyOnly));
            results.resultsByTransaction()
                    .add(AddPartitionsToTxnResponse.resultForTransaction(
                            name, Map.of(new TopicPartition(name, 0), error)));
        }
        var response = new AddPartitionsToTxnResponse(results);
        send(new AddPartitionsToTxnRequest(asked, (short) 4), response);
        return response;
    }

    private static AbstractRequest join(String group) {
        return new JoinGroupRequest(new JoinGroupRequestData().setGroupId(group), (short) 5);
    }

    private static AbstractRequest end(String id) {
        return new EndTxnRequest.Builder(new EndTxnRequestData().setTransactionalId(id), true).build((short) 5);
    }

    private static AbstractRequest start(String id) {
        var data = new InitProducerIdRequestData().setTransactionalId(id).setTransactionTimeoutMs(1);
        return new InitProducerIdRequest.Builder(data).build((short) 4);
    }

    private boolean isIntercepted(AbstractRequest body) {
        return broker.requests().intercept(FencedWriter.request(FencedWriter.DIRECT, body));
    }

    private void answer(AbstractRequest body, Errors error) {
        AbstractResponse response =
                switch (body.apiKey()) {
                    case JOIN_GROUP ->
                        new JoinGroupResponse(new JoinGroupResponseData().setErrorCode(error.code()), (short) 5);
                    case END_TXN -> new EndTxnResponse(new EndTxnResponseData().setErrorCode(error.code()));
                    default -> new InitProducerIdResponse(new InitProducerIdResponseData().setErrorCode(error.code()));
                };
        send(body, response);
    }

    private void send(AbstractRequest body, AbstractResponse response) {
        broker.requests().defer(writer.channel, FencedWriter.request(FencedWriter.DIRECT, body), response);
    }

    private List<Errors> told() {
        return writer.answers.stream()
                .map(answer -> answer.errorCounts().keySet().stream()
                        .max(Errors::compareTo)
                        .orElseThrow())
                .toList();
    }
}
