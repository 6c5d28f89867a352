package io.twinlog.cli.verify;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/**
 * Judges records that only one copy of a compacted log has. Compaction may remove any, as long as each key ends with the
 * same committed value on both. It follows only keys that differ, and asks for further passes where that is not enough.
 */
final class Compaction {
    static final int MOST_KEYS = 100_000;

    private final int mostKeys;
    private final Map<Long, Key> keys = new HashMap<>();
    private final Map<Long, List<Write>> open = new HashMap<>();
    private final Deque<Pass> later = new ArrayDeque<>();
    private Pass pass = new Pass(0, 0, Set.of());
    private boolean first = true;
    long oneSided;

    enum On {
        HERE,
        THERE,
        BOTH
    }

    /**
     * The keys of one reading of the logs: those whose fingerprint has these bits.
     *
     * @param only if not empty, these alone, each from its first record on
     */
    private record Pass(long mask, long bits, Set<Long> only) {
        boolean covers(long key) {
            return (key & mask) == bits && (only.isEmpty() || only.contains(key));
        }
    }

    /** A copy's last committed record of a key. */
    private record Last(long offset, boolean live) {
        static final Last NOT_LOOKED_FOR = new Last(-2, false);
        static final Last NONE = new Last(-1, false);

        Last then(Last next) {
            return next.offset > offset ? next : this;
        }
    }

    private record Write(long fingerprint, Key key, Last record, On on) {}

    private static final class Key {
        Last here;
        Last there;
        int open;

        Key(Last before) {
            here = before;
            there = before;
        }

        /** The value that only one copy ends with. */
        LongStream differing() {
            return Stream.of(here, there)
                    .filter(last -> last.live() && !here.equals(there))
                    .mapToLong(Last::offset);
        }

        /** One copy has deleted it, and the other may have a value from before the key was followed. */
        boolean needsItsPast() {
            return !here.equals(there) && (here.equals(Last.NOT_LOOKED_FOR) || there.equals(Last.NOT_LOOKED_FOR));
        }
    }

    Compaction(int mostKeys) {
        this.mostKeys = mostKeys;
    }

    /** Whether records that both copies have matter. */
    boolean follows() {
        return !keys.isEmpty() || !pass.only().isEmpty();
    }

    /** The first record that only one copy has, and that nothing has replaced so far. */
    OptionalLong firstUnexcused() {
        return LongStream.concat(
                        keys.values().stream().flatMapToLong(Key::differing),
                        open.values().stream()
                                .flatMap(List::stream)
                                .filter(write -> write.on() != On.BOTH)
                                .mapToLong(write -> write.record().offset()))
                .min();
    }

    /** At the end of a pass. */
    boolean isSettled() {
        return later.isEmpty()
                && firstUnexcused().isEmpty()
                && keys.values().stream().noneMatch(Key::needsItsPast);
    }

    /** At the end of a pass that found no difference and is not the last. */
    void beginNextPass() {
        keys.values().removeIf(key -> !key.needsItsPast());
        pass = keys.isEmpty() ? later.remove() : new Pass(0, 0, Set.copyOf(keys.keySet()));
        first = false;
        forget();
    }

    /** Retention has taken what would have excused the records so far. */
    void forget() {
        keys.clear();
        open.clear();
    }

    /** Takes the records of both copies in offset order, each once. */
    void see(RecordBatch batch, Record record, On on) {
        oneSided += first && on != On.BOTH ? 1 : 0;
        if (batch.isControlBatch()) {
            boolean committed = ControlRecordType.parse(record.key()) == ControlRecordType.COMMIT;
            Objects.requireNonNullElse(open.remove(batch.producerId()), List.<Write>of())
                    .forEach(write -> end(write, committed));
            return;
        }
        long fingerprint = record.hasKey() ? fingerprint(record.key()) : 0;
        boolean fromItsFirst = !pass.only().isEmpty();
        if (!record.hasKey()
                || !pass.covers(fingerprint)
                || (on == On.BOTH && !fromItsFirst && !keys.containsKey(fingerprint))) {
            return;
        }
        Key key = keys.computeIfAbsent(fingerprint, absent -> new Key(fromItsFirst ? Last.NONE : Last.NOT_LOOKED_FOR));
        key.open++;
        Write write = new Write(fingerprint, key, new Last(record.offset(), record.hasValue()), on);
        if (batch.isTransactional()) {
            open.computeIfAbsent(batch.producerId(), id -> new ArrayList<>()).add(write);
        } else {
            end(write, true);
        }
        while (keys.size() > mostKeys) {
            putOffHalf();
        }
    }

    private void end(Write write, boolean committed) {
        Key key = write.key();
        if (committed) {
            key.here = write.on() == On.THERE ? key.here : key.here.then(write.record());
            key.there = write.on() == On.HERE ? key.there : key.there.then(write.record());
        }
        if (--key.open == 0 && key.here.equals(key.there) && pass.only().isEmpty()) {
            keys.remove(write.fingerprint());
        }
    }

    private void putOffHalf() {
        long bit = pass.mask() + 1;
        later.add(new Pass(pass.mask() | bit, pass.bits() | bit, pass.only()));
        pass = new Pass(pass.mask() | bit, pass.bits(), pass.only());
        keys.keySet().removeIf(key -> !pass.covers(key));
        open.values().forEach(writes -> writes.removeIf(write -> !pass.covers(write.fingerprint())));
    }

    private static long fingerprint(ByteBuffer key) {
        return (long) key.hashCode() << Integer.SIZE | Integer.toUnsignedLong(Utils.murmur2(Utils.toArray(key)));
    }
}
