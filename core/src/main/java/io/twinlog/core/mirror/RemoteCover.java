package io.twinlog.core.mirror;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * What remote segments hold of one log. A writer's unclean election or a loss of power leaves segments that the log has
 * parted from, so each counts only as far as its epochs are the log's.
 *
 * @param <T> what names a segment
 */
public final class RemoteCover<T> {
    private final Lineage log;
    private final List<Part<T>> parts;

    /** @param sharedEnd where the segment leaves the log's history, which may be before its start */
    public record Part<T>(T segment, long start, long end, long sharedEnd) {
        public boolean isWhole() {
            return sharedEnd >= end;
        }
    }

    public RemoteCover(Lineage log, Collection<T> segments, Function<T, Lineage> lineage) {
        this.log = log;
        parts = segments.stream()
                .map(segment -> {
                    Lineage its = lineage.apply(segment);
                    return new Part<>(segment, its.start(), its.end(), its.sharedEnd(log));
                })
                .sorted(Comparator.comparingLong(Part::start))
                .toList();
    }

    /** Those that hold some of the log's records, in the order of their starts. */
    public List<Part<T>> parts() {
        return parts.stream()
                .filter(part -> part.sharedEnd() > Math.max(part.start(), log.start()))
                .toList();
    }

    private boolean hasParted(Part<T> part) {
        return part.sharedEnd() < Math.min(part.end(), log.end());
    }

    /** How far the segments reach from an offset on, without a hole and without one that the log has parted from. */
    public long reachFrom(long offset) {
        long reached = offset;
        for (Part<T> part : parts) {
            if (part.start() <= reached && !hasParted(part)) {
                reached = Math.max(reached, part.sharedEnd());
            }
        }
        return reached;
    }

    /** The lowest offset from which they reach this one without a hole, and at least the log's start. */
    public long reachBackFrom(long offset) {
        long reached = offset;
        for (int i = parts.size() - 1; i >= 0; i--) {
            if (parts.get(i).sharedEnd() >= reached) {
                reached = Math.min(reached, parts.get(i).start());
            }
        }
        return Math.max(reached, log.start());
    }

    /**
     * The segments that others make needless, and that would mislead Kafka. It takes the last segment that starts below an offset,
     * even if that one ends below it too, and looks for aborts from that one's end on.
     */
    public List<Part<T>> misleading() {
        List<Part<T>> found = new ArrayList<>();
        long startedEarlierEnd = 0;
        long wholeEnd = 0;
        long start = -1;
        for (Part<T> part : parts()) {
            if (part.start() > start) {
                start = part.start();
                startedEarlierEnd = wholeEnd;
            }
            if (misleads(part, startedEarlierEnd)) {
                found.add(part);
            }
            wholeEnd = part.isWhole() ? Math.max(wholeEnd, part.end()) : wholeEnd;
        }
        return found;
    }

    private boolean misleads(Part<T> part, long startedEarlierEnd) {
        return hasParted(part)
                ? reachFrom(Math.max(part.start(), log.start())) >= part.sharedEnd()
                : part.end() < startedEarlierEnd;
    }

    /** The first offset from this one on that a segment holds. */
    public Optional<Long> next(long offset) {
        return parts().stream()
                .filter(part -> part.sharedEnd() > offset)
                .map(part -> Math.max(offset, part.start()))
                .findFirst();
    }

    /** The last whole segment that ends at or before an offset. Each is stored with its producers' state at its end. */
    public Optional<Part<T>> wholeBefore(long offset) {
        return parts().stream()
                .filter(part -> part.isWhole() && part.end() <= offset)
                .max(Comparator.comparingLong(Part::end));
    }

    /** Where the uploads of this log's history end. That is beyond the log's end if it has lost its tail since. */
    public long end() {
        return parts.stream()
                .mapToLong(
                        part -> !hasParted(part) ? part.end() : part.sharedEnd() > part.start() ? part.sharedEnd() : 0)
                .reduce(0, Math::max);
    }
}
