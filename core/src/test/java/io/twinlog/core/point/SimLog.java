package io.twinlog.core.point;

import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** One partition: the writer's log with its leader, and the standby's copy. */
final class SimLog {
    enum Kind {
        PLAIN,
        DATA,
        COMMIT,
        ABORT,
        PREPARED,
        COMPLETED
    }

    /** Compared by identity, as two appends of the same thing are two records. */
    static final class Entry {
        final Kind kind;
        final SimTransaction transaction;
        final int epoch;

        Entry(Kind kind, SimTransaction transaction, int epoch) {
            this.kind = kind;
            this.transaction = transaction;
            this.epoch = epoch;
        }
    }

    final String topic;
    final PartitionId id;
    final List<Entry> entries = new ArrayList<>();
    final List<Entry> copy = new ArrayList<>();
    final CommitTrail trail = new CommitTrail();
    /** What the leader of each earlier epoch still answers, not knowing that it was deposed. */
    final Map<Integer, Mark> deposed = new HashMap<>();

    private final SimClock clock;
    private final Set<Runnable> awaitingReplication = new LinkedHashSet<>();
    private int replicated;
    private int epochStart;
    /** The longest that an append takes. */
    int writeMs = 4;

    int highWatermark;
    int epoch;
    int leader;
    /** Short of replicas: nothing is appended or replicated. */
    boolean stuck;

    /** Its leader gives no mark. */
    boolean offline;

    boolean mirrorStopped;

    SimLog(SimClock clock, String topic, PartitionId id) {
        this.clock = clock;
        this.topic = topic;
        this.id = id;
        leader = id.index() % SimWriter.BROKERS;
        trail.startAt(0);
        clock.repeatWithin(10, this::replicate);
        clock.repeatWithin(60, this::mirror);
    }

    /** An acks=all write, which is repeated if it is lost, for as long as its sender wants it. */
    void write(Kind kind, SimTransaction transaction, BooleanSupplier wanted, Runnable acknowledged) {
        clock.within(stuck || clock.fault(0.05) ? 150 : writeMs, () -> {
            if (!wanted.getAsBoolean()) {
                return;
            }
            if (stuck) {
                write(kind, transaction, wanted, acknowledged);
                return;
            }
            entries.add(new Entry(kind, transaction, epoch));
            await(entries.size() - 1, entries.get(entries.size() - 1), wanted, acknowledged);
        });
    }

    private void await(int offset, Entry entry, BooleanSupplier wanted, Runnable acknowledged) {
        awaitingReplication.add(() -> {
            if (offset >= entries.size() || entries.get(offset) != entry) {
                write(entry.kind, entry.transaction, wanted, acknowledged);
            } else if (offset >= highWatermark) {
                await(offset, entry, wanted, acknowledged);
            } else if (wanted.getAsBoolean()) {
                acknowledged.run();
            }
        });
    }

    private void replicate() {
        if (!stuck && (highWatermark >= epochStart || clock.random.nextInt(20) == 0)) {
            replicated = highWatermark = entries.size();
        }
        List<Runnable> waiting = List.copyOf(awaitingReplication);
        awaitingReplication.clear();
        waiting.forEach(Runnable::run);
    }

    void elect(boolean unclean) {
        deposed.put(epoch, markAt(highWatermark));
        int end = unclean
                ? Math.max(0, replicated - clock.random.nextInt(30))
                : clock.random.nextInt(replicated, entries.size() + 1);
        for (int offset = end; offset < replicated; offset++) {
            entries.get(offset).transaction.damaged = true;
        }
        entries.subList(end, entries.size()).clear();
        replicated = Math.min(replicated, end);
        highWatermark = Math.max(0, Math.min(highWatermark, end) - clock.random.nextInt(4));
        epochStart = end;
        epoch++;
        leader = (leader + 1) % SimWriter.BROKERS;
    }

    boolean isSettled() {
        return highWatermark >= epochStart;
    }

    Mark markAt(int offset) {
        return offset == 0 ? Mark.START : new Mark(offset, entries.get(offset - 1).epoch, 0);
    }

    private void mirror() {
        if (mirrorStopped) {
            return;
        }
        int common = Math.min(copy.size(), entries.size());
        while (common > 0 && copy.get(common - 1) != entries.get(common - 1)) {
            common--;
        }
        truncateCopy(common);
        int end = common < highWatermark && clock.fault(0.3)
                ? clock.random.nextInt(common, highWatermark)
                : highWatermark;
        while (copy.size() < end) {
            Entry entry = entries.get(copy.size());
            int first = entry.kind == Kind.COMMIT ? firstOpenOffset(entry.transaction.producer) : -1;
            copy.add(entry);
            if (first >= 0) {
                trail.committed(first, copy.size() - 1);
            }
        }
    }

    void truncateCopy(int end) {
        copy.subList(end, copy.size()).clear();
        trail.truncatedTo(end);
    }

    /** Where the first transaction begins that has no marker among these records. */
    static int openFrom(List<Entry> records) {
        Map<Integer, Integer> open = new HashMap<>();
        for (int offset = 0; offset < records.size(); offset++) {
            Entry entry = records.get(offset);
            if (entry.kind == Kind.DATA) {
                open.putIfAbsent(entry.transaction.producer, offset);
            } else {
                open.remove(entry.transaction.producer);
            }
        }
        return open.values().stream().min(Integer::compare).orElse(records.size());
    }

    private int firstOpenOffset(int producer) {
        int first = -1;
        for (int offset = copy.size() - 1; offset >= 0; offset--) {
            Entry entry = copy.get(offset);
            if (entry.transaction.producer == producer) {
                if (entry.kind != Kind.DATA) {
                    break;
                }
                first = offset;
            }
        }
        return first;
    }

    boolean copyHas(Position position) {
        int offset = Math.toIntExact(position.offset());
        return offset <= copy.size()
                && (position.leaderEpoch() < 0 || copy.get(offset - 1).epoch == position.leaderEpoch());
    }

    /** The transactions whose data the copy commits below an offset. A marker knows only its producer. */
    Set<SimTransaction> committedBelow(long end, long dataBelow) {
        Set<SimTransaction> committed = new HashSet<>();
        Map<Integer, List<SimTransaction>> open = new HashMap<>();
        for (int offset = 0; offset < Math.min(end, copy.size()); offset++) {
            Entry entry = copy.get(offset);
            if (entry.kind == Kind.DATA && offset < dataBelow) {
                open.computeIfAbsent(entry.transaction.producer, producer -> new ArrayList<>())
                        .add(entry.transaction);
            } else if (entry.kind == Kind.COMMIT || entry.kind == Kind.ABORT) {
                List<SimTransaction> ended = open.remove(entry.transaction.producer);
                if (ended != null && entry.kind == Kind.COMMIT) {
                    committed.addAll(ended);
                }
            }
        }
        return committed;
    }
}
