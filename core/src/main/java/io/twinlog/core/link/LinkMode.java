package io.twinlog.core.link;

/** When a link's writer answers its clients. */
public enum LinkMode {
    /** Once the standby holds what the answer rests on, except while the link is degraded. See {@link Protection}. */
    SYNC,
    /** At once, so that a failover takes back what had not crossed. */
    ASYNC
}
