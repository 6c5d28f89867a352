package io.twinlog.agent.broker;

import io.twinlog.core.link.Link;
import io.twinlog.core.sync.Names;
import java.util.Optional;
import java.util.Set;

/** Knows the writer's groups whose offsets a promotion could not keep, since a share group here has their name. */
public interface TakenNames {
    /** Among this broker's coordinators. */
    Set<String> of(Link standby);

    default boolean any(Link standby) {
        return !of(standby).isEmpty();
    }

    /** Why a failover would not be lossless. Completes "since ...". */
    default Optional<String> doubt(Link standby) {
        return Optional.of(of(standby))
                .filter(names -> !names.isEmpty())
                .map(names -> "the offsets of " + Names.some(names)
                        + " have no place on the standby until its share groups of those names are deleted");
    }
}
