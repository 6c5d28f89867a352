package io.twinlog.agent.broker;

import io.twinlog.core.call.Quarantined;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.Suffix;
import java.util.List;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Keeps what is about to be dropped. */
public interface Quarantine {
    /**
     * Saves a replica's batches from one offset up to another, and blocks until they are replicated. If it throws, they
     * must not be dropped. Saving the same range again keeps one copy. Many threads may save at once.
     */
    Suffix save(Link link, UnifiedLog log, long start, long end);

    /** Blocks until it is stored, in place of what this coordinator noted for the same generation. */
    void noteReads(int coordinator, Quarantined.Reads reads);

    /** Blocks. What was saved while the link was in a generation. */
    List<Suffix> saved(String link, int generation);
}
