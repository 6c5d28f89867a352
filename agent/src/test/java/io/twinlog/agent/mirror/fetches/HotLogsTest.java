package io.twinlog.agent.mirror.fetches;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchRequest.PartitionData;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.server.storage.log.FetchParams;
import org.apache.kafka.server.storage.log.FetchPartitionData;
import org.junit.jupiter.api.Test;
import scala.Tuple2;
import scala.collection.mutable.ArrayBuffer;
import scala.jdk.javaapi.CollectionConverters;
import scala.runtime.BoxedUnit;

class HotLogsTest {
    private static final int MIB = 1 << 20;
    private static final List<String> TOPICS = List.of("hot", "cold", "small-segments", "unlinked");

    private final HotLogs logs = new HotLogs(
            topic -> !topic.equals("unlinked"),
            (name, follower) -> name.topic().equals("small-segments") ? 2 * MIB : Integer.MAX_VALUE);

    /** Returns the room that each of the topics had. */
    private List<Integer> fetch(int follower, int askedBytes, Map<String, Integer> lacked) {
        FetchParams params = new FetchParams(follower, 1, 500, 1, 12 * MIB, FetchIsolation.LOG_END, Optional.empty());
        var asked = new ArrayBuffer<Tuple2<TopicIdPartition, PartitionData>>();
        TOPICS.forEach(topic -> asked.addOne(new Tuple2<>(
                new TopicIdPartition(Uuid.ONE_UUID, 0, topic),
                new PartitionData(Uuid.ONE_UUID, 0, 0, askedBytes, Optional.empty()))));
        var read = CollectionConverters.asJava(logs.widen(params, asked));
        var answer = new ArrayBuffer<Tuple2<TopicIdPartition, FetchPartitionData>>();
        read.forEach(part -> answer.addOne(new Tuple2<>(
                part._1(),
                records(Math.min(
                        part._2().maxBytes, lacked.getOrDefault(part._1().topic(), 100))))));
        logs.noting(params, sent -> BoxedUnit.UNIT).apply(answer);
        return read.stream().map(part -> part._2().maxBytes / MIB).toList();
    }

    private static FetchPartitionData records(int bytes) {
        return new FetchPartitionData(
                Errors.NONE,
                0,
                0,
                MemoryRecords.readableRecords(ByteBuffer.allocate(bytes)),
                Optional.empty(),
                OptionalLong.empty(),
                Optional.empty(),
                OptionalInt.empty(),
                false);
    }

    @Test
    void linkedLogsThatFilledTheirPartShareHalfOfThatFollowersNextAnswer() {
        Map<String, Integer> lacked = Map.of("hot", 50 * MIB, "small-segments", 50 * MIB, "unlinked", 50 * MIB);
        assertThat(fetch(2, MIB, lacked)).containsExactly(1, 1, 1, 1);
        assertThat(fetch(3, MIB, lacked)).containsExactly(1, 1, 1, 1);
        assertThat(fetch(2, MIB, lacked)).containsExactly(3, 1, 2, 1);
        assertThat(fetch(2, MIB, Map.of())).containsExactly(3, 1, 2, 1);
        assertThat(fetch(2, MIB, Map.of())).containsExactly(1, 1, 1, 1);
    }

    @Test
    void anOperatorsOwnSizeStays() {
        fetch(2, 2 * MIB, Map.of("hot", 50 * MIB));
        assertThat(fetch(2, 2 * MIB, Map.of("hot", 50 * MIB))).containsOnly(2);
    }
}
