package io.twinlog.cli.quarantine;

import io.twinlog.core.call.Quarantined.Saved;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** What a replay did with each record. */
final class ReplayTally {
    private final Map<String, long[]> counts = new HashMap<>();
    private final Set<LeftOut> leftOut = new LinkedHashSet<>();
    private final Map<String, Refused> refused = new TreeMap<>();
    private boolean lacksLatestValues;

    enum Count {
        REPLAYED,
        REPLAYED_BEFORE,
        RESENT,
        SUPERSEDED,
        NOT_WHOLE,
        DOUBTFUL,
        REFUSED,
        UNACKNOWLEDGED
    }

    /**
     * @param resent records that their producer sent again by itself, which the writer has
     * @param superseded records of compacted topics whose key has a newer value, and the rest of their transactions
     * @param notWhole records of transactions that cannot be written whole
     * @param doubtful records that the writer may have had again, and the rest of their transactions
     * @param refused records that the writer does not take, and the rest of their transactions
     * @param unacknowledged records of a lossless failover: the writer has them, or no client was told that they took effect
     */
    record Outcome(
            String id,
            long replayed,
            long replayedBefore,
            long resent,
            long superseded,
            long notWhole,
            long doubtful,
            long refused,
            long unacknowledged,
            long notChosen) {
        boolean leavesRecordsOut() {
            return notWhole + doubtful + refused > 0;
        }
    }

    /** A topic or a partition that takes no record. */
    record Refused(String topic, String reason) {}

    /** A producer with a transaction that was not written. */
    record LeftOut(String producer, String reason) {}

    void add(String id, Count count, long records) {
        counts.computeIfAbsent(id, absent -> new long[Count.values().length])[count.ordinal()] += records;
    }

    void leftOut(String producer, String reason) {
        leftOut.add(new LeftOut(producer, reason));
    }

    /** @param wholly whether each of the transaction's keys has a later value, so that nothing is missing */
    void superseded(String producer, boolean wholly) {
        leftOut(producer, "one of its keys may have a newer value");
        lacksLatestValues |= !wholly;
    }

    boolean lacksLatestValues() {
        return lacksLatestValues;
    }

    /** @param place a topic, or one of its partitions as {@link #place} names it */
    void refused(String place, String reason) {
        refused.putIfAbsent(place, new Refused(place, reason));
    }

    static String place(String topic, int partition) {
        return topic + " (partition " + partition + ")";
    }

    boolean isRefused(LostRecord record) {
        return !refused.isEmpty()
                && (refused.containsKey(record.topic())
                        || refused.containsKey(place(record.topic(), record.partition())));
    }

    List<Refused> refused() {
        return List.copyOf(refused.values());
    }

    List<LeftOut> leftOut() {
        return List.copyOf(leftOut);
    }

    Outcome of(Saved saved) {
        long[] own = counts.getOrDefault(saved.id(), new long[Count.values().length]);
        long rest = RangeReader.records(saved) - LongStream.of(own).sum();
        return new Outcome(
                saved.id(), own[0], own[1], own[2], own[3], own[4], own[5], own[6], own[7], Math.max(0, rest));
    }
}
