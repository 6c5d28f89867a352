package io.twinlog.core.point;

import io.twinlog.core.link.Mark;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.CompletedCommits.Completed;
import io.twinlog.core.point.PointCalls.Input;
import io.twinlog.core.point.PointCalls.Led;
import io.twinlog.core.point.Stretch.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Reads a {@link Stretch} on the standby.
 *
 * <p>A marker names only its producer, so it is matched to its commit by counting. The reading therefore stops where
 * the count could be wrong: at an election that no round has seen, which may have lost a marker or a commit; at a gap
 * that cleaning left; at a marker that ends no data, which may be a repeat; and at one that ends data from before an
 * election, which the writer may have written again long after its commit.
 */
public final class StretchReader {
    /** A longer stretch is read in several passes. */
    private static final int MAX_BATCHES = 50_000;

    private static final int MAX_ENTRIES = 4096;

    /** A leader's replica. */
    public interface Log {
        boolean hasReplicated(Position position);

        long highWatermark();

        /** Where the first transaction begins that has no replicated marker, or else the high watermark. */
        long openFrom();

        int epochAt(long offset);

        CommitTrail trail();

        /** Visits the batches in a range until the visitor returns false. */
        void read(long from, long to, Predicate<Batch> visitor);

        CompletedCommits.Log commits();
    }

    /** @param inputs the offsets that it commits in a transaction */
    public record Batch(
            long offset,
            long nextOffset,
            int leaderEpoch,
            long producerId,
            int producerEpoch,
            boolean commitMarker,
            List<Input> inputs) {}

    private final Log log;
    private final Led led;
    private final Mark since;
    private final List<Entry> entries = new ArrayList<>();
    private final NavigableMap<Long, Integer> epochStarts = new TreeMap<>();
    private Map<Long, Long> firstOffsets = Map.of();
    private long offset;
    private int epoch;
    private int batches;

    private StretchReader(Log log, Led led) {
        this.log = log;
        this.led = led;
        this.since = Objects.requireNonNull(led.since());
        this.offset = since.offset();
        this.epoch = since.leaderEpoch();
    }

    /** @param led the mark to start from, and the last of the writer's epochs that may be read */
    public static Stretch read(Log log, Led led) {
        return new StretchReader(log, led).read();
    }

    private Stretch read() {
        if (!log.hasReplicated(since.position())) {
            return nothing();
        }
        // In this order, so that a transaction that ends meanwhile counts as open or is in the trail.
        long stable = log.openFrom();
        long until = log.highWatermark();
        firstOffsets = log.trail().firstOffsets(offset);
        log.read(offset, until, this::visit);
        boolean barred = offset < until && !isFull();
        stable = Math.min(stable, log.trail().kept(offset).stableOffset());
        if (offset < Math.min(until, log.trail().knownFrom())) {
            stable = since.stableOffset();
        }
        if (Layout.isLog(led.partition(), Shadow.TRANSACTIONS) && !addCommits()) {
            return nothing();
        }
        return new Stretch(
                led.partition(), entries, new Mark(offset, epoch, Math.min(stable, offset)), led.leaderEpoch(), barred);
    }

    /** It vouches for no input, since other records may now lie below the mark. */
    private Stretch nothing() {
        return new Stretch(
                led.partition(), List.of(), new Mark(since.offset(), since.leaderEpoch(), 0), led.leaderEpoch(), true);
    }

    private boolean isFull() {
        return batches >= MAX_BATCHES || entries.size() >= MAX_ENTRIES;
    }

    private boolean visit(Batch batch) {
        Long firstOffset = batch.commitMarker() ? firstOffsets.get(batch.offset()) : Long.valueOf(offset);
        if (batch.offset() != offset || batch.leaderEpoch() > led.leaderEpoch() || firstOffset == null) {
            return false;
        }
        if (batch.commitMarker()) {
            if (log.epochAt(firstOffset) < batch.leaderEpoch()) {
                return false;
            }
            entries.add(new Entry(
                    new Mark(offset, epoch, firstOffset), batch.producerId(), batch.producerEpoch(), null, null));
        }
        for (Input input : batch.inputs()) {
            entries.add(
                    new Entry(new Mark(offset, epoch, offset), batch.producerId(), batch.producerEpoch(), null, input));
        }
        if (batch.leaderEpoch() != epoch) {
            epoch = batch.leaderEpoch();
            epochStarts.put(offset, epoch);
        }
        offset = batch.nextOffset();
        batches++;
        return !isFull();
    }

    private boolean addCommits() {
        List<Completed> found = CompletedCommits.between(log.commits(), since.offset(), offset);
        if (found == null) {
            return false;
        }
        for (Completed completed : found) {
            Map.Entry<Long, Integer> start = epochStarts.lowerEntry(completed.offset());
            entries.add(new Entry(
                    new Mark(completed.offset(), start == null ? since.leaderEpoch() : start.getValue(), 0),
                    completed.commit().producerId(),
                    completed.producerEpoch(),
                    completed.again() ? completed.commit().withoutPartitions() : completed.commit(),
                    null));
        }
        return true;
    }
}
