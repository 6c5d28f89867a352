package io.twinlog.agent.groups.promotion;

import io.twinlog.agent.groups.coordinator.Memberships;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupAccess;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.producers.Recent;
import org.apache.kafka.coordinator.group.Group;

/** A lossless failover keeps every member. A newcomer may replace one that died with its region, and must not wait for it. */
public final class UnheardMembers {
    private static final int MAX_REMEMBERED = 200_000;

    private record Member(int generation, String group, String id) {}

    private final Recent<Member, Boolean> heard = new Recent<>(MAX_REMEMBERED);

    public void heardFrom(Shard shard, String name, String id) {
        if (isInFirstSession(shard)) {
            heard.put(new Member(shard.link().generation(), name, id), true);
        }
    }

    /** Runs just before Kafka lets a member in. */
    public void joining(Shard shard, String name, String id) {
        Group group = shard.group(name);
        if (group != null && !Memberships.knows(group, id) && isInFirstSession(shard)) {
            int generation = shard.link().generation();
            shard.sessions()
                    .shorten(
                            group,
                            other -> heard.get(new Member(generation, name, other)) == null,
                            Regrouping.SHORT_SESSION_MS);
        }
    }

    private static boolean isInFirstSession(Shard shard) {
        Cuts cuts = shard.cuts();
        if (cuts == null || !cuts.abortsOpen() || shard.access() != GroupAccess.OPEN) {
            return false;
        }
        Commit mark = shard.offset(GroupMark.group(shard.link().spec()), GroupMark.SLOT);
        return mark != null && System.currentTimeMillis() - mark.timestampMs() < Regrouping.FIRST_SESSION.toMillis();
    }
}
