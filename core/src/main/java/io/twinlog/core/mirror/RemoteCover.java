package io.twinlog.core.mirror;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * What remote segments hold of one log. A segment outlives the truncation of its records, so it counts only as far as
 * its epochs are the log's. Kafka may use only one that counts whole, since its indexes describe all of it.
 *
 * @param <T> what names a segment
 */
public final class RemoteCover<T> {
    private final Lineage log;
    private final List<Part<T>> parts;

    /** @param sharedEnd where the segment leaves the log's history, which may be before its start */
    public record Part<T>(T segment, long start, long end, long sharedEnd) {
        public static <T> Part<T> of(T segment, Lineage its, Lineage log) {
            return new Part<>(segment, its.start(), its.end(), its.sharedEnd(log));
        }

        public boolean isWhole() {
            return sharedEnd >= end;
        }

        public boolean holds(long offset) {
            return start <= offset && offset < sharedEnd;
        }
    }

    public record Gap(long start, long end) {}

    public RemoteCover(Lineage log, Collection<T> segments, Function<T, Lineage> lineage) {
        this.log = log;
        parts = segments.stream()
                .map(segment -> Part.of(segment, lineage.apply(segment), log))
                .filter(part -> part.end() > log.start())
                .sorted(Comparator.comparingLong(Part::start))
                .toList();
    }

    public Lineage log() {
        return log;
    }

    /** In the order of their starts, without those that lie below the log's. */
    public List<Part<T>> parts() {
        return parts;
    }

    /** How far whole segments reach from an offset, without a gap. */
    public long wholeFrom(long offset) {
        long reached = offset;
        for (Part<T> part : parts) {
            if (part.isWhole() && part.holds(reached)) {
                reached = part.end();
            }
        }
        return reached;
    }

    /** A segment that has the log's record at an offset, and a whole one if there is one. */
    public Optional<Part<T>> holding(long offset) {
        return parts.stream()
                .filter(part -> part.holds(offset))
                .max(Comparator.<Part<T>, Boolean>comparing(Part::isWhole).thenComparingLong(Part::sharedEnd));
    }

    /** The last whole segment that ends at or before an offset. Each is stored with its producers' state at its end. */
    public Optional<Part<T>> wholeBefore(long offset) {
        return parts.stream()
                .filter(part -> part.isWhole() && part.end() <= offset)
                .max(Comparator.comparingLong(Part::end));
    }

    /** What no whole segment holds of a range. */
    public List<Gap> gaps(long from, long to) {
        List<Gap> gaps = new ArrayList<>();
        long reached = from;
        for (Part<T> part : parts) {
            if (part.isWhole() && part.start() < to) {
                if (part.start() > reached) {
                    gaps.add(new Gap(reached, part.start()));
                }
                reached = Math.max(reached, part.end());
            }
        }
        if (reached < to) {
            gaps.add(new Gap(reached, to));
        }
        return gaps;
    }
}
