package io.twinlog.cli.quarantine;

import io.twinlog.cli.Remote;
import io.twinlog.core.Futures;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.call.Quarantined;
import io.twinlog.core.call.Quarantined.Replay;
import io.twinlog.core.call.Quarantined.Saved;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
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
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Writes quarantined records to the writer, each at most once. A range goes in one transaction, under one
 * transactional ID, so a second replay fences the first.
 */
final class Replayer implements AutoCloseable {
    static final String HEADER = "twinlog.replay";
    private static final String TRANSACTIONAL_ID = "twinlog-replay";

    /** How long after the cut a producer may still have been retrying: five times Kafka's default delivery timeout. */
    private static final long RETRY_WINDOW_MS = TimeUnit.MINUTES.toMillis(10);

    private static final Duration READ_LIMIT = Duration.ofSeconds(90);

    private final Remote holder;
    private final Admin admin;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final @Nullable KafkaProducer<byte[], byte[]> producer;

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
                        : ByteBuffer.wrap(java.security.MessageDigest.getInstance("SHA-256")
                                .digest(bytes));
            } catch (java.security.NoSuchAlgorithmException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    Replayer(Remote holder, List<String> writer, boolean dryRun) {
        this.holder = holder;
        Map<String, Object> settings = holder.clientSettings();
        settings.put(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG, String.join(",", writer));
        admin = Admin.create(settings);
        Map<String, Object> reading = new HashMap<>(settings);
        reading.putAll(Map.of(
                ConsumerConfig.ISOLATION_LEVEL_CONFIG,
                "read_committed",
                ConsumerConfig.AUTO_OFFSET_RESET_CONFIG,
                "earliest",
                ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG,
                false));
        consumer = new KafkaConsumer<>(reading, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        settings.putAll(Map.of(
                ProducerConfig.TRANSACTIONAL_ID_CONFIG,
                TRANSACTIONAL_ID,
                ProducerConfig.TRANSACTION_TIMEOUT_CONFIG,
                600_000,
                ProducerConfig.MAX_REQUEST_SIZE_CONFIG,
                32 << 20));
        producer = dryRun ? null : new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
        if (producer != null) {
            producer.initTransactions();
        }
    }

    Outcome replay(Saved saved, Predicate<LostRecord> chosen) {
        TopicPartition target =
                new TopicPartition(saved.range().topic(), saved.range().partition());
        if (consumer.partitionsFor(target.topic()).size() <= target.partition()) {
            throw new Refusal("The writer has no partition " + target + "; create it, or use 'quarantine export'.");
        }
        consumer.assign(List.of(target));
        long end = logEnd(target);
        NavigableSet<Long> done = replayedBefore(saved, target, end);
        Set<Long> resent = resent(saved, target, end);
        long[] counts = new long[Verdict.values().length];
        if (producer != null) {
            holder.order(new Quarantined.NoteReplay(saved.with(new Replay(runs(done), end))));
            producer.beginTransaction();
        }
        RangeReader.of(holder, saved).forEach(record -> {
            Verdict verdict = !chosen.test(record)
                    ? Verdict.NOT_CHOSEN
                    : resent.contains(record.offset())
                            ? Verdict.RESENT
                            : done.add(record.offset()) ? Verdict.REPLAY : Verdict.REPLAYED_BEFORE;
            counts[verdict.ordinal()]++;
            if (verdict == Verdict.REPLAY && producer != null) {
                producer.send(marked(saved, record));
            }
        });
        if (producer != null) {
            producer.commitTransaction();
            holder.order(new Quarantined.NoteReplay(saved.with(new Replay(runs(done), null))));
        }
        return new Outcome(saved.id(), counts[0], counts[1], counts[2], counts[3]);
    }

    private static ProducerRecord<byte[], byte[]> marked(Saved saved, LostRecord record) {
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

    /** An attempt that never reported its end may have committed; the writer's log knows. */
    private NavigableSet<Long> replayedBefore(Saved saved, TopicPartition target, long end) {
        NavigableSet<Long> done = new TreeSet<>();
        Replay before = Objects.requireNonNullElse(saved.replay(), new Replay(List.of(), null));
        for (int i = 0; i < before.done().size(); i += 2) {
            java.util.stream.LongStream.range(
                            before.done().get(i), before.done().get(i + 1))
                    .forEach(done::add);
        }
        Long from = before.unfinishedFrom();
        if (from != null) {
            scan(target, from, end, record -> {
                Header mark = record.headers().lastHeader(HEADER);
                String text = mark == null ? "" : new String(mark.value(), StandardCharsets.UTF_8);
                if (text.startsWith(saved.id() + "#")) {
                    done.add(Long.parseLong(text.substring(saved.id().length() + 1)));
                }
                return true;
            });
        }
        return done;
    }

    /** The high watermark: the last stable offset may still lie below an earlier attempt's records. */
    private long logEnd(TopicPartition target) {
        return Futures.await(admin.listOffsets(Map.of(target, OffsetSpec.latest()))
                        .partitionResult(target)
                        .toCompletionStage()
                        .toCompletableFuture())
                .offset();
    }

    /** A record that was in flight at the cut was retried on the new writer, so it was never lost. */
    private Set<Long> resent(Saved saved, TopicPartition target, long end) {
        Map<Content, Deque<Original>> lost = new HashMap<>();
        RangeReader.of(holder, saved)
                .forEach(record -> lost.computeIfAbsent(
                                Content.of(record.key(), record.value()), same -> new ArrayDeque<>())
                        .add(new Original(record.offset(), record.timestamp())));
        Set<Long> resent = new HashSet<>();
        scan(target, saved.range().suffixStart(), end, record -> {
            Deque<Original> same = record.headers().lastHeader(HEADER) == null
                    ? lost.get(Content.of(record.key(), record.value()))
                    : null;
            if (same != null) {
                same.stream()
                        .filter(one -> record.timestampType() == TimestampType.LOG_APPEND_TIME
                                || one.timestamp() == record.timestamp())
                        .findFirst()
                        .ifPresent(one -> {
                            same.remove(one);
                            resent.add(one.offset());
                        });
            }
            return record.timestamp() < saved.timeMs() + RETRY_WINDOW_MS;
        });
        return resent;
    }

    private void scan(TopicPartition target, long from, long end, Predicate<ConsumerRecord<byte[], byte[]>> goOn) {
        consumer.seek(target, Math.min(from, end));
        long progressAt = System.nanoTime();
        for (long position = consumer.position(target); position < end; ) {
            for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(200))) {
                if (!goOn.test(record)) {
                    return;
                }
            }
            progressAt = consumer.position(target) > position ? System.nanoTime() : progressAt;
            position = consumer.position(target);
            if (System.nanoTime() - progressAt > READ_LIMIT.toNanos()) {
                throw new NoAnswer("Cannot read " + target
                        + " on the writer; repeat the command once its open transactions have ended.");
            }
        }
    }

    private static List<Long> runs(NavigableSet<Long> offsets) {
        List<Long> runs = new ArrayList<>();
        for (long offset : offsets) {
            if (!runs.isEmpty() && runs.get(runs.size() - 1) == offset) {
                runs.set(runs.size() - 1, offset + 1);
            } else {
                Collections.addAll(runs, offset, offset + 1);
            }
        }
        return runs;
    }

    @Override
    public void close() {
        admin.close();
        consumer.close();
        if (producer != null) {
            producer.close(Duration.ofSeconds(5));
        }
    }
}
