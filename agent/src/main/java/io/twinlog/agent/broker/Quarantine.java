package io.twinlog.agent.broker;

import io.twinlog.core.call.Quarantined;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.AbortedTransaction;
import io.twinlog.core.report.Suffix;
import java.util.List;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Keeps what is about to be dropped. */
public interface Quarantine {
    /**
     * Saves a replica's batches from one offset up to another, and blocks until they are replicated. If it throws, they
     * must not be dropped. Saving the same range again keeps one copy. Many threads may save at once.
     */
    default Suffix save(Link link, UnifiedLog log, long start, long end) {
        return save(link, log, start, end, List.of());
    }

    /** @param undone the transactions that begin below the range and commit in it, whose earlier records are saved too */
    Suffix save(Link link, UnifiedLog log, long start, long end, List<AbortedTransaction> undone);

    /**
     * Blocks. The transactions that begin below an offset and commit from it on, unless a lossless failover has finished them.
     *
     * @param generation the writer's
     */
    List<AbortedTransaction> undoneCommits(Link link, int generation, UnifiedLog log, long offset);

    /**
     * Whether a log must be saved although it drops nothing: an old writer's, which ends in a transaction that may have
     * committed. It does not block.
     */
    boolean mayHoldLostCommit(Link link, UnifiedLog log);

    /** Blocks. At a rejoin, before a range is saved of which the new writer's cut had kept some. */
    void noteLostCut(Link link);

    /** Blocks until it is stored, in place of what was noted under that name for the same generation. */
    void noteReads(String name, Quarantined.Reads reads);

    /** Blocks. What was saved while the link was in a generation. */
    List<Suffix> saved(String link, int generation);
}
