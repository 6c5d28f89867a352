package io.twinlog.agent.broker;

import io.twinlog.core.link.Link;

/** What a link's mode and this broker's lease say about waiting for the standby's {@link Receipts}. */
public interface Protections {
    enum Holding {
        /** The link is asynchronous, or this cluster is its standby. */
        NOTHING,
        /** Under a degraded lease: a late log may pass its receipt. */
        UNLESS_LATE,
        /** Also with no lease at all, and on a deposed writer. */
        EVERYTHING
    }

    /** Asked under a log's lock whenever its high watermark could rise, so it takes no lock itself. */
    Holding holding(Link link);

    /**
     * A log has waited for its receipt longer than the link allows. Repeated several times a second while that lasts,
     * and never for a link that does not degrade. Must not block.
     *
     * @param why names the log, for operators
     */
    void late(Link link, String why);

    /** The same for a shorter wait, which degrades the link only if the standby as a whole is lost. */
    void stalled(Link link, String why);

    /** Runs a quick listener whenever {@link #holding} may have begun to hold less. */
    void onChange(Runnable listener);
}
