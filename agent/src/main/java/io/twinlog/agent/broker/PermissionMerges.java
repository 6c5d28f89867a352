package io.twinlog.agent.broker;

import io.twinlog.core.link.Link;

/** Has the other cluster take in this one's permissions. */
public interface PermissionMerges {

    /** On any broker. Blocks until the link's other cluster has merged them afresh. */
    void awaitMergeBy(Link link);
}
