package io.twinlog.cli.quarantine;

import io.twinlog.core.call.Quarantined.Replay;
import io.twinlog.core.call.Quarantined.Saved;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;

/** Works out which records of one range the writer still lacks. */
final class RangeReplay {
    static final String HEADER = "twinlog.replay";

    /** How long after the cut a producer may still have been retrying: five times Kafka's default delivery timeout. */
    private static final long RETRY_WINDOW_MS = TimeUnit.MINUTES.toMillis(10);

    /** Producers choose timestamps, so a few late ones do not show that the window has passed. */
    private static final int LATE_IN_A_ROW = 1000;

    final Saved saved;
    private final RangeReader reader;
    private final NavigableSet<Long> done = new TreeSet<>();
    private final Set<Long> resent = new HashSet<>();
    private final Map<Content, Deque<Original>> lost = new HashMap<>();
    private int late;

    /** @param resent records that their producer sent again by itself, which the writer has */
    record Outcome(String id, long replayed, long replayedBefore, long resent, long notChosen) {}

    private record Original(long offset, long timestamp) {}

    private enum Verdict {
        REPLAY,
        REPLAYED_BEFORE,
        RESENT,
        NOT_CHOSEN
    }

    /** What a retry has in common with the original. */
    private record Content(
            @Nullable ByteBuffer key, @Nullable ByteBuffer value) {
        static Content of(byte @Nullable [] key, byte @Nullable [] value) {
            return new Content(digest(key), digest(value));
        }

        private static @Nullable ByteBuffer digest(byte @Nullable [] bytes) {
            try {
                return bytes == null
                        ? null
                        : ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(bytes));
            } catch (NoSuchAlgorithmException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    RangeReplay(RangeReader reader) {
        this.reader = reader;
        saved = reader.saved();
        List<Long> runs = saved.replay() == null ? List.of() : saved.replay().done();
        for (int i = 0; i < runs.size(); i += 2) {
            LongStream.range(runs.get(i), runs.get(i + 1)).forEach(done::add);
        }
        reader.forEach(
                record -> lost.computeIfAbsent(Content.of(record.key(), record.value()), same -> new ArrayDeque<>(1))
                        .add(new Original(record.offset(), record.timestamp())));
    }

    static TopicPartition target(Saved saved) {
        return new TopicPartition(saved.range().topic(), saved.range().partition());
    }

    /** Where an attempt began that never reported its end. It may have committed, which the writer's log shows. */
    @Nullable
    Long unfinishedFrom() {
        return saved.replay() == null ? null : saved.replay().unfinishedFrom();
    }

    void noteIfReplayed(ConsumerRecord<byte[], byte[]> written) {
        Header mark = written.headers().lastHeader(HEADER);
        String text = mark == null || mark.value() == null ? "" : new String(mark.value(), StandardCharsets.UTF_8);
        if (text.startsWith(saved.id() + "#")) {
            done.add(Long.parseLong(text.substring(saved.id().length() + 1)));
        }
    }

    /**
     * A record that was in flight at the cut was retried on the new writer, so it was never lost.
     *
     * @return whether a retry may still follow
     */
    boolean noteIfResent(ConsumerRecord<byte[], byte[]> written) {
        Deque<Original> same = written.headers().lastHeader(HEADER) == null
                ? lost.get(Content.of(written.key(), written.value()))
                : null;
        if (same != null) {
            same.stream()
                    .filter(one -> !resent.contains(one.offset()))
                    .filter(one -> written.timestampType() == TimestampType.LOG_APPEND_TIME
                            || one.timestamp() == written.timestamp())
                    .findFirst()
                    .ifPresent(one -> resent.add(one.offset()));
        }
        late = written.timestamp() < saved.timeMs() + RETRY_WINDOW_MS ? 0 : late + 1;
        return late < LATE_IN_A_ROW;
    }

    /** Counts as replayed what was replayed from another range that holds the same records. */
    void adopt(RangeReplay twin) {
        Map<Original, Content> replayed = new HashMap<>();
        twin.lost.forEach((content, originals) -> originals.stream()
                .filter(one -> twin.done.contains(one.offset()))
                .forEach(one -> replayed.put(one, content)));
        lost.forEach((content, originals) -> originals.stream()
                .filter(one -> content.equals(replayed.get(one)))
                .forEach(one -> done.add(one.offset())));
    }

    Outcome write(Predicate<LostRecord> chosen, Consumer<ProducerRecord<byte[], byte[]>> writer) {
        long[] counts = new long[Verdict.values().length];
        reader.forEach(record -> {
            Verdict verdict = !chosen.test(record)
                    ? Verdict.NOT_CHOSEN
                    : resent.contains(record.offset())
                            ? Verdict.RESENT
                            : done.add(record.offset()) ? Verdict.REPLAY : Verdict.REPLAYED_BEFORE;
            counts[verdict.ordinal()]++;
            if (verdict == Verdict.REPLAY) {
                writer.accept(marked(record));
            }
        });
        return new Outcome(saved.id(), counts[0], counts[1], counts[2], counts[3]);
    }

    private ProducerRecord<byte[], byte[]> marked(LostRecord record) {
        ProducerRecord<byte[], byte[]> copy = new ProducerRecord<>(
                record.topic(),
                record.partition(),
                record.timestamp() < 0 ? null : record.timestamp(),
                record.key(),
                record.value());
        record.headers().forEach(header -> copy.headers().add(header.key(), header.value()));
        copy.headers().add(HEADER, (saved.id() + "#" + record.offset()).getBytes(StandardCharsets.UTF_8));
        return copy;
    }

    /** The range with what is now known to be replayed. */
    Saved noted(@Nullable Long unfinishedFrom) {
        List<Long> runs = new ArrayList<>();
        for (long offset : done) {
            if (!runs.isEmpty() && Objects.equals(runs.get(runs.size() - 1), offset)) {
                runs.set(runs.size() - 1, offset + 1);
            } else {
                Collections.addAll(runs, offset, offset + 1);
            }
        }
        return saved.with(new Replay(runs, unfinishedFrom));
    }
}
