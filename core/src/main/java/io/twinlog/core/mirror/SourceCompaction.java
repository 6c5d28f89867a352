package io.twinlog.core.mirror;

import org.jspecify.annotations.Nullable;

/**
 * Judges whether a source's compaction has overtaken a copy, which may then have missed a tombstone or a marker.
 *
 * <p>The source's cleaner checkpoint tells at once, but not always: its replica may have been copied from a compacted
 * one, or be in the middle of cleaning. A hole in what is fetched tells for certain.
 */
public final class SourceCompaction {
    private @Nullable Origin origin;
    private long overtakenAt;
    private int lastSource = -1;

    /** The replica from which the log was copied from nothing, as it was then. */
    private record Origin(int broker, long cleanedBelow, long end) {}

    /** Such a copy misses nothing in the holes that its source has now, as long as that replica cleans no more. */
    public synchronized void startsFromNothing(int sourceBroker, Alignment.Log source) {
        origin =
                new Origin(sourceBroker, source.cleanedBelow(), source.lineage().end());
    }

    public synchronized void forgetOrigin() {
        origin = null;
    }

    /** For an alignment: the copy must start again if it ends below this offset. */
    public synchronized long cleanedBelow(int sourceBroker, Alignment.Log source) {
        // A hole in one replica may be damage, and says nothing of another.
        if (lastSource >= 0 && lastSource != sourceBroker) {
            overtakenAt = 0;
        }
        lastSource = sourceBroker;
        if (origin != null && (origin.broker() != sourceBroker || origin.cleanedBelow() != source.cleanedBelow())) {
            origin = null;
        }
        return Math.max(overtakenAt, origin == null ? source.cleanedBelow() : 0);
    }

    /** Whether the source's lack of records between two offsets forbids going on. The range is usually empty. */
    public synchronized boolean overtakes(long holeStart, long holeEnd) {
        if (holeEnd > holeStart && (origin == null || holeEnd > origin.end())) {
            overtakenAt = holeEnd;
        }
        return overtakenAt > 0;
    }

    /** Where {@link #overtakes} found a hole since the last alignment; 0 if nowhere. */
    public synchronized long overtakenAt() {
        return overtakenAt;
    }

    public synchronized void aligned() {
        overtakenAt = 0;
    }
}
