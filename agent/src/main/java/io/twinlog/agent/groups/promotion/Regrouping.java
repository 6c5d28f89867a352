package io.twinlog.agent.groups.promotion;

import io.twinlog.agent.groups.coordinator.Sessions;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.agent.groups.lossy.AwayMembers;
import io.twinlog.core.groups.GroupAccess;
import io.twinlog.core.groups.GroupMark;
import java.time.Duration;
import org.apache.kafka.coordinator.group.Group;

/** Lets groups form again without Kafka's usual waits, for a while after a failover. */
public final class Regrouping {
    /** Outlasts the default heartbeat interval of either protocol. */
    static final int SHORT_SESSION_MS = 5500;

    /** By then the members that a failover kept have either been heard or timed out. */
    static final Duration FIRST_SESSION = Duration.ofMinutes(1);

    /** What a dead member costs a group that forms again. */
    private static final Duration STRAGGLERS = Duration.ofMillis(1500);

    private Regrouping() {}

    /**
     * Runs just before Kafka lets a member in. A classic group that formed with its first member would form again with its
     * second, and the first would hear of that only at its next heartbeat.
     */
    public static void joining(Shard shard, String name, AwayMembers away) {
        GroupMark.Failover failover = shard.dismissal();
        if (failover == null || shard.access() != GroupAccess.OPEN) {
            return;
        }
        long now = System.currentTimeMillis();
        Group group = shard.group(name);
        boolean first = group == null || group.isEmpty();
        if (failover.isRecent(now) && (first || Sessions.isForming(group))) {
            shard.sessions().form(name, away.formerSize(name), Duration.ZERO);
            if (first) {
                shard.sessions().form(name, 1, STRAGGLERS);
            }
        } else if (group != null
                && now - failover.wallMillis() < FIRST_SESSION.toMillis()
                && shard.slots(name).isEmpty()) {
            // The failover kept these members. The newcomer may replace one that died with its region.
            shard.sessions().shorten(group, member -> true, SHORT_SESSION_MS);
        }
    }
}
