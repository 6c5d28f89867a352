package io.twinlog.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cli.verify.Comparison.Range;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.api.Test;

class ComparisonTest {
    private static final long PRODUCER = 7;

    @Test
    void equalCopiesMatchWhereverTheirFetchesEnd() {
        List<MemoryRecords> log = List.of(batch(0, "a=1", "b=1"), batch(2, "c=1"), batch(3, "a=2", "d=1"));

        Comparison comparison = compare(false, log, log);

        assertThat(comparison.difference()).isNull();
        assertThat(comparison.offsets).isEqualTo(5);
    }

    @Test
    void aMissingHeadIsADifferenceUnlessRetentionBySizeExplainsIt() {
        List<MemoryRecords> log = List.of(batch(5, "a=1"), batch(6, "b=1"));
        Comparison comparison = compare(false, log, log);

        comparison.lacksHead(2, 5, -1);
        assertThat(comparison.difference()).extracting(Difference::offset).isEqualTo(2L);
        comparison.lacksHead(2, 5, comparison.bytes + 1);
        assertThat(comparison.difference()).isNotNull();
        comparison.lacksHead(2, 5, comparison.bytes);
        assertThat(comparison.difference()).isNull();
    }

    @Test
    void findsTheFirstBatchThatDiffers() {
        Comparison comparison = compare(
                false,
                List.of(batch(0, "a=1"), batch(1, "b=1"), batch(2, "c=1")),
                List.of(batch(0, "a=1"), batch(1, "b=2"), batch(2, "c=2")));

        assertThat(comparison.difference()).extracting(Difference::offset).isEqualTo(1L);
    }

    @Test
    void aLeaderEpochIsPartOfTheRecord() {
        MemoryRecords later = batch(0, "a=1");
        later.batches().forEach(batch -> batch.setPartitionLeaderEpoch(9));

        Comparison comparison = compare(true, List.of(batch(0, "a=1")), List.of(later));

        assertThat(comparison.difference().reason()).contains("leader epoch 1 on this cluster, 9 on the other");
    }

    @Test
    void aShorterCopyIsNeverTakenForEqual() {
        Comparison comparison = compare(false, List.of(batch(0, "a=1")), List.of(batch(0, "a=1"), batch(1, "b=1")));

        assertThat(comparison.difference().reason()).isEqualTo("it ends at 1 on this cluster and at 2 on the other");
    }

    @Test
    void aCopyThatEndsBeforeAnEmptyLogStartsIsNotEqual() {
        Comparison comparison = new Comparison(new TopicPartition("orders", 0), false);

        comparison.bound(new Range(0, 50), new Range(100, 100));
        assertThat(comparison.done()).isFalse();
        comparison.bound(new Range(100, 100), new Range(100, 100));
        assertThat(comparison.done()).isTrue();
    }

    @Test
    void onlyACompactedTopicMayLackAReplacedRecord() {
        List<MemoryRecords> whole = List.of(batch(0, "a=1"), batch(1, "a=2"));
        List<MemoryRecords> cleaned = List.of(batch(1, "a=2"));

        assertThat(compare(true, whole, cleaned).difference()).isNull();
        assertThat(compare(false, whole, cleaned).difference()).isNotNull();
    }

    @Test
    void compactionIsNoExcuseForLosingAKeysLastValue() {
        Comparison comparison =
                compare(true, List.of(batch(0, "a=1", "b=1"), batch(2, "a=2")), List.of(batch(2, "a=2")));

        assertThat(comparison.difference()).extracting(Difference::offset).isEqualTo(1L);
    }

    @Test
    void aValueWhoseTombstoneWasCleanedElsewhereIsExcusedOnlyByThatTombstone() {
        List<MemoryRecords> cleaned = List.of(batch(2, "z=1"));

        assertThat(compare(true, List.of(batch(0, "a=1", "a="), batch(2, "z=1")), cleaned)
                        .difference())
                .isNull();
        assertThat(compare(true, List.of(batch(0, "a=1", null), batch(2, "z=1")), cleaned)
                        .difference())
                .isNotNull();
    }

    @Test
    void anAbortExcusesItsRecordsAndACommitDoesNot() {
        MemoryRecords data = batch(true, 0, "a=1");
        MemoryRecords abort = marker(1, ControlRecordType.ABORT);
        MemoryRecords commit = marker(1, ControlRecordType.COMMIT);

        assertThat(compare(true, List.of(data, abort), List.of(abort)).difference())
                .isNull();
        assertThat(compare(true, List.of(data, commit), List.of(commit)).difference())
                .isNotNull();
    }

    @Test
    void aCopyThatLacksATombstoneButHasTheValueDiffers() {
        List<MemoryRecords> undeleted = List.of(batch(0, "a=1"), batch(2, "z=1"));

        assertThat(compare(true, List.of(batch(1, "a="), batch(2, "z=1")), undeleted)
                        .difference())
                .extracting(Difference::offset)
                .isEqualTo(0L);
        assertThat(compare(true, List.of(batch(0, "a=1"), batch(1, "a="), batch(2, "z=1")), undeleted)
                        .difference())
                .extracting(Difference::offset)
                .isEqualTo(0L);
    }

    @Test
    void anAbortedWriteReplacesNothing() {
        MemoryRecords aborted = batch(true, 1, "a=2");
        MemoryRecords abort = marker(2, ControlRecordType.ABORT);

        assertThat(compare(true, List.of(batch(0, "a=1"), aborted, abort), List.of(aborted, abort))
                        .difference())
                .extracting(Difference::offset)
                .isEqualTo(0L);
    }

    @Test
    void aLostKeyIsFoundAmongMoreKeysThanFitInMemory() {
        for (int lost = 0; lost < 20; lost++) {
            String[] older = IntStream.range(0, 20).mapToObj(key -> key + "=1").toArray(String[]::new);
            String[] newer = older.clone();
            newer[lost] = "z=1";

            assertThat(compare(true, List.of(batch(0, older), batch(20, newer)), List.of(batch(20, newer)))
                            .difference())
                    .extracting(Difference::offset)
                    .isEqualTo((long) lost);
        }
    }

    @Test
    void aFlippedBitIsReportedAsCorruption() {
        MemoryRecords damaged = batch(0, "a=1");
        damaged.buffer().put(damaged.sizeInBytes() - 2, (byte) 'x');

        assertThat(compare(true, List.of(batch(0, "a=1")), List.of(damaged))
                        .difference()
                        .reason())
                .isEqualTo("the batch is corrupt on the other cluster");
    }

    @Property(tries = 300, seed = "1")
    void copiesCompactedToAnyTwoPointsMatch(@ForAll long seed) {
        Random random = new Random(seed);
        List<String> records = random.ints(60, 0, 8)
                .mapToObj(key -> key + "=" + random.nextInt())
                .toList();

        Comparison comparison =
                compare(true, compactedTo(random.nextInt(60), records), compactedTo(random.nextInt(60), records));

        assertThat(comparison.difference()).isNull();
        assertThat(comparison.offsets).isEqualTo(60);
    }

    private static List<MemoryRecords> compactedTo(int point, List<String> records) {
        String[] kept = records.toArray(String[]::new);
        Set<Character> later = new HashSet<>();
        for (int offset = point; offset >= 0; offset--) {
            kept[offset] = later.add(records.get(offset).charAt(0)) ? kept[offset] : null;
        }
        List<MemoryRecords> log = new ArrayList<>();
        for (int base = 0; base < kept.length; base += 3) {
            String[] three = Arrays.copyOfRange(kept, base, base + 3);
            if (Stream.of(three).anyMatch(Objects::nonNull)) {
                log.add(batch(base, three));
            }
        }
        return log;
    }

    /** Drives a comparison as the verifier does, with fetches of different lengths from the two copies. */
    private static Comparison compare(boolean compacted, List<MemoryRecords> here, List<MemoryRecords> there) {
        // With so few keys a pass, the logs of these tests need several.
        Comparison comparison = new Comparison(new TopicPartition("t", 0), compacted, 3);
        for (int round = 0; round < 100 && !comparison.done(); round++) {
            comparison.bound(range(here), range(there));
            boolean moved = true;
            while (moved && comparison.wantsRecords()) {
                moved = comparison.compare(
                        fetch(here, comparison.position(), 2), fetch(there, comparison.position(), 3));
            }
        }
        if (!comparison.done()) {
            comparison.giveUp();
        }
        return comparison;
    }

    private static Range range(List<MemoryRecords> log) {
        return new Range(0, log.get(log.size() - 1).firstBatch().nextOffset());
    }

    private static MemoryRecords fetch(List<MemoryRecords> log, long from, int batches) {
        ByteBuffer buffer = ByteBuffer.allocate(4096);
        log.stream()
                .filter(batch -> batch.firstBatch().lastOffset() >= from)
                .limit(batches)
                .forEach(batch -> buffer.put(batch.buffer()));
        return MemoryRecords.readableRecords(buffer.flip());
    }

    private static MemoryRecords batch(long baseOffset, String... records) {
        return batch(false, baseOffset, records);
    }

    /** Each record is key=value, with no value for a tombstone, or null where compaction has left a hole. */
    private static MemoryRecords batch(boolean transactional, long baseOffset, String... records) {
        MemoryRecordsBuilder builder = MemoryRecords.builder(
                ByteBuffer.allocate(512),
                RecordBatch.CURRENT_MAGIC_VALUE,
                Compression.NONE,
                TimestampType.CREATE_TIME,
                baseOffset,
                -1,
                PRODUCER,
                (short) 0,
                (int) baseOffset,
                transactional,
                1);
        for (int i = 0; i < records.length; i++) {
            if (records[i] != null) {
                String[] parts = records[i].split("=");
                builder.appendWithOffset(
                        baseOffset + i, baseOffset + i, bytes(parts[0]), parts.length > 1 ? bytes(parts[1]) : null);
            }
        }
        builder.overrideLastOffset(baseOffset + records.length - 1);
        return builder.build();
    }

    private static MemoryRecords marker(long offset, ControlRecordType type) {
        return MemoryRecords.withEndTransactionMarker(
                offset, 0, 1, PRODUCER, (short) 0, new EndTransactionMarker(type, 0));
    }

    private static byte[] bytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
