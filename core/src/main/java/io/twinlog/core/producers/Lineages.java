package io.twinlog.core.producers;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * By a transactional ID's producer ID, the earlier ones that a fenced instance may still hold. They follow each of its
 * records in the transaction log, where Kafka does not read them, so they cross with the entry and outlast compaction.
 */
public final class Lineages {
    /** An ID whose epochs were only used up by its holder takes no place. */
    static final int KEPT = 16;

    private static final int MAX_REMEMBERED = 200_000;
    private static final byte SIGNATURE = (byte) 0xAB;

    private final Recent<Long, List<Long>> byProducer = new Recent<>(MAX_REMEMBERED);

    /** Oldest first. */
    List<Long> of(long producerId) {
        return Objects.requireNonNullElse(byProducer.get(producerId), List.of());
    }

    /** For a client whose producer ID the entry does not know. A full lineage may have forgotten any. */
    public boolean hasFenced(TransactionalId entry, long clientId) {
        List<Long> earlier = of(entry.producerId());
        return earlier.size() >= KEPT || earlier.contains(clientId);
    }

    /** Whether an entry's producer ID has taken another's over. Kafka forgets the previous one at the first transaction. */
    public boolean succeeds(TransactionalId entry, TransactionalId other) {
        return entry.producerId() != other.producerId()
                && of(entry.producerId()).contains(other.producerId());
    }

    /** An instance starts or is renewed, and so fences whoever holds this entry's IDs. */
    public void takeOver(TransactionalId entry, long nextId) {
        learn(
                entry.producerId(),
                Stream.of(entry.previousProducerId(), entry.producerId())
                        .filter(id -> id >= 0)
                        .toList());
        inherit(entry.producerId(), nextId);
    }

    public void inherit(long producerId, long nextId) {
        if (producerId != nextId) {
            List<Long> earlier = of(producerId);
            learn(nextId, earlier.subList(Math.max(0, earlier.size() - KEPT), earlier.size()));
        }
    }

    synchronized void learn(long producerId, List<Long> earlier) {
        List<Long> known = of(producerId);
        if (!known.containsAll(earlier)) {
            byProducer.put(
                    producerId,
                    Stream.concat(known.stream(), earlier.stream()).distinct().toList());
        }
    }

    /** Kafka's value of a record, followed by its producer ID's lineage if there is one. */
    public byte[] append(long producerId, byte[] value) {
        List<Long> earlier = of(producerId);
        if (earlier.isEmpty()) {
            return value;
        }
        ByteBuffer whole = ByteBuffer.allocate(value.length + 1 + earlier.size() * Long.BYTES);
        whole.put(value).put(SIGNATURE);
        earlier.forEach(whole::putLong);
        return whole.array();
    }

    /** @param rest what Kafka has left unread of a record's value */
    public void read(long producerId, ByteBuffer rest) {
        int start = rest.position();
        if (rest.remaining() % Long.BYTES == 1 && rest.get(start) == SIGNATURE) {
            learn(
                    producerId,
                    LongStream.range(0, rest.remaining() / Long.BYTES)
                            .mapToObj(index -> rest.getLong(start + 1 + (int) index * Long.BYTES))
                            .toList());
        }
    }
}
