package io.twinlog.agent.records;

import static org.apache.kafka.coordinator.transaction.TransactionState.COMPLETE_COMMIT;
import static org.apache.kafka.coordinator.transaction.TransactionState.EMPTY;
import static org.apache.kafka.coordinator.transaction.TransactionState.ONGOING;
import static org.apache.kafka.coordinator.transaction.TransactionState.PREPARE_COMMIT;
import static org.apache.kafka.server.common.TransactionVersion.TV_0;
import static org.apache.kafka.server.common.TransactionVersion.TV_2;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.call.Quarantined.Partial;
import io.twinlog.core.call.Quarantined.Producer;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.server.common.TransactionVersion;
import org.junit.jupiter.api.Test;

class LastCommitsTest {
    private static final long ID = 7;

    @Test
    void aLogThatIsReadWholeListsEveryCommit() {
        assertThat(noted(0, entry(ID, 5, PREPARE_COMMIT, TV_2, "a")).partial()).isNull();
    }

    @Test
    void theEndOfALogListsOnlyTheCommitsThatItHas() {
        assertThat(noted(9, entry(ID, 5, PREPARE_COMMIT, TV_2, "a")).partial()).isEqualTo(new Partial(4, Map.of()));
        assertThat(noted(9, entry(ID, 5, COMPLETE_COMMIT, TV_2)).partial()).isEqualTo(new Partial(5, Map.of()));
        assertThat(noted(9, entry(ID, 5, EMPTY, TV_0)).partial()).isEqualTo(new Partial(5, Map.of()));
    }

    @Test
    void compactionShortensTheListToo() {
        LastCommits commits = new LastCommits(topic -> true);
        commits.read(0, null);
        commits.read(2, entry(ID, 5, COMPLETE_COMMIT, TV_2));

        assertThat(commits.producer(entry(ID, 5, COMPLETE_COMMIT, TV_2)).partial())
                .isEqualTo(new Partial(5, Map.of()));
    }

    @Test
    void theOlderProtocolsCommitsAreCountedOnceEach() {
        Producer noted = noted(
                9,
                entry(ID, 5, PREPARE_COMMIT, TV_0, "a", "b"),
                entry(ID, 5, PREPARE_COMMIT, TV_0, "a", "b"),
                entry(ID, 5, ONGOING, TV_0, "a"),
                entry(ID, 5, PREPARE_COMMIT, TV_0, "a"));

        assertThat(noted.partial()).isEqualTo(new Partial(6, Map.of("a-0", 2, "b-0", 1)));
    }

    @Test
    void aFullListBeginsAfterTheCommitThatItDropped() {
        String[] many = IntStream.range(0, Producer.MOST_PARTITIONS)
                .mapToObj(i -> "t" + i)
                .toArray(String[]::new);

        assertThat(noted(0, entry(ID, 1, PREPARE_COMMIT, TV_2, "a"), entry(ID, 2, PREPARE_COMMIT, TV_2, many))
                        .partial())
                .isEqualTo(new Partial(1, Map.of()));
    }

    /** A deposed cluster completes that commit without its markers. */
    @Test
    void theCommitThatUsesUpAnIdsEpochsIsKnownAsCommitted() {
        LastCommits commits = new LastCommits(topic -> true);
        commits.read(0, entry(ID, Short.MAX_VALUE, PREPARE_COMMIT, TV_2, "a"));
        commits.read(1, entry(ID + 1, 0, COMPLETE_COMMIT, TV_2));

        assertThat(commits.former(Set.of(ID + 1)))
                .containsExactly(new Producer("teller", ID, ID, 32767, 32766, false, Map.of("a-0", 32767), null));
    }

    private static Producer noted(long firstOffset, TransactionMetadata... entries) {
        LastCommits commits = new LastCommits(topic -> true);
        for (int i = 0; i < entries.length; i++) {
            commits.read(firstOffset + i, entries[i]);
        }
        return commits.producer(entries[entries.length - 1]);
    }

    private static TransactionMetadata entry(
            long id, int epoch, TransactionState state, TransactionVersion version, String... topics) {
        Set<TopicPartition> partitions =
                Stream.of(topics).map(topic -> new TopicPartition(topic, 0)).collect(Collectors.toSet());
        return new TransactionMetadata(
                "teller", id, id, -1, (short) epoch, (short) -1, 60_000, state, partitions, 0, 0, version);
    }
}
