package io.twinlog.core.point;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reads from a transaction log which partitions the commits in a stretch of it wrote. The log outlives its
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
    private final Map<String, Map<String, List<Integer>>> prepared = new HashMap<>();
    private final Map<String, Set<Integer>> written;
    private boolean unmatched;

    private CompletedCommits(long since, Map<String, Set<Integer>> written) {
        this.since = since;
        this.written = written;
    }

    /**
     * Adds the partitions of each commit that completed in the range. Only the record that prepares a commit names
     * them, and it may lie further back.
     *
     * @return false if they cannot be told, because the range is too long or was compacted
     */
    public static boolean collect(Log log, long since, long until, Map<String, Set<Integer>> written) {
        if (since >= until) {
            return true;
        }
        for (long back = 0; ; back = Math.max(FIRST_LOOK_BACK, back * LOOK_BACK_GROWTH)) {
            CompletedCommits reader = new CompletedCommits(since, written);
            long from = Math.max(log.startOffset(), since - back);
            if (!log.read(from, until, reader)) {
                return false;
            }
            if (!reader.unmatched || from == log.startOffset()) {
                return !reader.unmatched;
            }
        }
    }

    public void prepared(String transactionalId, Map<String, List<Integer>> partitions) {
        prepared.put(transactionalId, partitions);
    }

    /** The record may come twice, if its first append timed out. */
    public void completed(long offset, String transactionalId) {
        if (offset < since) {
            return;
        }
        Map<String, List<Integer>> partitions = prepared.get(transactionalId);
        if (partitions == null) {
            unmatched = true;
        } else {
            partitions.forEach((topic, indexes) ->
                    written.computeIfAbsent(topic, name -> new HashSet<>()).addAll(indexes));
        }
    }
}
