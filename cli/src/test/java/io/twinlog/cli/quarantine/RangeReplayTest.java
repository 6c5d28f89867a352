package io.twinlog.cli.quarantine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.call.Quarantined.Replay;
import io.twinlog.core.call.Quarantined.Saved;
import io.twinlog.core.report.Suffix;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class RangeReplayTest {
    private static final long TIME = 1_000;

    @Test
    void whatWasReplayedFromTheOtherClustersCopyIsLeftOut() {
        RangeReplay suffix = range("suffix", null, "a", "b", "c", "d");
        suffix.adopt(range("cut", new Replay(List.of(10L, 12L), null), "a", "b", "c"));

        assertThat(written(suffix)).containsExactly("c", "d");
        assertThat(suffix.noted(null).replay()).isEqualTo(new Replay(List.of(10L, 14L), null));
    }

    @Test
    void otherRecordsThatOnceHadTheSameOffsetsAreNoCopies() {
        RangeReplay suffix = range("later", null, "a", "b");
        suffix.adopt(range("earlier", new Replay(List.of(10L, 12L), null), "b", "a"));

        assertThat(written(suffix)).containsExactly("a", "b");
    }

    @Test
    void aRetryIsFoundBehindARecordFromTheFutureAndCountsOnce() {
        RangeReplay suffix = range("suffix", null, "a", "a", "b");

        assertThat(suffix.noteIfResent(onWriter("x", Long.MAX_VALUE))).isTrue();
        suffix.noteIfResent(onWriter("a", TIME));
        suffix.noteIfResent(onWriter("b", TIME + 1));

        assertThat(written(suffix)).containsExactly("a", "b");
    }

    private static RangeReplay range(String id, Replay replay, String... values) {
        byte[] batch = Utils.toArray(MemoryRecords.withRecords(
                        10,
                        Compression.NONE,
                        Stream.of(values)
                                .map(value -> new SimpleRecord(TIME, value.getBytes(UTF_8)))
                                .toArray(SimpleRecord[]::new))
                .buffer());
        Suffix suffix = new Suffix("payments", 0, 10, 10 + values.length);
        return new RangeReplay(
                new RangeReader(
                        new Saved(
                                id,
                                "main",
                                2,
                                TIME,
                                new UUID(1, 1),
                                suffix,
                                values.length,
                                batch.length,
                                0,
                                List.of(0L),
                                replay,
                                null),
                        piece -> batch,
                        Map.of()),
                record -> true);
    }

    private static ConsumerRecord<byte[], byte[]> onWriter(String value, long timestamp) {
        return new ConsumerRecord<>(
                "payments",
                0,
                10,
                timestamp,
                TimestampType.CREATE_TIME,
                0,
                1,
                null,
                value.getBytes(UTF_8),
                new RecordHeaders(),
                Optional.empty());
    }

    private static List<String> written(RangeReplay replay) {
        List<String> values = new ArrayList<>();
        replay.reader.forEach(record -> {
            if (replay.fate(record) == RangeReplay.Fate.GONE) {
                replay.noteReplayed(record.offset());
                values.add(new String(record.value(), UTF_8));
            }
        });
        return values;
    }
}
