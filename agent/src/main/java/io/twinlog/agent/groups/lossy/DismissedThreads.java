package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.producers.Recent;
import java.time.Duration;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.streams.StreamsGroup;
import org.jspecify.annotations.Nullable;

/**
 * Gives a dismissed member of a streams group time to leave by itself. A thread whose producer is fenced or whose commit
 * is refused unsubscribes, and dies if its heartbeat is fenced meanwhile. See journal/dismissing-members.md.
 */
public final class DismissedThreads {
    /** Several times the longest backoff after which the thread's producer would reach this cluster. */
    private static final Duration GRACE = Duration.ofSeconds(5);

    private static final int MAX_REMEMBERED = 100_000;

    private record Member(long failoverMs, String group, String id) {}

    private final Recent<Member, Long> deadlines = new Recent<>(MAX_REMEMBERED);

    /** Whether its heartbeat must wait to be told that it is no member. */
    public boolean mayBeLeaving(Shard shard, String group, String id) {
        Member member = dismissed(shard, group, id);
        if (member == null) {
            return false;
        }
        Long deadline = deadlines.get(member);
        if (deadline == null) {
            startGrace(member);
        }
        return deadline == null || deadline - System.nanoTime() > 0;
    }

    /** A dismissed member's commit is about to be refused, so it leaves now. */
    public void committing(Shard shard, String group, String id) {
        Member member = dismissed(shard, group, id);
        if (member != null) {
            startGrace(member);
        }
    }

    private void startGrace(Member member) {
        deadlines.put(member, System.nanoTime() + GRACE.toNanos());
    }

    private static @Nullable Member dismissed(Shard shard, String name, String id) {
        Group group = shard.group(name);
        if (group instanceof StreamsGroup streams ? streams.hasMember(id) : group != null && !group.isEmpty()) {
            return null;
        }
        GroupMark.Failover failover = shard.recentDismissal();
        return failover == null ? null : new Member(failover.wallMillis(), name, id);
    }
}
