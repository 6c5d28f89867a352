package io.twinlog.cli.quarantine;

import io.twinlog.cli.quarantine.RangeReplay.Fate;
import io.twinlog.cli.quarantine.ReplayTally.Count;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Writes groups of records from some ranges, each group whole or not at all, and several groups to a transaction. */
final class ReplayRound {
    private static final int RECORDS_A_TRANSACTION = 10_000;
    private static final int BYTES_A_TRANSACTION = 4 << 20;

    private final Replayer.Target target;
    private final NewerValues newer;
    private final ReplayTally tally;
    private final Consumer<Set<RangeReplay>> beforeWriting;
    private final List<List<Item>> waiting = new ArrayList<>();
    private long waitingRecords;
    private long waitingBytes;

    record Item(RangeReplay range, LostRecord record) {
        Fate fate() {
            return range.fate(record);
        }
    }

    ReplayRound(
            Replayer.Target target, NewerValues newer, ReplayTally tally, Consumer<Set<RangeReplay>> beforeWriting) {
        this.target = target;
        this.newer = newer;
        this.tally = tally;
        this.beforeWriting = beforeWriting;
    }

    /** @param group a record outside transactions, or all the records of a transaction */
    void offer(List<Item> group) {
        long resent = group.stream().filter(item -> item.fate() == Fate.RESENT).count();
        if (group.stream().anyMatch(item -> item.fate() == Fate.REPLAYED)) {
            count(group, Count.REPLAYED_BEFORE);
        } else if (resent == group.size()) {
            count(group, Count.RESENT);
        } else if (resent > 0) {
            count(group, Count.NOT_WHOLE);
            tally.leftOut(group.get(0).record().sender(), "the writer already has some of its records");
        } else {
            waiting.add(group);
            waitingRecords += group.size();
            waitingBytes +=
                    group.stream().mapToLong(item -> item.record().bytes()).sum();
            if (waitingRecords >= RECORDS_A_TRANSACTION || waitingBytes >= BYTES_A_TRANSACTION) {
                flush();
            }
        }
    }

    void flush() {
        List<Item> items;
        do {
            waiting.removeIf(group -> {
                boolean superseded = group.stream().anyMatch(this::isOverwritten);
                if (superseded) {
                    count(group, Count.SUPERSEDED);
                    if (group.get(0).record().transaction() != null) {
                        tally.superseded(group.get(0).record().sender());
                    }
                }
                return superseded;
            });
            items = inKeyOrder();
        } while (!items.isEmpty() && !write(items));
        for (Item item : items) {
            item.range().noteReplayed(item.record().offset());
            NewerValues.Latest latest = newer.of(item.range(), item.record());
            if (latest != null) {
                latest.replayed = item.record().offset();
            }
        }
        waiting.forEach(group -> group.forEach(item -> tally.add(
                item.range().saved.id(), item.fate() == Fate.REPLAYED ? Count.REPLAYED : Count.SUPERSEDED, 1)));
        waiting.clear();
        waitingRecords = 0;
        waitingBytes = 0;
    }

    private boolean isOverwritten(Item item) {
        NewerValues.Latest latest = target.overwrites() ? null : newer.of(item.range(), item.record());
        return latest != null && latest.written > item.record().offset();
    }

    /** Leaves out a value whose successor is replayed before it, as compaction would. */
    private List<Item> inKeyOrder() {
        Map<NewerValues.Latest, Long> replayed = new HashMap<>();
        List<Item> items = new ArrayList<>();
        for (Item item : waiting.stream().flatMap(List::stream).toList()) {
            NewerValues.Latest latest = newer.of(item.range(), item.record());
            if (latest == null) {
                items.add(item);
            } else if (replayed.getOrDefault(latest, latest.replayed)
                    < item.record().offset()) {
                replayed.put(latest, item.record().offset());
                items.add(item);
            }
        }
        return items;
    }

    /** An application may write a key at any moment, so the logs are read once more before the commit. */
    private boolean write(List<Item> items) {
        ReplayProducer producer = target.producer();
        if (producer == null) {
            return true;
        }
        beforeWriting.accept(items.stream().map(Item::range).collect(Collectors.toSet()));
        var records = items.stream()
                .map(item -> producer.copy(
                        item.range().saved,
                        item.record(),
                        target.logs().topic(item.record().topic()).maxBytes()))
                .toList();
        return producer.write(records, () -> {
            if (!target.overwrites()) {
                newer.catchUp();
            }
            return items.stream().noneMatch(this::isOverwritten);
        });
    }

    private void count(List<Item> group, Count count) {
        group.forEach(item -> tally.add(item.range().saved.id(), count, 1));
    }
}
