package io.twinlog.cli.quarantine;

import io.twinlog.core.call.Quarantined.Replay;
import io.twinlog.core.call.Quarantined.Saved;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Works out which records of one range the writer still lacks. The writer's log decides. Where it has lost what would, a
 * record is doubtful.
 */
final class RangeReplay {
    final Saved saved;
    final RangeReader reader;
    private final Map<Long, Lost> byOffset = new LinkedHashMap<>();

    /** The lost records that are copies themselves, by the offset and content of their originals. */
    private final Map<List<Long>, List<Lost>> copies = new HashMap<>();

    private final Set<Long> contents = new HashSet<>();
    private final Lookalikes lookalikes = new Lookalikes();
    private final Outcomes<Found> outcomes = new Outcomes<>((found, committed) -> {
        if (committed) {
            found.originals().forEach(lost -> lost.fate = Fate.REPLAYED);
            found.lookalike().ifPresent(seen -> lookalikes.add(seen, true));
        }
    });

    /** Once compaction has shown: whether each lost key was written again after the first record that it removed. */
    private final Map<Long, Boolean> keys = new HashMap<>();

    /** By producer ID, the records from before the range. The producer's next marker in the writer's log ends them. */
    private final Map<Long, List<Lost>> crossed = new HashMap<>();

    private long latestTimestamp = -1;
    private long from;
    private long next;

    enum Fate {
        GONE,
        /** It had crossed, and its transaction committed on the writer. */
        KEPT,
        REPLAYED,
        /** Its producer sent it again by itself. */
        RESENT,
        /** The writer may have had it again, or may not. */
        DOUBTFUL
    }

    private static final class Lost {
        final Name name;
        final Copies.Mark mark;

        /** False for a copy that was written without its original's name. */
        final boolean named;

        final long timestamp;
        final long key;
        final Lookalikes.Source source;
        final int sequence;
        final boolean tookEffect;
        Fate fate = Fate.GONE;

        Lost(Saved saved, LostRecord record) {
            Name own = Name.at(saved, record);
            Name carried = Name.carriedBy(record, own.content());
            List<Copies.Mark> marks = Copies.marks(record);
            name = carried != null ? carried : own;
            mark = marks.isEmpty() ? new Copies.Mark(saved.id(), record.offset()) : marks.get(0);
            named = marks.size() == (carried == null ? 0 : 1);
            timestamp = record.timestamp();
            key = Name.key(record.key());
            source = Lookalikes.Source.of(record);
            sequence = record.sequence();
            tookEffect = record.tookEffect();
        }
    }

    /** One of the writer's records: a copy of these, or else perhaps a retry. */
    private record Found(List<Lost> originals, Optional<Lookalikes.Seen> lookalike) {}

    RangeReplay(RangeReader reader) {
        this.reader = reader;
        saved = reader.saved();
        reader.forEach(record -> {
            Lost lost = new Lost(saved, record);
            byOffset.put(record.offset(), lost);
            if (record.beforeCut()) {
                crossed.computeIfAbsent(Objects.requireNonNull(record.producerId()), first -> new ArrayList<>())
                        .add(lost);
            }
            LongStream.of(lost.name.offset(), lost.mark.offset())
                    .filter(offset -> offset != record.offset())
                    .distinct()
                    .forEach(offset -> copies.computeIfAbsent(
                                    List.of(offset, lost.name.content()), first -> new ArrayList<>(1))
                            .add(lost));
            contents.add(lost.name.content());
            lookalikes.expect(record);
            latestTimestamp = Math.max(latestTimestamp, record.timestamp());
        });
    }

    static TopicPartition target(Saved saved) {
        return new TopicPartition(saved.range().topic(), saved.range().partition());
    }

    /** Where in the writer's log retries and copies may begin. */
    long from() {
        return from;
    }

    void readFrom(long offset) {
        from = offset;
        next = offset;
    }

    /** Takes each batch of the writer's log in turn, committed or not. */
    void read(RecordBatch batch) {
        if (batch.nextOffset() <= from) {
            return;
        }
        Integer count = batch.countOrNull();
        boolean holed = batch.baseOffset() > next || (count != null && count < batch.nextOffset() - batch.baseOffset());
        if (holed && keys.isEmpty()) {
            byOffset.values().forEach(lost -> keys.put(lost.key, false));
        }
        if (batch.isControlBatch()) {
            endCrossed(batch);
        }
        next = batch.nextOffset();
        TopicPartition partition = target(saved);
        outcomes.read(batch, record -> find(LostRecord.onWriter(partition, batch, record)));
    }

    private void endCrossed(RecordBatch marker) {
        if (marker.baseOffset() < saved.range().suffixStart()) {
            return;
        }
        List<Lost> ended = Objects.requireNonNullElse(crossed.remove(marker.producerId()), List.of());
        // After a hole this may be a later transaction's marker.
        Fate committed = keys.isEmpty() ? Fate.KEPT : Fate.DOUBTFUL;
        for (Record record : marker) {
            if (ControlRecordType.parse(record.key()) == ControlRecordType.COMMIT) {
                ended.forEach(lost -> lost.fate = committed);
            }
        }
    }

    private @Nullable Found find(LostRecord written) {
        if (!keys.isEmpty()) {
            keys.computeIfPresent(Name.key(written.key()), (key, before) -> true);
        }
        long content = Name.content(written);
        if (!contents.contains(content)) {
            return null;
        }
        Name carried = Name.carriedBy(written, content);
        List<Lost> originals = originals(written, content, carried);
        // Without a name, a copy is only known to be of something else if its offset says so.
        boolean other = carried == null
                && !Copies.marks(written).isEmpty()
                && Copies.marks(written).stream()
                        .allMatch(mark -> at(mark.offset(), content).findAny().isEmpty());
        return new Found(
                originals,
                originals.isEmpty() && !other
                        ? Optional.of(Lookalikes.Seen.of(written, content, carried))
                        : Optional.empty());
    }

    /** Both clusters may hold a record, under ranges of different IDs. A copy without a name then shows by its timestamp. */
    private List<Lost> originals(LostRecord written, long content, @Nullable Name carried) {
        List<Lost> found = new ArrayList<>();
        if (carried != null) {
            at(carried.offset(), content)
                    .filter(lost -> lost.name.equals(carried))
                    .forEach(found::add);
        }
        List<Copies.Mark> marks = Copies.marks(written);
        boolean named = carried != null && marks.size() == 1;
        for (Copies.Mark mark : marks) {
            at(mark.offset(), content)
                    .filter(lost -> lost.mark.equals(mark)
                            || (!(named && lost.named)
                                    && lost.mark.offset() == mark.offset()
                                    && !written.appendTime()
                                    && lost.timestamp == written.timestamp()))
                    .forEach(found::add);
        }
        return found;
    }

    private Stream<Lost> at(long originalOffset, long content) {
        return Stream.concat(
                Stream.ofNullable(byOffset.get(originalOffset)).filter(lost -> lost.name.content() == content),
                copies.getOrDefault(List.of(originalOffset, content), List.of()).stream());
    }

    /** The name of the record that one of the writer's is a copy of; null if it is not known to be one. */
    @Nullable
    Name originalOf(LostRecord written) {
        long content = Name.content(written);
        Name carried = Name.carriedBy(written, content);
        return carried != null
                ? carried
                : originals(written, content, null).stream()
                        .map(lost -> lost.name)
                        .findFirst()
                        .orElse(null);
    }

    /**
     * Once the log is read.
     *
     * @param deleted whether retention or a deletion has taken some of it since {@link #from}
     * @param remembersMs asked only of a compacted log: for how long it surely shows that a key was written
     */
    void settle(long end, boolean deleted, LongSupplier remembersMs) {
        outcomes.undecided().forEach(found -> {
            found.lookalike().ifPresent(seen -> lookalikes.add(seen, false));
            found.originals().stream()
                    .filter(lost -> lost.fate == Fate.GONE)
                    .forEach(lost -> lost.fate = Fate.DOUBTFUL);
        });
        boolean blind = deleted || ((!keys.isEmpty() || next < end) && isOlderThan(remembersMs.getAsLong()));
        for (boolean tookEffect : List.of(true, false)) {
            for (Lost lost : byOffset.values()) {
                if (lost.tookEffect == tookEffect && lost.fate == Fate.GONE) {
                    Fate fate = lookalikes.take(lost.name, lost.timestamp, lost.source, lost.sequence);
                    lost.fate =
                            fate == Fate.GONE && (blind || keys.getOrDefault(lost.key, false)) ? Fate.DOUBTFUL : fate;
                }
            }
        }
    }

    /** No later than the cut: a range is saved at the rejoin, which can be days after it. */
    boolean isOlderThan(long ms) {
        return System.currentTimeMillis() - Math.min(latestTimestamp, saved.timeMs()) > ms;
    }

    /** Whether a transaction that was open at the cut has yet to meet its marker. */
    boolean awaitsMarker() {
        return !crossed.isEmpty();
    }

    /** Whether a record that took effect may still turn up. A retry or a copy can lie anywhere in the writer's log. */
    boolean awaitsRecords() {
        return awaitsMarker()
                || byOffset.values().stream()
                        .anyMatch(lost -> lost.tookEffect && lost.fate != Fate.KEPT && lost.fate != Fate.REPLAYED);
    }

    boolean hasDoubts() {
        return byOffset.values().stream().anyMatch(lost -> lost.fate == Fate.DOUBTFUL);
    }

    /** Believes the note of this range, or of another with the same records, where the log does not contradict it. */
    void believe(RangeReplay noted) {
        Set<Name> done = new HashSet<>();
        Objects.requireNonNull(noted.saved.replay())
                .offsets()
                .forEach(offset -> Stream.ofNullable(noted.byOffset.get(offset)).forEach(lost -> done.add(lost.name)));
        // A copy without room for its headers looks like a retry.
        byOffset.values().stream()
                .filter(lost -> lost.fate != Fate.GONE && done.contains(lost.name))
                .forEach(lost -> lost.fate = Fate.REPLAYED);
    }

    private Lost lost(LostRecord record) {
        return Objects.requireNonNull(byOffset.get(record.offset()));
    }

    Name name(LostRecord record) {
        return lost(record).name;
    }

    Fate fate(LostRecord record) {
        return lost(record).fate;
    }

    void noteReplayed(LostRecord record) {
        lost(record).fate = Fate.REPLAYED;
    }

    void noteReplayed(Set<Name> names) {
        byOffset.values().stream().filter(lost -> names.contains(lost.name)).forEach(lost -> lost.fate = Fate.REPLAYED);
    }

    List<Name> replayed() {
        return byOffset.values().stream()
                .filter(lost -> lost.fate == Fate.REPLAYED)
                .map(lost -> lost.name)
                .toList();
    }

    /** The range with what is now known to be replayed. */
    Saved noted(WriterLogs.Extent log, boolean unfinished) {
        List<Long> done = Replay.runs(byOffset.entrySet().stream()
                .filter(lost -> lost.getValue().fate == Fate.REPLAYED)
                .mapToLong(Map.Entry::getKey));
        return saved.with(new Replay(done, unfinished ? log.end() : null, log.end(), log.generation(), log.topicId())
                .over(saved.replay()));
    }
}
