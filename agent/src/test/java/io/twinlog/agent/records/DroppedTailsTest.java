package io.twinlog.agent.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.records.DroppedTails.Tail;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.report.Suffix;
import java.io.ByteArrayOutputStream;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class DroppedTailsTest {
    private static final UUID TOPIC = new UUID(1, 1);

    @Test
    void whatHadCrossedIsLeftOut() {
        assertThat(tail(10, 14).beyond(cutAt(12)).orElseThrow())
                .usingRecursiveComparison()
                .isEqualTo(tail(12, 14));
        assertThat(tail(10, 14).beyond(cutAt(14))).isEmpty();
    }

    @Test
    void aTailBeyondItsCutOrWithoutOneStaysWhole() {
        assertThat(tail(10, 14).beyond(cutAt(3)).orElseThrow())
                .usingRecursiveComparison()
                .isEqualTo(tail(10, 14));
        assertThat(tail(10, 14).beyond(Positions.NONE).orElseThrow().records()).isEqualTo(4);
    }

    @Test
    void aLateReplicaSaysWhatItHadBetweenTheCutAndItsTail() {
        assertThat(tail(10, 14).replicated(cutAt(3))).contains(new Suffix("pay", 0, 3, 10));
        assertThat(tail(10, 14).replicated(cutAt(10))).isEmpty();
        assertThat(tail(10, 10).beyond(cutAt(3))).isEmpty();
    }

    private static Positions cutAt(long offset) {
        return new Positions(Map.of(new PartitionId(TOPIC, 0), new Position(offset, 0)));
    }

    private static Tail tail(long from, long end) {
        ByteArrayOutputStream batches = new ByteArrayOutputStream();
        LongStream.range(from, end)
                .mapToObj(
                        offset -> MemoryRecords.withRecords(offset, Compression.NONE, new SimpleRecord(1, new byte[1])))
                .forEach(batch -> batches.writeBytes(Utils.toArray(batch.buffer())));
        return new Tail(TOPIC, new Suffix("pay", 0, from, end), end - from, batches.toByteArray(), true);
    }
}
