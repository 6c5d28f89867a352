package io.twinlog.agent.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class RemoteReadsTest {
    private static final int ROOM = 1 << 20;

    private final Queue<Runnable> underWay = new ArrayDeque<>();
    private final RemoteReads reads = new RemoteReads((name, offset, done) -> underWay.add(
            () -> done.accept(MemoryRecords.withRecords(offset, Compression.NONE, new SimpleRecord(new byte[1])))));

    private record Log(TopicIdPartition name, Object stream) implements RemoteReads.Reader {
        @Override
        public void stir() {}
    }

    private List<Log> ask(String stream, int partitions) {
        List<Log> logs = IntStream.range(0, partitions)
                .mapToObj(index -> new Log(new TopicIdPartition(Uuid.ONE_UUID, index, "cold"), stream))
                .toList();
        logs.forEach(log -> reads.ask(log, 0));
        return logs;
    }

    /** Returns how many reads the store answered. */
    private int answerAll() {
        int answered = 0;
        for (; !underWay.isEmpty(); answered++) {
            assertThat(underWay).hasSizeLessThanOrEqualTo(8);
            underWay.remove().run();
        }
        return answered;
    }

    @Test
    void anAbandonedStreamHoldsUpNoOther() {
        ask("abandoned", 20);
        answerAll();

        for (Log log : ask("successor", 20)) {
            answerAll();
            assertThat(reads.take(log, 0, ROOM).sizeInBytes()).isPositive();
        }
    }

    @Test
    void littleIsReadForStreamsThatSendNothing() {
        ask("first", 100);
        assertThat(answerAll()).isEqualTo(8);

        IntStream.range(1, 48).forEach(stream -> ask("stream " + stream, 100));
        assertThat(answerAll()).isBetween(47, 55);
    }
}
