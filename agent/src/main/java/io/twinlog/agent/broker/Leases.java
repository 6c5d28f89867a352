package io.twinlog.agent.broker;

import io.twinlog.core.link.Link;

/** Whether this broker may write. */
public interface Leases {
    /** True while this broker holds an unexpired lease for the link's generation. Cheap, and safe on any thread. */
    boolean holds(Link link);
}
