package io.twinlog.agent.groups;

import io.twinlog.core.groups.GroupAccess;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.producers.Recent;
import java.time.Duration;
import java.util.Objects;
import org.apache.kafka.coordinator.group.Group;

/** Lets groups form again without Kafka's usual waits, for a while after a failover. */
final class Regrouping {
    /** Outlasts the default heartbeat interval of either protocol. */
    private static final int SHORT_SESSION_MS = 5500;

    /** By then the members that a failover kept have either been heard or timed out. */
    private static final Duration FIRST_SESSION = Duration.ofMinutes(1);

    /** Outlasts a client's longest backoff. Kafka's own initial delay is 3 s. */
    private static final Duration STRAGGLERS = Duration.ofMillis(1500);

    private static final int MAX_REMEMBERED = 100_000;

    /** Only the coordinator that settled knows. Another waits for nobody. */
    private final Recent<String, Integer> sizes = new Recent<>(MAX_REMEMBERED);

    /** A classic group that formed with its first member alone would take a heartbeat interval to form again. */
    void expect(String group, int members) {
        sizes.put(group, members);
    }

    /** Runs just before Kafka lets a member in. */
    void joining(Shard shard, String name) {
        GroupMark.Failover failover = shard.failover();
        if (failover == null || shard.access() != GroupAccess.OPEN) {
            return;
        }
        long now = System.currentTimeMillis();
        Group group = shard.group(name);
        boolean first = group == null || group.isEmpty();
        if (first || Sessions.isForming(group)) {
            if (failover.isRecent(now)) {
                shard.sessions().form(name, Objects.requireNonNullElse(sizes.get(name), 1), Duration.ZERO);
                if (first) {
                    shard.sessions().form(name, 1, STRAGGLERS);
                }
            }
        } else if (now - failover.wallMillis() < FIRST_SESSION.toMillis()
                && shard.slots(name).isEmpty()) {
            // The failover kept these members. The newcomer may replace one that died with its region.
            shard.sessions().shorten(Objects.requireNonNull(group), SHORT_SESSION_MS);
        }
    }
}
