package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.PartitionHistory.describe;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.record.Event.Keyed;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * P1 and P5 in a compacted topic: on each cluster, a read-committed consumer ends up with each key's latest surviving write,
 * or with nothing if that was a tombstone. A transaction's fate is known from its records in the ledgers.
 */
final class CompactionCheck implements Check {
    private enum Survival {
        SURE,
        MAYBE,
        NEVER
    }

    private record Write(Sent sent, boolean tombstone, Survival survival) {}

    private final Evidence evidence;
    private final TransactionCheck transactions;
    private final Queue<PartitionHistory> partitions = new ConcurrentLinkedQueue<>();
    private long keys;
    private long compactedAway;
    private long tombstonesGone;

    CompactionCheck(Evidence evidence, TransactionCheck transactions) {
        this.evidence = evidence;
        this.transactions = transactions;
    }

    @Override
    public void examine(PartitionHistory partition) {
        if (partition.compacted) {
            partitions.add(partition);
        }
    }

    @Override
    public void conclude() {
        Site writer = evidence.timeline().lastWriter();
        List<Site> sites = evidence.timeline().bothRunning() ? List.of(writer, writer.other()) : List.of(writer);
        for (PartitionHistory partition : partitions) {
            List<Map<Long, Read>> visible = sites.stream()
                    .map(site -> partition.finalLog(site, true).records().stream()
                            .collect(Collectors.toMap(Read::id, read -> read, (first, second) -> second)))
                    .toList();
            partition.keys.stream().collect(Collectors.groupingBy(Keyed::key)).forEach((key, all) -> {
                List<Write> writes = all.stream()
                        .flatMap(keyed -> Stream.ofNullable(partition.sent.get(keyed.id()))
                                .map(sent -> new Write(sent, keyed.tombstone(), survival(partition, sent))))
                        .toList();
                List<Long> values = visible.stream()
                        .map(seen -> judge(partition, key, writes, seen))
                        .distinct()
                        .toList();
                if (values.size() > 1
                        && writes.stream()
                                .allMatch(write -> write.sent.doneUs()
                                        <= evidence.timeline().endUs())) {
                    partition.report(
                            Rule.COPIES_EQUAL,
                            "key " + key + " ends up as "
                                    + values.stream()
                                            .map(id -> id == 0 ? "deleted" : Client.describe(id))
                                            .toList() + " on " + sites);
                }
                count(partition, writes);
            });
        }
    }

    private Survival survival(PartitionHistory partition, Sent sent) {
        if (partition.tears.discarded(sent)
                || sent.offset() >= partition.hangsFrom
                || partition.torn(sent.transaction())
                || sent.doneUs() > evidence.timeline().endUs()) {
            return Survival.MAYBE;
        }
        if (sent.transaction() != 0) {
            return transactions
                    .committed(sent.transaction())
                    .map(yes -> yes ? Survival.SURE : Survival.NEVER)
                    .orElse(Survival.MAYBE);
        }
        if (!sent.acknowledged()) {
            return Survival.MAYBE;
        }
        // A standby that never heard of an election may have kept the attempt from before it.
        boolean resent = partition.tears.resent(sent, sent.offset());
        return partition
                .cutOff(sent)
                .map(flip -> sent.doneUs() < flip.startUs() && !resent ? Survival.NEVER : Survival.MAYBE)
                .orElse(Survival.SURE);
    }

    /** Returns the ID of the value that one cluster's consumer is left with, or zero. */
    private static long judge(PartitionHistory partition, int key, List<Write> writes, Map<Long, Read> seen) {
        Optional<Write> sure = writes.stream()
                .filter(write -> write.survival == Survival.SURE)
                .max(Comparator.comparingLong(write -> write.sent.offset()));
        long sureOffset = sure.map(write -> write.sent.offset()).orElse(-1L);
        Write last = null;
        Read lastRead = null;
        for (Write write : writes) {
            Read read = seen.get(write.sent.id());
            if (read != null && write.survival == Survival.NEVER) {
                partition.report(
                        write.sent.transaction() == 0 ? Rule.SUFFIX_STAYS_GONE : Rule.TRANSACTION_WHOLE,
                        describe(read) + ", which was cut off or whose transaction did not survive");
            }
            if (read != null && (lastRead == null || read.offset() > lastRead.offset())) {
                last = write;
                lastRead = read;
            }
        }
        boolean mayBeDeleted = writes.stream()
                .anyMatch(write -> write.tombstone
                        && write.survival != Survival.NEVER
                        && (write.sent.offset() < 0 || write.sent.offset() >= sureOffset));
        if (sure.isPresent() && (lastRead == null ? !mayBeDeleted : lastRead.offset() < sureOffset)) {
            partition.report(
                    Rule.LATEST_VALUE_KEPT,
                    "key " + key + " was last " + (sure.get().tombstone ? "deleted" : "set") + " by "
                            + describe(sure.get().sent)
                            + (lastRead == null
                                    ? " but a consumer finds nothing"
                                    : " but the last that " + describe(lastRead)));
        }
        return last == null || last.tombstone ? 0 : last.sent.id();
    }

    private void count(PartitionHistory partition, List<Write> writes) {
        keys++;
        List<Write> gone = writes.stream()
                .filter(write -> write.survival == Survival.SURE && !partition.log.holds(write.sent))
                .toList();
        compactedAway += gone.size();
        long end = writes.stream().mapToLong(write -> write.sent.offset()).max().orElse(-1);
        tombstonesGone += gone.stream()
                .filter(write -> write.tombstone && write.sent.offset() == end)
                .count();
    }

    /** These show whether the run was long enough for the cleaner to do any harm. */
    void addTo(Map<String, Number> figures) {
        if (keys > 0) {
            figures.put("keys_checked", keys);
            figures.put("records_compacted", compactedAway);
            figures.put("tombstones_expired", tombstonesGone);
        }
    }
}
