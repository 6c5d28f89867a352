package io.twinlog.core.producers;

/** What may have become of a transaction that is open in a log. */
public enum Fate {
    /** Its coordinator has yet to send this log its marker. */
    UNDER_WAY,
    COMMITTED,
    ABORTED,
    /** It ended before what its coordinator's log still shows. */
    FORGOTTEN,
    /** Its coordinator's log has lost it too, or never had it. */
    UNHEARD
}
