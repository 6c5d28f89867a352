package io.twinlog.core.mirror;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a writer knows of whether one of its logs contains the standby's copy. The latest counts, whoever leads by then.
 *
 * @param leaderEpoch the log's, when this became known
 * @param serial orders those of one leader epoch
 * @param lostBelow if SHORT or CHOSEN: the records that the log lacks are of earlier leader epochs than this one
 * @param chosenWith if CHOSEN: a place that the log had afterwards, so that a further loss shows; null until its leader has noted one
 */
public record Standing(
        PartitionId partition,
        int leaderEpoch,
        int serial,
        Kind kind,
        int lostBelow,
        @Nullable Position chosenWith) {
    /** Starts the names of the attachments, each of which is a {@link Note}. */
    public static final String PREFIX = "standing.";

    private static final Comparator<Standing> ORDER = Comparator.comparingInt(Standing::leaderEpoch)
            .thenComparingInt(Standing::serial)
            .thenComparing(Standing::kind)
            .thenComparing(standing -> standing.chosenWith != null);

    /** Of two that were made without knowing of each other, the later kind counts. */
    public enum Kind {
        /** The standby has found its copy in the log. */
        WHOLE,
        /** Its leader may have lost its tail, and the standby has yet to compare. */
        DOUBTED,
        /** It lacks records that the standby has, or that its cut kept. */
        SHORT,
        /** Someone enabled or ordered an unclean election, or gave their word, so the standby drops what it lacks. */
        CHOSEN
    }

    public record Note(List<Standing> logs) {}

    public static String prefix(Link link) {
        return PREFIX + link.generation() + ".";
    }

    /** A note never changes, so each has a name of its own. */
    public static String newName(Link link) {
        return prefix(link) + UUID.randomUUID();
    }

    /** The first of a leader epoch. */
    public static Standing atElection(PartitionId partition, int leaderEpoch, Kind kind) {
        return new Standing(partition, leaderEpoch, 0, kind, leaderEpoch, null);
    }

    /** One that replaces the last that is known. */
    public static Standing after(
            @Nullable Standing last, PartitionId partition, int leaderEpoch, Kind kind, int lostBelow) {
        int serial = last != null && last.leaderEpoch == leaderEpoch ? last.serial + 1 : 1;
        return new Standing(partition, leaderEpoch, serial, kind, Math.max(leaderEpoch, lostBelow), null);
    }

    public Standing with(Position place) {
        return new Standing(partition, leaderEpoch, serial, kind, lostBelow, place);
    }

    public static Standing latest(Standing one, Standing other) {
        return ORDER.compare(one, other) >= 0 ? one : other;
    }

    /** Whether the log serves nothing. */
    public boolean closes() {
        return kind == Kind.DOUBTED || kind == Kind.SHORT;
    }

    /** The standby may drop a suffix whose last record is of an earlier leader epoch than this one. */
    public int droppableBelow() {
        return kind == Kind.CHOSEN ? lostBelow : Integer.MIN_VALUE;
    }
}
