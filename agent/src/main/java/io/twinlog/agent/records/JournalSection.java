package io.twinlog.agent.records;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.call.SharedWork;
import io.twinlog.core.store.Packet;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** The entries of a {@link Journal} whose keys start with a prefix. Each question blocks, and reads only what is new. */
final class JournalSection<T> {
    /** After a longer rest it starts over, so that no tombstone can be compacted away unseen. */
    private static final long REST_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Broker broker;
    private final OwnTopic topic;
    private final String prefix;
    private final Class<T> type;
    private final Map<String, T> values = new LinkedHashMap<>();
    /** A lock alone would let a thread with several questions overtake those that wait, and read again for each. */
    private final SharedWork<Runnable> questions = new SharedWork<>(this::answer);

    private @Nullable LogTail tail;
    private long lastReadBeganNanos;
    private long readBelow;

    JournalSection(Broker broker, OwnTopic topic, String prefix, Class<T> type) {
        this.broker = broker;
        this.topic = topic;
        this.prefix = prefix;
        this.type = type;
    }

    List<T> values() {
        return List.copyOf(entries().values());
    }

    Map<String, T> entries() {
        return ask(() -> new LinkedHashMap<>(values));
    }

    /** @param name the key without the prefix */
    Optional<T> get(String name) {
        return ask(() -> Optional.ofNullable(values.get(prefix + name)));
    }

    /** Stores a value unless another comes first, even one that is removed again. Returns what stands. */
    Optional<T> putFirst(String name, T value) {
        ask(() -> Optional.of(readBelow).filter(end -> !values.containsKey(prefix + name)))
                .ifPresent(end -> topic.append(0, new LogCalls.Entry(prefix + name, Packet.write(value), end)));
        return get(name);
    }

    private <R> R ask(Supplier<R> question) {
        return CompletableFuture.supplyAsync(question, questions::run).join();
    }

    private synchronized void answer(List<Runnable> asked) {
        catchUp();
        asked.forEach(Runnable::run);
    }

    /** Frees what it would not use again. */
    synchronized void forgetIfRested() {
        if (System.nanoTime() - lastReadBeganNanos > REST_NANOS) {
            values.clear();
            tail = null;
        }
    }

    private void catchUp() {
        long began = System.nanoTime();
        forgetIfRested();
        if (tail == null || !topic.exists()) {
            values.clear();
            tail = new LogTail(broker, topic.name(), 0, prefix);
        }
        LogTail reading = tail;
        // A read that fails leaves no trace.
        tail = null;
        for (boolean more = topic.exists(); more; ) {
            LogTail.Chunk chunk = OwnTopic.retrying(() -> reading.next(Duration.ZERO));
            if (chunk.restarted()) {
                values.clear();
            }
            chunk.batches().forEach(batch -> batch.forEach(this::apply));
            more = !chunk.atEnd();
            readBelow = chunk.nextOffset();
        }
        tail = reading;
        lastReadBeganNanos = began;
    }

    private void apply(Record record) {
        String key = Utils.utf8(record.key());
        if (key.startsWith(prefix)) {
            values.compute(
                    key, (same, old) -> record.hasValue() ? Packet.read(Utils.toArray(record.value()), type) : null);
        }
    }
}
