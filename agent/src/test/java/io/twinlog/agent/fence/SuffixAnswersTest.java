package io.twinlog.agent.fence;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.broker.TestBroker;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.network.Request;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SuffixAnswersTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReaderOfAnOldWriterWaitsOnlyAfterAnAnswerWithoutRecords(boolean backlog, @TempDir Path folder)
            throws Exception {
        FencedWriter writer = new FencedWriter(folder, new NameFilter(List.of("linked"), List.of()), Map.of());
        try {
            writer.enter(Phase.DEPOSED);
            new SuffixAnswers(writer.node.broker);
            PartitionData linked = new PartitionData().setRecords(oneRecord());
            PartitionData unlinked = new PartitionData().setRecords(backlog ? oneRecord() : MemoryRecords.EMPTY);
            var answer =
                    new FetchResponseData().setResponses(List.of(topic("linked", linked), topic("other", unlinked)));

            writer.channel.sendResponse(fetch(), FetchResponse.of(answer));
            Request next = fetch();
            writer.node.broker.requests().intercept(next);

            assertThat(FetchResponse.recordsSize(linked)).isZero();
            assertThat(FetchResponse.recordsSize(unlinked) > 0).isEqualTo(backlog);
            assertThat(next.body(FetchRequest.class).minBytes()).isEqualTo(backlog ? 1 : Integer.MAX_VALUE);
        } finally {
            writer.node.stop();
        }
    }

    @ParameterizedTest
    @CsvSource({"-1, OFFSET_OUT_OF_RANGE", "0, OFFSET_NOT_AVAILABLE"})
    void onlyALibrdkafkaThatNamesEpochsWaitsPastAnOldWritersEnd(int epoch, Errors due, @TempDir Path folder)
            throws Exception {
        FencedWriter writer = new FencedWriter(folder, NameFilter.ALL, Map.of());
        try {
            writer.node.host(TestBroker.ledBy(TestBroker.ID, 0));
            writer.rejoin();
            new SuffixAnswers(writer.node.broker);
            String name = TestBroker.PARTITION.topic();
            var asked = new FetchTopic()
                    .setTopic(name)
                    .setPartitions(List.of(new FetchPartition().setCurrentLeaderEpoch(epoch)));
            var fetch = new FetchRequest(new FetchRequestData().setTopics(List.of(asked)), (short) 11);
            PartitionData past = new PartitionData().setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code());

            writer.channel.sendResponse(
                    FencedWriter.request(FencedWriter.DIRECT, fetch, new ClientInformation("librdkafka", "any")),
                    FetchResponse.of(new FetchResponseData().setResponses(List.of(topic(name, past)))));

            assertThat(Errors.forCode(past.errorCode())).isEqualTo(due);
        } finally {
            writer.node.stop();
        }
    }

    private static Request fetch() {
        return FencedWriter.request(
                FencedWriter.DIRECT, new FetchRequest(new FetchRequestData().setMinBytes(1), (short) 12));
    }

    private static MemoryRecords oneRecord() {
        return MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
    }

    private static FetchableTopicResponse topic(String name, PartitionData partition) {
        return new FetchableTopicResponse().setTopic(name).setPartitions(List.of(partition));
    }
}
