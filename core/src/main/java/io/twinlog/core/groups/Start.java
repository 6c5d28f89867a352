package io.twinlog.core.groups;

import io.twinlog.core.link.Position;
import java.util.UUID;

/**
 * Where a partition ended when a member was told that its group has no offset there. With {@code
 * auto.offset.reset=latest} it began no earlier, and that is where "latest" must lead it if a failover dismisses it.
 *
 * @param offset counts only as far as that generation's records survive
 * @param holder the hash of the ID of the member that took its position there
 * @param sinceMs when it came into this state
 * @param notedMs when the member was told, from which {@code by_duration} counted back; 0 if that is not known
 */
public record Start(long offset, int generation, State state, int holder, UUID topicId, long sinceMs, long notedMs) {
    /** Then the leader goes by its {@link EarlierEnds}, or else by where the generation ends. */
    public static final long UNKNOWN = Long.MAX_VALUE;

    public enum State {
        /** No failover has come between the member and its position. */
        HELD,
        /** A failover kept the member, and may have lost what it had made of its records. */
        KEPT,
        /** The member was dismissed or did not come through a flip, and nobody has taken its place yet. */
        OWED,
        /** Somebody has. The group may rebalance a few more times before it commits. */
        RESUMED
    }

    public Start(long offset, int generation, State state, int holder, UUID topicId, long nowMs) {
        this(offset, generation, state, holder, topicId, nowMs, nowMs);
    }

    /** For a member that may have stood anywhere in its log. */
    public static Start anywhere(UUID topicId, long nowMs) {
        return new Start(0, 0, State.OWED, 0, topicId, nowMs, 0);
    }

    /** For a member that began where the new writer did not hear of it. */
    public static Start unknown(int failoverGeneration, UUID topicId, long nowMs) {
        return new Start(UNKNOWN, failoverGeneration - 1, State.OWED, 0, topicId, nowMs, 0);
    }

    public static Start of(Commit commit) {
        String[] parts = commit.metadata().split(" ", 4);
        return new Start(
                commit.offset(),
                Integer.parseInt(parts[0]),
                State.valueOf(parts[1]),
                Integer.parseInt(parts[2]),
                commit.topicId(),
                commit.timestampMs(),
                parts.length > 3 ? Long.parseLong(parts[3]) : 0);
    }

    public Commit toCommit() {
        return new Commit(
                new Position(offset, -1),
                generation + " " + state + " " + holder + " " + notedMs,
                sinceMs,
                -1,
                topicId);
    }

    public Start become(State next, long nowMs) {
        return new Start(offset, generation, next, holder, topicId, nowMs, notedMs);
    }

    /** Whether its member had read for so long without a commit, when the loss began, that it is taken never to commit. */
    public boolean isLongBefore(long lossMs) {
        return lossMs - notedMs > GroupMark.Failover.RECENT.toMillis();
    }

    /** For one whose member has read on since, up to that generation. */
    public Start heldIn(int later) {
        return new Start(offset, later, state, holder, topicId, sinceMs, notedMs);
    }

    public Start at(long other) {
        return new Start(other, generation, state, holder, topicId, sinceMs, notedMs);
    }

    public Start heldBy(int member) {
        return new Start(offset, generation, state, member, topicId, sinceMs, notedMs);
    }

    public Start resumedBy(int member, long nowMs) {
        return new Start(offset, generation, State.RESUMED, member, topicId, nowMs, notedMs);
    }
}
