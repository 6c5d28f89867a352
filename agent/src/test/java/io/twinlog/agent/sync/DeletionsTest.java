package io.twinlog.agent.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteTopicsResponse;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeletionsTest {
    @ParameterizedTest
    @CsvSource({"NONE, true", "REQUEST_TIMED_OUT, true", "POLICY_VIOLATION, false"})
    void anUnknownTopicInTheRequestOpensNoDeletedOne(Errors outcome, boolean staysClosed) {
        DeleteTopicsResponseData data = new DeleteTopicsResponseData();
        data.responses().add(new DeletableTopicResult().setName("pay").setErrorCode(outcome.code()));
        data.responses()
                .add(new DeletableTopicResult().setName("typo").setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code()));

        assertThat(Deletions.mayHaveDeleted(new DeleteTopicsResponse(data))).isEqualTo(staysClosed);
    }
}
