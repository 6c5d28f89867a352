package io.twinlog.agent.fence;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.broker.TestBroker;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Phase;
import java.util.List;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AlterConfigsResponse;
import org.apache.kafka.common.requests.CreatePartitionsResponse;
import org.apache.kafka.common.requests.CreateTopicsResponse;
import org.apache.kafka.common.requests.DeleteTopicsResponse;
import org.apache.kafka.common.requests.IncrementalAlterConfigsResponse;
import org.junit.jupiter.api.Test;

class TopicChangesTest {
    private static final Link STANDBY = TestBroker.mirrored("main");
    private static final Link WRITER = new Link(STANDBY.spec(), new LinkState(1, Phase.WRITING, 1));
    private static final Link FENCED = new Link(STANDBY.spec(), new LinkState(2, Phase.FENCED, 1));

    @Test
    void theFencesRefusalIsOneThatClientsRepeat() {
        assertAnswers(FENCED, FENCED, true, "orders", Errors.NOT_CONTROLLER);
        assertAnswers(WRITER, FENCED, true, "orders", Errors.NOT_CONTROLLER);
        assertAnswers(WRITER, WRITER, false, "orders", Errors.NOT_CONTROLLER);
    }

    @Test
    void aRefusalForATopicOutsideTheLinkAndTheWritersOwnPolicyStayFinal() {
        assertAnswers(FENCED, FENCED, true, "__consumer_offsets", Errors.POLICY_VIOLATION);
        assertAnswers(WRITER, WRITER, true, "orders", Errors.POLICY_VIOLATION);
    }

    private static void assertAnswers(Link seen, Link stored, boolean leased, String topic, Errors expected) {
        for (AbstractResponse response : refusals(topic)) {
            TopicChanges.makeRetriable(seen, List.of(stored), leased, response);
            assertThat(response.errorCounts()).as("%s", response.apiKey()).containsOnlyKeys(expected);
        }
    }

    private static List<AbstractResponse> refusals(String topic) {
        short error = Errors.POLICY_VIOLATION.code();
        var created = new CreateTopicsResponseData();
        created.topics()
                .add(new CreateTopicsResponseData.CreatableTopicResult()
                        .setErrorCode(error)
                        .setName(topic));
        var grown = new CreatePartitionsResponseData();
        grown.results()
                .add(new CreatePartitionsResponseData.CreatePartitionsTopicResult()
                        .setErrorCode(error)
                        .setName(topic));
        var deleted = new DeleteTopicsResponseData();
        deleted.responses()
                .add(new DeleteTopicsResponseData.DeletableTopicResult()
                        .setErrorCode(error)
                        .setName(topic));
        var replaced = new AlterConfigsResponseData();
        replaced.responses()
                .add(new AlterConfigsResponseData.AlterConfigsResourceResponse()
                        .setErrorCode(error)
                        .setResourceType(ConfigResource.Type.TOPIC.id())
                        .setResourceName(topic));
        var altered = new IncrementalAlterConfigsResponseData();
        altered.responses()
                .add(new IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse()
                        .setErrorCode(error)
                        .setResourceType(ConfigResource.Type.TOPIC.id())
                        .setResourceName(topic));
        return List.of(
                new CreateTopicsResponse(created),
                new CreatePartitionsResponse(grown),
                new DeleteTopicsResponse(deleted),
                new AlterConfigsResponse(replaced),
                new IncrementalAlterConfigsResponse(altered));
    }
}
