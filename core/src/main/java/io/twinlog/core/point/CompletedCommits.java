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

        /** Tells the reader of each commit record in the range. False if the range is too long to read. */
        boolean read(long from, long to, CompletedCommits reader);
    }

    private final long since;
    private final Map<String, Commit> prepared = new HashMap<>();
    private final List<Commit> completed = new ArrayList<>();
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
    public static @Nullable List<Commit> between(Log log, long since, long until) {
        if (since >= until) {
            return List.of();
        }
        for (long back = 0; ; back = Math.max(FIRST_LOOK_BACK, back * LOOK_BACK_GROWTH)) {
            CompletedCommits reader = new CompletedCommits(since);
            long from = Math.max(log.startOffset(), since - back);
            if (!log.read(from, until, reader) || (reader.unmatched && from == log.startOffset())) {
                return null;
            }
            if (!reader.unmatched) {
                return reader.completed;
            }
        }
    }

    public void prepared(String transactionalId, Commit commit) {
        prepared.put(transactionalId, commit);
    }

    /** The record may come twice, if its first append timed out. */
    public void completed(long offset, String transactionalId, long producerId) {
        if (offset < since) {
            return;
        }
        Commit commit = prepared.get(transactionalId);
        if (commit == null) {
            unmatched = true;
        } else {
            completed.add(new Commit(commit.log(), commit.producerId(), producerId, commit.partitions()));
        }
    }
}
