package io.twinlog.agent.fence;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AlterConfigsResponse;
import org.apache.kafka.common.requests.CreatePartitionsResponse;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.CreateTopicsResponse;
import org.apache.kafka.common.requests.DeleteTopicsResponse;
import org.apache.kafka.common.requests.IncrementalAlterConfigsResponse;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TopicChangesTest {
    private FencedWriter writer;
    private TopicChanges changes;
    private boolean leased = true;
    private CompletableFuture<List<Link>> atController;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        writer = new FencedWriter(folder, NameFilter.ALL, Map.of());
        atController = CompletableFuture.completedFuture(writer.node.broker.links());
        changes = new TopicChanges(
                new Listeners(writer.node.broker),
                link -> leased && link.phase().takesWrites(),
                () -> atController);
    }

    @AfterEach
    void stop() throws Exception {
        writer.node.stop();
    }

    @Test
    void aFenceThatOnlyTheControllerKnowsOfIsOneThatClientsRepeat() {
        Link fenced = new Link(writer.node.broker.links().get(0).spec(), new LinkState(2, Phase.FENCED, 0));
        atController = CompletableFuture.completedFuture(List.of(fenced));
        assertAnswers(FencedWriter.FOLLOWING, () -> {}, Errors.NOT_CONTROLLER);
    }

    @Test
    void soIsOneThatThisBrokerKnowsOf() {
        writer.enter(Phase.FENCED);
        assertAnswers(FencedWriter.FOLLOWING, () -> {}, Errors.NOT_CONTROLLER);
    }

    @Test
    void soIsARefusalThatALeaseCameOrWentDuring() {
        assertAnswers(FencedWriter.FOLLOWING, () -> leased = !leased, Errors.NOT_CONTROLLER);
    }

    @Test
    void soIsOneThatTheControllerDoesNotConfirm() {
        atController = CompletableFuture.failedFuture(new NoAnswer("silent"));
        assertAnswers(FencedWriter.FOLLOWING, () -> {}, Errors.NOT_CONTROLLER);
    }

    @Test
    void theWritersOwnPolicyStaysFinal() {
        assertAnswers(FencedWriter.FOLLOWING, () -> {}, Errors.POLICY_VIOLATION);
    }

    @Test
    void soDoesTheFenceOnADirectListener() {
        writer.enter(Phase.FENCED);
        assertAnswers(FencedWriter.DIRECT, () -> {}, Errors.POLICY_VIOLATION);
    }

    private void assertAnswers(String listener, Runnable meanwhile, Errors expected) {
        for (AbstractResponse response : refusals()) {
            var request =
                    FencedWriter.request(listener, new CreateTopicsRequest(new CreateTopicsRequestData(), (short) 7));
            changes.begins(request);
            meanwhile.run();
            assertThat(changes.answered(request, response)).isDone();
            assertThat(response.errorCounts()).as("%s", response.apiKey()).containsOnlyKeys(expected);
        }
    }

    /** With no message, as old versions of DeleteTopics have none. */
    private static List<AbstractResponse> refusals() {
        short error = Errors.POLICY_VIOLATION.code();
        var created = new CreateTopicsResponseData();
        created.topics().add(new CreateTopicsResponseData.CreatableTopicResult().setErrorCode(error));
        var grown = new CreatePartitionsResponseData();
        grown.results().add(new CreatePartitionsResponseData.CreatePartitionsTopicResult().setErrorCode(error));
        var deleted = new DeleteTopicsResponseData();
        deleted.responses().add(new DeleteTopicsResponseData.DeletableTopicResult().setErrorCode(error));
        var replaced = new AlterConfigsResponseData();
        replaced.responses().add(new AlterConfigsResponseData.AlterConfigsResourceResponse().setErrorCode(error));
        var altered = new IncrementalAlterConfigsResponseData();
        altered.responses()
                .add(new IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse().setErrorCode(error));
        return List.of(
                new CreateTopicsResponse(created),
                new CreatePartitionsResponse(grown),
                new DeleteTopicsResponse(deleted),
                new AlterConfigsResponse(replaced),
                new IncrementalAlterConfigsResponse(altered));
    }
}
