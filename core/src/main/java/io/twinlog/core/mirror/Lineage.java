package io.twinlog.core.mirror;

import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Position;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Which leader epoch wrote each part of a log. Two logs that hold records of one epoch agree up to the last such record
 * that both have, so lineages alone show where two logs part.
 *
 * @param eras in order; an era that holds no record yet is left out
 */
public record Lineage(long start, long end, List<Era> eras) {
    public record Era(int leaderEpoch, long start) {}

    public Lineage {
        eras = eras.stream().filter(era -> era.start() < end).toList();
    }

    public boolean isEmpty() {
        return start >= end;
    }

    /** The place before an offset. */
    public Position position(long offset) {
        int leaderEpoch = -1;
        for (Era era : eras) {
            if (era.start() < offset) {
                leaderEpoch = era.leaderEpoch();
            }
        }
        return new Position(offset, leaderEpoch);
    }

    /** Whether this log shows that its history does not pass through a place. */
    public boolean lacks(Position place) {
        int leaderEpoch = position(place.offset()).leaderEpoch();
        return !reaches(start, position(end), place)
                || place.offset() > end
                || (place.offset() > start
                        && leaderEpoch >= 0
                        && place.leaderEpoch() >= 0
                        && leaderEpoch != place.leaderEpoch());
    }

    /**
     * Whether a copy with this start and end has come as far as a place in its source's history. With a later epoch it has
     * all that the source kept of earlier ones. With an earlier one it holds another history, however long it is, except
     * that a source whose records were all deleted names its leader's epoch.
     */
    public static boolean reaches(long start, Position end, Position place) {
        if (end.leaderEpoch() < 0 || place.leaderEpoch() < 0 || end.leaderEpoch() == place.leaderEpoch()) {
            return end.offset() >= place.offset();
        }
        return end.leaderEpoch() > place.leaderEpoch() || (start == end.offset() && start == place.offset());
    }

    /** Where the records of this band and later ones begin; the log's end if there are none. */
    public long startOfBand(int band) {
        return endOf(EpochBands.firstEpoch(band) - 1);
    }

    /** This log without the records of a band and later ones. */
    public Lineage belowBand(int band) {
        return new Lineage(start, startOfBand(band), eras);
    }

    /**
     * The first offset of this log that the other one contradicts or does not reach. Records older than the other's
     * memory count as shared.
     */
    public long sharedEnd(Lineage other) {
        long shared = Math.min(end, other.end);
        // Each turn drops an era that the other log lacks. Several elections in a row leave several such eras.
        while (true) {
            int leaderEpoch = position(shared).leaderEpoch();
            if (leaderEpoch < 0) {
                return shared;
            }
            long limit = Math.min(shared, other.endOf(leaderEpoch));
            if (other.remembersBefore(leaderEpoch) && !other.has(leaderEpoch)) {
                limit = Math.min(limit, endOf(leaderEpoch - 1));
            }
            if (limit == shared) {
                return shared;
            }
            shared = limit;
        }
    }

    /**
     * The other log's eras that begin earlier there than here. Either compaction had left a gap when this log was copied,
     * or one epoch was written twice; only the records can tell.
     */
    public List<Era> begunEarlierIn(List<Era> others) {
        return others.stream()
                .filter(era ->
                        era.start() >= start && has(era.leaderEpoch()) && era.start() < endOf(era.leaderEpoch() - 1))
                .toList();
    }

    /** This log with what another copy of its history knows too. One that was copied after compaction files epochs late, or not at all. */
    public Lineage withErasOf(Lineage other) {
        NavigableMap<Integer, Long> starts = new TreeMap<>();
        Stream.concat(eras.stream(), other.eras.stream())
                .forEach(era -> starts.merge(era.leaderEpoch(), era.start(), Math::min));
        Deque<Era> all = new ArrayDeque<>();
        starts.descendingMap().forEach((leaderEpoch, first) -> {
            if (all.isEmpty() || first < all.getFirst().start()) {
                all.addFirst(new Era(leaderEpoch, first));
            }
        });
        return new Lineage(start, end, List.copyOf(all));
    }

    /** Where the records of this epoch and earlier ones end. */
    public long endOf(int leaderEpoch) {
        for (Era era : eras) {
            if (era.leaderEpoch() > leaderEpoch) {
                return era.start();
            }
        }
        return end;
    }

    private boolean has(int leaderEpoch) {
        return eras.stream().anyMatch(era -> era.leaderEpoch() == leaderEpoch);
    }

    private boolean remembersBefore(int leaderEpoch) {
        return !eras.isEmpty() && eras.get(0).leaderEpoch() < leaderEpoch;
    }
}
