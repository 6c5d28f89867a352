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
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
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
    final RangeReader reader;
    private final NavigableSet<Long> done = new TreeSet<>();
    private final Set<Long> resent = new HashSet<>();
    private final Map<Content, Deque<Original>> lost = new HashMap<>();

    /** The offsets on the writer that have been taken for a retry. */
    private final Set<Long> matched = new HashSet<>();

    private int late;

    enum Fate {
        GONE,
        REPLAYED,
        /** Its producer sent it again by itself. */
        RESENT
    }

    private record Original(long offset, long timestamp) {}

    /** What a retry has in common with the original. */
    private record Content(
            @Nullable ByteBuffer key, @Nullable ByteBuffer value) {
        static Content of(byte @Nullable [] key, byte @Nullable [] value) {
            return new Content(digest(key), digest(value));
        }
    }

    /** @param wanted the records whose fate will be asked for */
    RangeReplay(RangeReader reader, Predicate<LostRecord> wanted) {
        this.reader = reader;
        saved = reader.saved();
        List<Long> runs = saved.replay() == null ? List.of() : saved.replay().done();
        for (int i = 0; i < runs.size(); i += 2) {
            LongStream.range(runs.get(i), runs.get(i + 1)).forEach(done::add);
        }
        reader.forEach(record -> {
            if (wanted.test(record)) {
                lost.computeIfAbsent(Content.of(record.key(), record.value()), same -> new ArrayDeque<>(1))
                        .add(new Original(record.offset(), record.timestamp()));
            }
        });
    }

    static @Nullable ByteBuffer digest(byte @Nullable [] bytes) {
        try {
            return bytes == null
                    ? null
                    : ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(bytes));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    static TopicPartition target(Saved saved) {
        return new TopicPartition(saved.range().topic(), saved.range().partition());
    }

    /** The header's value on a record of the writer's; empty if no replay wrote it. */
    static String mark(ConsumerRecord<byte[], byte[]> written) {
        Header mark = written.headers().lastHeader(HEADER);
        return mark == null || mark.value() == null ? "" : new String(mark.value(), StandardCharsets.UTF_8);
    }

    boolean isEmpty() {
        return lost.isEmpty();
    }

    /** Where an attempt began that never reported its end. It may have committed, which the writer's log shows. */
    @Nullable
    Long unfinishedFrom() {
        return saved.replay() == null ? null : saved.replay().unfinishedFrom();
    }

    void noteIfReplayed(ConsumerRecord<byte[], byte[]> written) {
        String text = mark(written);
        if (text.startsWith(saved.id() + "#")) {
            noteReplayed(Long.parseLong(text.substring(saved.id().length() + 1)));
        } else if (text.isEmpty()) {
            // A record at its topic's size limit has no room for the header.
            noteIfResent(written);
        }
    }

    void noteReplayed(long offset) {
        done.add(offset);
    }

    /**
     * A record that was in flight at the cut was retried on the new writer, so it was never lost.
     *
     * @return whether a retry may still follow
     */
    boolean noteIfResent(ConsumerRecord<byte[], byte[]> written) {
        Deque<Original> same = mark(written).isEmpty() && !matched.contains(written.offset())
                ? lost.get(Content.of(written.key(), written.value()))
                : null;
        if (same != null) {
            same.stream()
                    .filter(one -> !resent.contains(one.offset()))
                    .filter(one -> written.timestampType() == TimestampType.LOG_APPEND_TIME
                            || one.timestamp() == written.timestamp())
                    .findFirst()
                    .ifPresent(one -> {
                        resent.add(one.offset());
                        matched.add(written.offset());
                    });
        }
        late = written.timestamp() < saved.timeMs() + RETRY_WINDOW_MS ? 0 : late + 1;
        return late < LATE_IN_A_ROW;
    }

    /** Counts as replayed what was replayed from another range that holds the same records. */
    void adopt(RangeReplay twin) {
        sharedWith(twin).stream().filter(twin.done::contains).forEach(done::add);
    }

    /** The offsets at which another range holds the same record. */
    Set<Long> sharedWith(RangeReplay twin) {
        Map<Original, Content> theirs = new HashMap<>();
        twin.lost.forEach((content, originals) -> originals.forEach(one -> theirs.put(one, content)));
        Set<Long> shared = new HashSet<>();
        lost.forEach((content, originals) -> originals.stream()
                .filter(one -> content.equals(theirs.get(one)))
                .forEach(one -> shared.add(one.offset())));
        return shared;
    }

    Fate fate(LostRecord record) {
        return done.contains(record.offset())
                ? Fate.REPLAYED
                : resent.contains(record.offset()) ? Fate.RESENT : Fate.GONE;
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
