package io.twinlog.agent.fence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.server.common.TransactionVersion;
import org.junit.jupiter.api.Test;

class EntryEndsTest {
    private final EntryEnds ends = new EntryEnds();

    @Test
    void aRetryWaitsForNoLaterRecords() {
        ends.of(entry(TransactionState.ONGOING, 1, 0), 0, () -> 10);

        assertThat(ends.of(entry(TransactionState.ONGOING, 1, 0), 0, () -> 20)).isEqualTo(10);
    }

    @Test
    void anotherPartitionTransactionStateOrLeaderWaitsAnew() {
        ends.of(entry(TransactionState.ONGOING, 1, 0), 0, () -> 10);

        assertThat(ends.of(entry(TransactionState.ONGOING, 2, 0), 0, () -> 20)).isEqualTo(20);
        assertThat(ends.of(entry(TransactionState.ONGOING, 2, 1), 0, () -> 30)).isEqualTo(30);
        assertThat(ends.of(entry(TransactionState.PREPARE_COMMIT, 2, 1), 0, () -> 40))
                .isEqualTo(40);
        assertThat(ends.of(entry(TransactionState.PREPARE_COMMIT, 2, 1), 1, () -> 50))
                .isEqualTo(50);
    }

    private static TransactionMetadata entry(TransactionState state, int partitions, long startMs) {
        var added = IntStream.range(0, partitions)
                .mapToObj(index -> new TopicPartition("topic", index))
                .collect(Collectors.toSet());
        return new TransactionMetadata(
                "id", 7, -1, -1, (short) 0, (short) -1, 60_000, state, added, startMs, 0, TransactionVersion.TV_1);
    }
}
