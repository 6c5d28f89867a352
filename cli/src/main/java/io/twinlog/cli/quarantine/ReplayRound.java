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
    private Set<String> waitingTopics = Set.of();
    private long waitingRecords;
    private long waitingBytes;

    record Item(RangeReplay range, LostRecord record) {
        Fate fate() {
            return range.fate(record);
        }

        Name name() {
            return range.name(record);
        }
    }

    ReplayRound(
            Replayer.Target target, NewerValues newer, ReplayTally tally, Consumer<Set<RangeReplay>> beforeWriting) {
        this.target = target;
        this.newer = newer;
        this.tally = tally;
        this.beforeWriting = beforeWriting;
    }

    /** @param all a record outside transactions, or all the records of a transaction */
    void offer(List<Item> all) {
        // A failover keeps a transaction in all partitions or in none, so the rest are of its producer's later ones.
        List<Item> group = all.stream().filter(item -> item.fate() != Fate.KEPT).toList();
        if (!group.isEmpty()
                && Copies.TRANSACTIONAL_ID.equals(group.get(0).record().transactionalId())) {
            // A replay's own transaction, lost in its turn, joins records that may have come back one by one.
            Map<Fate, List<Item>> parts = group.stream().collect(Collectors.groupingBy(Item::fate));
            count(parts.getOrDefault(Fate.REPLAYED, List.of()), Count.REPLAYED_BEFORE);
            count(parts.getOrDefault(Fate.RESENT, List.of()), Count.RESENT);
            offerWhole(group.stream()
                    .filter(item -> item.fate() == Fate.GONE || item.fate() == Fate.DOUBTFUL)
                    .toList());
        } else {
            offerWhole(group);
        }
    }

    private void offerWhole(List<Item> group) {
        Set<Fate> fates = group.stream().map(Item::fate).collect(Collectors.toSet());
        // A replay leaves out the older of a key's two values.
        boolean lacksSome =
                group.stream().anyMatch(item -> item.fate() == Fate.GONE && newer.of(item.record()) == null);
        if (fates.contains(Fate.REPLAYED) && !lacksSome) {
            count(group, Count.REPLAYED_BEFORE);
        } else if (Set.of(Fate.RESENT).containsAll(fates)) {
            count(group, Count.RESENT);
        } else if (fates.contains(Fate.RESENT) || fates.contains(Fate.REPLAYED)) {
            count(group, Count.NOT_WHOLE);
            tally.leftOut(group.get(0).record().sender(), "the writer already has some of its records");
        } else if (fates.contains(Fate.DOUBTFUL) && !target.writesDoubtful()) {
            if (!leaveOut(group)) {
                count(group, Count.DOUBTFUL);
            }
        } else {
            // A transaction may not span links, and a topic that refuses a record must hold up no other.
            Set<String> topics =
                    group.stream().map(item -> item.record().topic()).collect(Collectors.toSet());
            if (!topics.equals(waitingTopics)) {
                flush();
            }
            waitingTopics = topics;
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
        for (waiting.removeIf(this::leaveOut); !waiting.isEmpty(); waiting.removeIf(this::leaveOut)) {
            List<List<Item>> groups = inKeyOrder();
            int written = write(groups);
            groups.subList(0, written).forEach(group -> group.forEach(this::noteReplayed));
            List<List<Item>> done = waiting.subList(0, written);
            done.forEach(group -> group.forEach(item -> tally.add(
                    item.range().saved.id(), item.fate() == Fate.REPLAYED ? Count.REPLAYED : Count.SUPERSEDED, 1)));
            done.clear();
        }
        waitingRecords = 0;
        waitingBytes = 0;
    }

    private void noteReplayed(Item item) {
        item.range().noteReplayed(item.record());
        NewerValues.Latest latest = newer.of(item.record());
        if (latest != null) {
            latest.replayed(item.name());
        }
    }

    /** Counts a group that is superseded or that the writer does not take, and says whether it is one. */
    private boolean leaveOut(List<Item> group) {
        if (group.stream().anyMatch(item -> isOverwritten(item) && !isBuiltOn(item))) {
            count(group, Count.SUPERSEDED);
            if (group.get(0).record().transaction() != null) {
                tally.superseded(group.get(0).record().sender(), group.stream().allMatch(this::hasSuccessor));
            }
            return true;
        }
        if (group.stream().anyMatch(item -> tally.isRefused(item.record()))) {
            count(group, Count.REFUSED);
            return true;
        }
        return false;
    }

    private boolean isOverwritten(Item item) {
        return !target.overwrites() && newer.isOverwritten(item.range(), item.record());
    }

    private boolean hasSuccessor(Item item) {
        return !target.overwrites() && newer.hasSuccessor(item.range(), item.record());
    }

    /**
     * A sink goes on as if its finished transaction had committed, so a key's later value stands for this one, as after
     * compaction. Other applications wrote theirs without it, and the rest of the transaction would be half of one.
     */
    private boolean isBuiltOn(Item item) {
        return LostRecord.OPEN.equals(item.record().transaction()) && hasSuccessor(item);
    }

    /** Leaves out a value whose successor is replayed before it, as compaction would. */
    private List<List<Item>> inKeyOrder() {
        Map<NewerValues.Latest, Name> replayed = new HashMap<>();
        List<List<Item>> groups = new ArrayList<>();
        for (List<Item> group : waiting) {
            List<Item> items = new ArrayList<>();
            for (Item item : group) {
                NewerValues.Latest latest = newer.of(item.record());
                Name last = latest == null ? null : replayed.getOrDefault(latest, latest.replayed);
                if (!isBuiltOn(item) && (last == null || Name.AGE.compare(last, item.name()) < 0)) {
                    replayed.put(latest, item.name());
                    items.add(item);
                }
            }
            groups.add(items);
        }
        return groups;
    }

    /**
     * An application may write a key at any moment, so the logs are read once more before the commit.
     *
     * @return how many of the groups are written
     */
    private int write(List<List<Item>> groups) {
        ReplayProducer producer = target.producer();
        Set<RangeReplay> ranges =
                groups.stream().flatMap(List::stream).map(Item::range).collect(Collectors.toSet());
        if (producer == null || ranges.isEmpty()) {
            return groups.size();
        }
        beforeWriting.accept(ranges);
        var records = groups.stream()
                .map(group -> group.stream()
                        .map(item -> Copies.of(
                                item.range(),
                                item.record(),
                                target.logs().topic(item.record().topic()),
                                producer.compresses()))
                        .toList())
                .toList();
        return producer.write(
                records,
                (stored, sent) -> {
                    if (!target.overwrites()) {
                        newer.catchUp(stored);
                    }
                    return groups.stream().limit(sent).flatMap(List::stream).noneMatch(this::isOverwritten);
                },
                tally::refused);
    }

    private void count(List<Item> group, Count count) {
        group.forEach(item -> tally.add(item.range().saved.id(), count, 1));
    }
}
