package io.twinlog.cli.verify;

import io.twinlog.client.Endpoint;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * Reads partitions from one leader of each cluster, both at once, for as long as their comparisons move on.
 *
 * @param sinceMs where to start by the records' timestamps; null for the whole logs
 */
record Reading(Side here, Side there, @Nullable Long sinceMs, Heads heads, Executor farSide) {
    private record Both<T>(Map<TopicPartition, T> ours, Map<TopicPartition, T> theirs) {}

    void read(Endpoint ourLeader, Endpoint theirLeader, List<Comparison> group) {
        try {
            List<Comparison> reading = new ArrayList<>();
            var ranges =
                    both(() -> here.ranges(ourLeader, group, sinceMs), () -> there.ranges(theirLeader, group, sinceMs));
            for (Comparison one : group) {
                Side.Held ours = ranges.ours().get(one.partition);
                Side.Held theirs = ranges.theirs().get(one.partition);
                if (ours != null && theirs != null) {
                    one.startAt(Math.min(ours.recent(), theirs.recent()));
                    one.bound(ours.range(), theirs.range());
                    reading.add(one);
                }
            }
            if (heads.writesHere()) {
                heads.check(here, ourLeader, reading, ranges.ours(), ranges.theirs(), sinceMs);
            } else {
                heads.check(there, theirLeader, reading, ranges.theirs(), ranges.ours(), sinceMs);
            }
            for (boolean moved = true; moved; ) {
                reading.removeIf(one -> !one.wantsRecords());
                if (reading.isEmpty()) {
                    return;
                }
                var fetched = both(() -> here.fetch(ourLeader, reading), () -> there.fetch(theirLeader, reading));
                moved = compare(reading, fetched.ours(), fetched.theirs());
            }
        } catch (NoAnswer e) {
            group.forEach(one -> one.blocked("it could not be read: " + e.getMessage()));
        }
    }

    private <T> Both<T> both(Supplier<Map<TopicPartition, T>> ours, Supplier<Map<TopicPartition, T>> theirs) {
        var far = CompletableFuture.supplyAsync(theirs, farSide);
        return new Both<>(ours.get(), Futures.await(far));
    }

    /** One that only one copy could serve waits for the next round, or it could use up every fetch. */
    private static boolean compare(
            List<Comparison> reading,
            Map<TopicPartition, MemoryRecords> ours,
            Map<TopicPartition, MemoryRecords> theirs) {
        boolean moved = false;
        for (Comparison one : List.copyOf(reading)) {
            MemoryRecords here = ours.getOrDefault(one.partition, MemoryRecords.EMPTY);
            MemoryRecords there = theirs.getOrDefault(one.partition, MemoryRecords.EMPTY);
            try {
                if (one.compare(here, there)) {
                    moved = true;
                } else if (!moved && (here.sizeInBytes() > 0 || there.sizeInBytes() > 0)) {
                    moved = reading.remove(one);
                }
            } catch (KafkaException e) {
                one.differ(one.position(), "a batch cannot be read: " + e.getMessage());
            }
        }
        return moved;
    }
}
