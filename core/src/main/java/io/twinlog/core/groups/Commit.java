package io.twinlog.core.groups;

import io.twinlog.core.link.Position;
import java.util.UUID;

/**
 * One committed offset, with everything that a coordinator stores beside it.
 *
 * @param position the offset, and the leader epoch that the consumer gave with it or -1
 * @param expiresMs -1, unless an old client chose its own retention
 * @param topicId all zeros if the coordinator did not record it
 */
public record Commit(Position position, String metadata, long timestampMs, long expiresMs, UUID topicId) {
    public static final UUID NO_TOPIC_ID = new UUID(0, 0);

    public long offset() {
        return position.offset();
    }

    public boolean hasEpoch() {
        return position.leaderEpoch() >= 0;
    }

    /** The metadata goes, since it may say which of the records after the old offset are done. */
    public Commit loweredTo(Position end) {
        return new Commit(end, "", timestampMs, expiresMs, topicId);
    }

    public Commit renewed(long nowMs) {
        return new Commit(position, metadata, Math.max(timestampMs, nowMs), expiresMs, topicId);
    }
}
