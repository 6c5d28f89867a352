package io.twinlog.agent.broker;

import io.twinlog.core.link.Link;

/** Knows the writer's groups whose offsets a promotion could not keep, since a share group here has their name. */
public interface TakenNames {
    /** Among this broker's coordinators. */
    boolean any(Link standby);
}
