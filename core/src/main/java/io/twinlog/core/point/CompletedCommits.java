package io.twinlog.core.point;

import io.twinlog.core.point.PointCalls.Commit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads from a transaction log which commits completed in a stretch of it. The log outlives its
 * coordinator, so the answer does too.
 */
public final class CompletedCommits {
    private static final long FIRST_LOOK_BACK = 8;
    private static final int LOOK_BACK_GROWTH = 8;

    /** A transaction log, of which only the two records of a commit matter. */
    public interface Log {
        long startOffset();

        /** Tells the reader of each record in the range. False if the range is too long to read. */
        boolean read(long from, long to, CompletedCommits reader);
    }

    /** @param again whether the record repeats one whose append had timed out */
    public record Completed(long offset, Commit commit, int producerEpoch, boolean again) {}

    private final long since;
    private final Map<String, Completed> prepared = new HashMap<>();
    private final List<Completed> completed = new ArrayList<>();
    private long records;
    private long nextOffset;
    private boolean unmatched;

    private CompletedCommits(long since) {
        this.since = since;
    }

    /**
     * The commits that completed in the range. Only the record that prepares a commit names its partitions, and it
     * may lie further back.
     *
     * @return null if they cannot be told, because the range is too long or was compacted
     */
    public static @Nullable List<Completed> between(Log log, long since, long until) {
        if (since >= until) {
            return List.of();
        }
        for (long back = 0; ; back = Math.max(FIRST_LOOK_BACK, back * LOOK_BACK_GROWTH)) {
            CompletedCommits reader = new CompletedCommits(since);
            long from = Math.max(log.startOffset(), since - back);
            // Compaction can take a whole commit and leave no sign but a gap.
            if (!log.read(from, until, reader)
                    || reader.records != until - since
                    || (reader.unmatched && from == log.startOffset())) {
                return null;
            }
            if (!reader.unmatched) {
                return reader.completed;
            }
        }
    }

    /** Any record. */
    public void found(long offset) {
        if (offset != nextOffset) {
            // The gap may hide the record that prepared a later commit.
            prepared.clear();
        }
        nextOffset = offset + 1;
        records += offset >= since ? 1 : 0;
    }

    public void prepared(String transactionalId, Commit commit, int producerEpoch) {
        prepared.put(transactionalId, new Completed(-1, commit, producerEpoch, false));
    }

    public void completed(long offset, String transactionalId, long producerId) {
        Completed known = prepared.get(transactionalId);
        if (known == null) {
            unmatched |= offset >= since;
            return;
        }
        Commit commit = known.commit();
        Completed now = new Completed(
                offset,
                new Commit(commit.log(), commit.producerId(), producerId, commit.partitions()),
                known.producerEpoch(),
                known.offset() >= 0);
        prepared.put(transactionalId, now);
        if (offset >= since) {
            completed.add(now);
        }
    }
}
