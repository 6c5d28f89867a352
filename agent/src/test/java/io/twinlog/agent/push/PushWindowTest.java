package io.twinlog.agent.push;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.feed.StreamField;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.junit.jupiter.api.Test;

class PushWindowTest {
    private static final Uuid TOPIC = new Uuid(1, 2);

    private final PushWindow window = new PushWindow(3, 1);

    @Test
    void opensOnceAPushHasBroughtSomethingAndClosesWhenNoneDoes() {
        assertThat(window.requests(moves())).hasSize(1);
        take(2, 0);
        assertThat(window.requests(moves(0))).hasSize(3);
        take(5, 0);
        assertThat(window.requests(moves(0))).hasSize(1);

        take(6);
        assertThat(window.requests(moves())).isEmpty();
        take(6);
        assertThat(window.requests(moves())).isEmpty();
        take(6);
        assertThat(window.requests(moves())).hasSize(1);
    }

    @Test
    void onlyTheFirstRequestMovesPartitionsAndEachSaysWhatWasTaken() {
        window.requests(moves());
        take(2, 0);

        List<FetchRequestData> requests = window.requests(moves(0));

        assertThat(requests).extracting(request -> request.topics().size()).containsExactly(1, 0, 0);
        assertThat(requests)
                .allSatisfy(
                        request -> assertThat(StreamField.TAKEN.get(request)).hasValue(2));
    }

    @Test
    void dropsWhatWasReadBeforeTheLeaderHeardOfAMove() {
        window.requests(moves());
        take(2, 0);
        window.requests(moves(0));
        take(5, 2);
        // The sixth request: partition 1 was truncated, or has a new epoch.
        window.requests(moves(1, 2));

        assertThat(take(5, 0, 1)).containsExactly(0);
        window.requests(moves(0));
        assertThat(take(6, 1)).containsExactly(1);
    }

    @Test
    void dropsAPartitionThatTheFetcherHasGivenUp() {
        window.requests(moves());
        take(2, 0);
        window.requests(moves(0));
        take(5, 0);
        window.requests(moves(0).setForgottenTopicsData(List.of(
                new FetchRequestData.ForgottenTopic().setTopicId(TOPIC).setPartitions(List.of(1)))));

        assertThat(take(5, 1)).isEmpty();
    }

    private static FetchRequestData moves(int... partitions) {
        var topic = new FetchRequestData.FetchTopic().setTopicId(TOPIC);
        Arrays.stream(partitions)
                .forEach(index -> topic.partitions().add(new FetchRequestData.FetchPartition().setPartition(index)));
        return new FetchRequestData().setTopics(partitions.length == 0 ? List.of() : List.of(topic));
    }

    /** Returns the partitions that Kafka's fetcher is shown. */
    private List<Integer> take(long heard, int... partitions) {
        FetchResponseData push = new FetchResponseData();
        for (int index : partitions) {
            var topic = new FetchResponseData.FetchableTopicResponse().setTopicId(TOPIC);
            topic.partitions().add(new FetchResponseData.PartitionData().setPartitionIndex(index));
            push.responses().add(topic);
        }
        StreamField.HEARD.put(push, heard);
        window.take(push);
        return push.responses().stream()
                .flatMap(topic -> topic.partitions().stream())
                .map(FetchResponseData.PartitionData::partitionIndex)
                .toList();
    }
}
