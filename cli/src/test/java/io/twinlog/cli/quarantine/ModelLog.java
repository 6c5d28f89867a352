package io.twinlog.cli.quarantine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.cli.quarantine.RangeReplay.Fate;
import io.twinlog.core.call.Quarantined.Replay;
import io.twinlog.core.call.Quarantined.Saved;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.report.Suffix;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/** One partition of whichever cluster writes, in real batches. A value's key is what stands before its "=". */
final class ModelLog {
    private static final UUID TOPIC = new UUID(1, 1);
    private static final long REPLAY = 99;

    private final boolean appendTime;
    private final List<MemoryRecords> batches = new ArrayList<>();

    /** Where no transaction is open. */
    private final List<Long> cuts = new ArrayList<>(List.of(0L));

    private int generation = 1;
    private int elections;
    private long start;
    private long end;

    record Range(Saved saved, List<MemoryRecords> batches) {
        static Range of(String id, long cut, List<MemoryRecords> batches) {
            var suffix = new Suffix("payments", 0, cut, cut + batches.size());
            List<Long> pieces = LongStream.range(0, batches.size()).boxed().toList();
            return new Range(
                    new Saved(id, "main", 2, 0, TOPIC, suffix, batches.size(), 0, 0, pieces, null, null), batches);
        }

        int size() {
            return batches.size();
        }

        /** What the other cluster saved of the same records. */
        Range twin(int records) {
            return of("twin of " + saved.id(), saved.range().suffixStart(), batches.subList(0, records));
        }

        Range withPartsBefore(long cut) {
            return of(saved.id(), cut, batches);
        }

        Range with(Replay note) {
            return new Range(saved.with(note), batches);
        }

        RangeReader reader() {
            return new RangeReader(
                    saved, piece -> Utils.toArray(batches.get((int) piece).buffer()), Map.of());
        }
    }

    ModelLog(boolean appendTime) {
        this.appendTime = appendTime;
    }

    void send(long producer, int producerEpoch, int sequence, long time, String value) {
        append(producer, producerEpoch, sequence, time, value, new Header[0]);
        cuts.add(end);
    }

    void begin(long time, String value) {
        append(REPLAY, 0, 0, time, value, new Header[0]);
    }

    void commit(long time, String value, Header... headers) {
        append(REPLAY, 0, 0, time, value, headers);
        endTransaction(true);
    }

    private void append(long producer, int producerEpoch, int sequence, long time, String value, Header[] headers) {
        MemoryRecordsBuilder batch = MemoryRecords.builder(
                ByteBuffer.allocate(256),
                RecordBatch.CURRENT_MAGIC_VALUE,
                Compression.NONE,
                appendTime ? TimestampType.LOG_APPEND_TIME : TimestampType.CREATE_TIME,
                end++,
                generation * 1_000_000L + end,
                producer,
                (short) producerEpoch,
                producer < 0 ? RecordBatch.NO_SEQUENCE : sequence,
                producer == REPLAY,
                EpochBands.firstEpoch(generation) + elections);
        batch.append(time, value.split("=", 2)[0].getBytes(UTF_8), value.getBytes(UTF_8), headers);
        batches.add(batch.build());
    }

    void endTransaction(boolean commits) {
        var marker = new EndTransactionMarker(commits ? ControlRecordType.COMMIT : ControlRecordType.ABORT, 0);
        batches.add(MemoryRecords.withEndTransactionMarker(
                end++, 0, EpochBands.firstEpoch(generation) + elections, REPLAY, (short) 0, marker));
        cuts.add(end);
    }

    long someCut(Random random) {
        return cuts.get(Math.max(0, cuts.size() - 1 - random.nextInt(4)));
    }

    /** What one generation kept, the next has too. */
    Range failOver(long cut) {
        Range range = electUncleanly(cut);
        generation++;
        return range;
    }

    Range electUncleanly(long cut) {
        List<MemoryRecords> suffix = batches.subList((int) cut, batches.size());
        Range range = Range.of("lost by " + elections++, cut, List.copyOf(suffix));
        suffix.clear();
        end = cut;
        cuts.clear();
        cuts.add(cut);
        return range;
    }

    void deleteAll() {
        batches.clear();
        start = end;
    }

    void compactAway(int index) {
        batches.remove(index);
    }

    RangeReplay judge(Range range) {
        RangeReplay judged = new RangeReplay(range.reader());
        judged.readFrom(range.saved().range().suffixStart());
        batches.forEach(batch -> batch.batches().forEach(judged::read));
        judged.settle(end, start > judged.from(), () -> Long.MAX_VALUE);
        if (range.saved().replay() != null) {
            judged.believe(judged);
        }
        return judged;
    }

    private static List<LostRecord> records(RangeReader reader) {
        List<LostRecord> records = new ArrayList<>();
        reader.forEach(records::add);
        return records.stream().filter(LostRecord::tookEffect).toList();
    }

    List<Fate> fates(Range range) {
        return records(range.reader()).stream().map(judge(range)::fate).toList();
    }

    /** With the note of another range's replay. */
    List<Fate> fates(Range range, Range noted) {
        RangeReplay judged = judge(range);
        judged.believe(new RangeReplay(noted.reader()));
        return records(range.reader()).stream().map(judged::fate).toList();
    }

    /** The runs of offsets that a replay would note as done now. */
    List<Long> done(Range range) {
        return judge(range)
                .noted(new WriterLogs.Extent(TOPIC, start, end, generation), false)
                .replay()
                .done();
    }

    List<String> doubtful(Range range) {
        RangeReplay judged = judge(range);
        return values(records(range.reader()).stream().filter(record -> judged.fate(record) == Fate.DOUBTFUL));
    }

    List<ProducerRecord<byte[], byte[]>> copies(Range range) {
        return copies(range, Integer.MAX_VALUE, false);
    }

    List<ProducerRecord<byte[], byte[]>> copies(Range range, int maxDecompressedBytes, boolean compresses) {
        var topic = new WriterLogs.Topic(Integer.MAX_VALUE, maxDecompressedBytes, false, true, 0);
        RangeReplay judged = judge(range);
        return records(range.reader()).stream()
                .filter(record -> judged.fate(record) == Fate.GONE)
                .map(record -> Copies.of(judged, record, topic, compresses))
                .toList();
    }

    void replay(Range range, boolean commits) {
        for (var copy : copies(range)) {
            append(
                    REPLAY,
                    0,
                    0,
                    copy.timestamp(),
                    new String(copy.value(), UTF_8),
                    copy.headers().toArray());
        }
        endTransaction(commits);
    }

    List<String> committed() {
        return values(records(Range.of("all", 0, batches).reader()).stream());
    }

    /** Whether its producer may still be waiting for the answer. */
    boolean endsWith(String value) {
        List<LostRecord> all = records(Range.of("all", 0, batches).reader());
        return values(all.stream().filter(record -> record.offset() == end - 1)).contains(value);
    }

    private static List<String> values(Stream<LostRecord> records) {
        return records.map(record -> new String(record.value(), UTF_8)).toList();
    }
}
