package io.twinlog.core.sync;

import io.twinlog.core.call.DeletedTopics.Partial;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What one partition of a deleted topic's copy holds beyond the recovery point, where another may lack its part of a commit.
 *
 * @param epochs each producer's latest
 */
public record Tail(int partition, Map<Long, Integer> epochs, List<Partial> partial) {
    /** By producer, an epoch that every partition has seen. All that it wrote in earlier epochs is therefore whole. */
    public static Map<Long, Integer> arrived(Collection<Tail> all) {
        Map<Long, Integer> least = new HashMap<>();
        all.forEach(tail -> tail.epochs.forEach((producer, epoch) -> least.merge(producer, epoch, Math::min)));
        all.forEach(tail -> least.keySet().retainAll(tail.epochs.keySet()));
        return least;
    }

    /** Takes a partition's transactional batches in order. */
    public static final class Reader {
        private record Open(int epoch, long firstOffset) {}

        private final int partition;
        private final Map<Long, Integer> arrived;
        private final Map<Long, Integer> epochs = new HashMap<>();
        private final Map<Long, Open> open = new HashMap<>();
        private final Map<Long, Partial> partial = new TreeMap<>();

        public Reader(int partition, Map<Long, Integer> arrived) {
            this.partition = partition;
            this.arrived = arrived;
        }

        public void records(long producer, int epoch, long offset) {
            epochs.merge(producer, epoch, Math::max);
            open.putIfAbsent(producer, new Open(epoch, offset));
        }

        public void marker(long producer, int epoch, long offset, boolean commitsBeyondPoint) {
            epochs.merge(producer, epoch, Math::max);
            Open ended = open.remove(producer);
            if (commitsBeyondPoint && ended != null && ended.epoch >= arrived.getOrDefault(producer, -1)) {
                doubt(producer, ended.firstOffset, offset);
            }
        }

        /** One that is still open may have committed since, and no marker reaches a deleted topic. */
        public void unfinished(long producer, long firstOffset, long lastOffset) {
            doubt(producer, firstOffset, lastOffset);
        }

        private void doubt(long producer, long first, long last) {
            partial.merge(
                    producer,
                    new Partial(producer, partition, 1, first, last),
                    (other, next) -> new Partial(
                            producer,
                            partition,
                            other.transactions() + 1,
                            Math.min(other.firstOffset(), first),
                            Math.max(other.lastOffset(), last)));
        }

        public Tail tail() {
            return new Tail(partition, epochs, List.copyOf(partial.values()));
        }
    }
}
