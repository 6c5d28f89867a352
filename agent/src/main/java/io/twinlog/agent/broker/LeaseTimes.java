package io.twinlog.agent.broker;

import io.twinlog.core.link.Link;
import java.time.Duration;

/** How long this broker may write. */
public interface LeaseTimes {
    /** Zero whenever {@link Leases#holds} is false. */
    Duration left(Link link);
}
