package io.twinlog.cli.quarantine;

import io.twinlog.cli.Remote;
import io.twinlog.core.call.Quarantined;
import io.twinlog.core.call.Quarantined.Saved;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Writes quarantined records to the writer, each at most once. A batch of ranges goes in one transaction, under one
 * transactional ID, so a second replay fences the first.
 */
final class Replayer implements AutoCloseable {
    private static final String TRANSACTIONAL_ID = "twinlog-replay";
    private static final int RANGES_A_BATCH = 500;
    private static final long RECORDS_A_BATCH = 200_000;
    private static final long BYTES_A_BATCH = 128 << 20;

    private final Remote holder;
    private final WriterLogs logs;
    private final @Nullable KafkaProducer<byte[], byte[]> producer;

    /** Ranges from which something was replayed, on either cluster. */
    private final Map<TopicPartition, List<Held>> earlier = new HashMap<>();

    private record Held(Remote cluster, Saved saved) {}

    Replayer(Remote holder, Map<String, Object> writerSettings, boolean dryRun) {
        this.holder = holder;
        Map<String, Object> settings = new HashMap<>(writerSettings);
        logs = new WriterLogs(settings);
        settings.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, TRANSACTIONAL_ID);
        settings.put(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, 600_000);
        settings.put(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, 32 << 20);
        producer = dryRun ? null : new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
        if (producer != null) {
            producer.initTransactions();
        }
    }

    WriterLogs writer() {
        return logs;
    }

    /** Both clusters may hold a record: the new writer cuts off copies that are also in the old writer's suffix. */
    void learnFrom(Remote cluster) {
        cluster.ask(new Quarantined.ListQuarantine(null)).ranges().forEach(saved -> remember(cluster, saved));
    }

    private void remember(Remote cluster, Saved saved) {
        if (saved.replay() != null) {
            earlier.computeIfAbsent(RangeReplay.target(saved), same -> new ArrayList<>())
                    .add(new Held(cluster, saved));
        }
    }

    List<RangeReplay.Outcome> replay(List<Saved> ranges, Predicate<LostRecord> chosen, Progress progress) {
        List<RangeReplay.Outcome> outcomes = new ArrayList<>();
        for (List<Saved> batch : batches(ranges)) {
            outcomes.addAll(replayBatch(batch, chosen));
            progress.add(batch.size());
        }
        return outcomes;
    }

    /** A partition is in a batch once, so that the later of two ranges learns what the earlier wrote. */
    private static List<List<Saved>> batches(List<Saved> ranges) {
        List<List<Saved>> batches = new ArrayList<>();
        Map<TopicPartition, Saved> batch = new LinkedHashMap<>();
        long records = 0;
        long bytes = 0;
        for (Saved saved : ranges) {
            if (batch.size() == RANGES_A_BATCH
                    || records > RECORDS_A_BATCH
                    || bytes > BYTES_A_BATCH
                    || batch.containsKey(RangeReplay.target(saved))) {
                batches.add(List.copyOf(batch.values()));
                batch.clear();
                records = 0;
                bytes = 0;
            }
            batch.put(RangeReplay.target(saved), saved);
            records += saved.records();
            bytes += saved.bytes();
        }
        if (!batch.isEmpty()) {
            batches.add(List.copyOf(batch.values()));
        }
        return batches;
    }

    private List<RangeReplay.Outcome> replayBatch(List<Saved> batch, Predicate<LostRecord> chosen) {
        Map<TopicPartition, Long> starts = batch.stream()
                .collect(Collectors.toMap(
                        RangeReplay::target, saved -> saved.range().suffixStart()));
        Map<TopicPartition, Long> ends = logs.ends(starts.keySet());
        var own = open(batch.stream().map(saved -> new Held(holder, saved)), ends);
        var twins = open(batch.stream().flatMap(this::twinsOf), ends);
        twins.forEach((partition, some) -> some.forEach(only(own, partition)::adopt));
        logs.scan(starts, ends, (partition, record) -> only(own, partition).noteIfResent(record));

        List<RangeReplay> replays = own.values().stream().flatMap(List::stream).toList();
        if (producer == null) {
            var counted = replays.stream()
                    .map(replay -> replay.write(chosen, record -> {}))
                    .toList();
            replays.forEach(replay -> remember(holder, replay.noted(null)));
            return counted;
        }
        note(replays, replay -> replay.noted(ends.get(RangeReplay.target(replay.saved))));
        producer.beginTransaction();
        var outcomes = replays.stream()
                .map(replay -> replay.write(chosen, producer::send))
                .toList();
        producer.commitTransaction();
        note(replays, replay -> replay.noted(null));
        replays.forEach(replay -> remember(holder, replay.noted(null)));
        return outcomes;
    }

    private static RangeReplay only(Map<TopicPartition, List<RangeReplay>> replays, TopicPartition partition) {
        return replays.getOrDefault(partition, List.of()).get(0);
    }

    private Stream<Held> twinsOf(Saved saved) {
        return earlier.getOrDefault(RangeReplay.target(saved), List.of()).stream()
                .filter(twin -> !(twin.cluster() == holder && twin.saved().id().equals(saved.id())))
                .filter(twin -> twin.saved().range().suffixStart()
                                < saved.range().suffixEnd()
                        && saved.range().suffixStart() < twin.saved().range().suffixEnd());
    }

    /** Reads ranges, and finds out from the writer what their interrupted replays wrote. */
    private Map<TopicPartition, List<RangeReplay>> open(Stream<Held> ranges, Map<TopicPartition, Long> ends) {
        Map<TopicPartition, List<RangeReplay>> replays = new LinkedHashMap<>();
        Map<TopicPartition, Long> unfinished = new HashMap<>();
        Ahead.each(ranges.toList(), held -> new RangeReplay(RangeReader.of(held.cluster(), held.saved())), replay -> {
            TopicPartition target = RangeReplay.target(replay.saved);
            replays.computeIfAbsent(target, same -> new ArrayList<>()).add(replay);
            Long from = replay.unfinishedFrom();
            if (from != null) {
                unfinished.merge(target, from, Math::min);
            }
        });
        logs.scan(unfinished, ends, (partition, record) -> {
            replays.getOrDefault(partition, List.of()).forEach(replay -> replay.noteIfReplayed(record));
            return true;
        });
        return replays;
    }

    private void note(List<RangeReplay> replays, Function<RangeReplay, Saved> state) {
        Ahead.each(replays, replay -> holder.order(new Quarantined.NoteReplay(state.apply(replay))), done -> {});
    }

    @Override
    public void close() {
        logs.close();
        if (producer != null) {
            producer.close(Duration.ofSeconds(5));
        }
    }
}
