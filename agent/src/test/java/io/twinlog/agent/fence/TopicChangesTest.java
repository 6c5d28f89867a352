package io.twinlog.agent.fence;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.broker.TestBroker;
import java.util.List;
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
    /** As release 0.2.0 words it. */
    private static final String FENCED =
            "Cannot create orders here: link main covers it and this cluster is not the writer; do it on the writer.";

    @Test
    void theFencesRefusalIsOneThatClientsRepeat() {
        assertAnswers("main", FENCED, Errors.NOT_CONTROLLER);
    }

    @Test
    void soIsThatOfAGroupsSettingWhichEndsWithAdvice() {
        assertAnswers("main", FENCED + " It then crosses over.", Errors.NOT_CONTROLLER);
    }

    @Test
    void anotherLinksRefusalAndAnyOtherPolicyStayFinal() {
        assertAnswers("other", FENCED, Errors.POLICY_VIOLATION);
        assertAnswers("main", "Too many partitions.", Errors.POLICY_VIOLATION);
    }

    private static void assertAnswers(String followed, String reason, Errors expected) {
        for (AbstractResponse response : refusals(reason)) {
            TopicChanges.makeRetriable(TestBroker.mirrored(followed), response);
            assertThat(response.errorCounts()).as("%s", response.apiKey()).containsOnlyKeys(expected);
        }
    }

    private static List<AbstractResponse> refusals(String reason) {
        short error = Errors.POLICY_VIOLATION.code();
        var created = new CreateTopicsResponseData();
        created.topics()
                .add(new CreateTopicsResponseData.CreatableTopicResult()
                        .setErrorCode(error)
                        .setErrorMessage(reason));
        var grown = new CreatePartitionsResponseData();
        grown.results()
                .add(new CreatePartitionsResponseData.CreatePartitionsTopicResult()
                        .setErrorCode(error)
                        .setErrorMessage(reason));
        var deleted = new DeleteTopicsResponseData();
        deleted.responses()
                .add(new DeleteTopicsResponseData.DeletableTopicResult()
                        .setErrorCode(error)
                        .setErrorMessage(reason));
        var replaced = new AlterConfigsResponseData();
        replaced.responses()
                .add(new AlterConfigsResponseData.AlterConfigsResourceResponse()
                        .setErrorCode(error)
                        .setErrorMessage(reason));
        var altered = new IncrementalAlterConfigsResponseData();
        altered.responses()
                .add(new IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse()
                        .setErrorCode(error)
                        .setErrorMessage(reason));
        return List.of(
                new CreateTopicsResponse(created),
                new CreatePartitionsResponse(grown),
                new DeleteTopicsResponse(deleted),
                new AlterConfigsResponse(replaced),
                new IncrementalAlterConfigsResponse(altered));
    }
}
