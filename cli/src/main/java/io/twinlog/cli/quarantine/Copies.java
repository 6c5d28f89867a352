package io.twinlog.cli.quarantine;

import io.twinlog.core.link.Internal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;

/** The headers by which a replay's copy of a record is known. */
final class Copies {
    static final String MARK = "twinlog.replay";
    static final String TRANSACTIONAL_ID = Internal.REPLAY_ID;

    /** About what a copy's headers and framing add to each record. */
    static final int ADDED_BYTES = 200;

    /** What a batch and a record add to the record's content, at most. */
    private static final int FRAMING_BYTES = 96;

    /** Where a replay took a record from. Release 0.3.0 wrote only this, and one more for each further replay. */
    record Mark(String range, long offset) {}

    private Copies() {}

    /** The record as it is written again, with the headers for which its topic has room. */
    static ProducerRecord<byte[], byte[]> of(
            RangeReplay range, LostRecord record, WriterLogs.Topic topic, boolean compresses) {
        ProducerRecord<byte[], byte[]> copy = new ProducerRecord<>(
                record.topic(),
                record.partition(),
                record.timestamp() < 0 ? null : record.timestamp(),
                record.key(),
                record.value());
        record.headers().stream()
                .filter(header -> !header.key().equals(Name.HEADER))
                .forEach(header -> copy.headers().add(header.key(), header.value()));
        boolean fitsOnlyCompressed = compresses && record.bytes() > topic.maxBytes();
        long limit = Math.min(
                fitsOnlyCompressed ? Long.MAX_VALUE : topic.maxBytes(),
                compresses ? topic.maxDecompressedBytes() : Long.MAX_VALUE);
        long room = limit - record.bytes() - FRAMING_BYTES;
        for (var header : List.of(
                Map.entry(MARK, range.saved.id() + "#" + record.offset()),
                Map.entry(Name.HEADER, range.name(record).text()))) {
            byte[] value = header.getValue().getBytes(StandardCharsets.UTF_8);
            room -= header.getKey().length() + value.length;
            if (room >= 0) {
                copy.headers().add(header.getKey(), value);
            }
        }
        return copy;
    }

    static long bytes(ProducerRecord<byte[], byte[]> copy) {
        return Stream.concat(
                        Stream.of(copy.key(), copy.value()),
                        Stream.of(copy.headers().toArray()).map(header -> header.value()))
                .mapToLong(part -> part == null ? 1 : part.length)
                .sum();
    }

    /** Oldest first. Empty unless a replay wrote the record. */
    static List<Mark> marks(LostRecord record) {
        List<Mark> marks = new ArrayList<>();
        for (String text : headers(record, MARK)) {
            int hash = text.lastIndexOf('#');
            if (hash > 0 && text.substring(hash + 1).matches("[0-9]{1,18}")) {
                marks.add(new Mark(text.substring(0, hash), Long.parseLong(text.substring(hash + 1))));
            }
        }
        return marks;
    }

    /** None of a record that an application is known to have written, since that only forwarded them. */
    static List<String> headers(LostRecord record, String key) {
        if (record.transaction() == null
                || (record.transactionalId() != null
                        && !record.transactionalId().equals(TRANSACTIONAL_ID))) {
            return List.of();
        }
        return record.headers().stream()
                .filter(header -> header.key().equals(key) && header.value() != null)
                .map(header -> new String(header.value(), StandardCharsets.UTF_8))
                .toList();
    }
}
