package io.twinlog.agent.groups.standby;

import io.twinlog.agent.groups.coordinator.GroupRecords;
import io.twinlog.agent.groups.coordinator.Memberships;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.core.call.Done;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupLedger;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.Position;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;

/**
 * Tells the next writer who has left a classic group that a switchover finds in a rebalance. Kafka stores the members only
 * once that has ended, so the others would wait a whole session for them.
 */
public final class Departures {
    private static final String PREFIX = "rebalancing:";

    /** Of a key's or a value's string, in which each character may take three bytes. */
    private static final int MAX_LENGTH = 10_000;

    private Departures() {}

    /** On a fenced writer. Only the record's place in the log matters, so it is deleted at once. */
    public static Done tell(Shard shard, List<CoordinatorRecord> records) {
        String marks = GroupMark.group(shard.link().spec());
        for (String name : shard.names()) {
            if (shard.group(name) instanceof ClassicGroup group && !group.isEmpty() && !Memberships.isStable(group)) {
                String present =
                        Memberships.ids(group).stream().map(Departures::digest).collect(Collectors.joining(" "));
                if (Math.max(name.length(), present.length()) <= MAX_LENGTH) {
                    Slot slot = new Slot(PREFIX + name, 0);
                    long now = System.currentTimeMillis();
                    records.add(GroupRecords.offset(
                            marks, slot, new Commit(new Position(0, -1), present, now, -1, Commit.NO_TOPIC_ID)));
                    records.add(GroupRecords.deletion(marks, slot));
                }
            }
        }
        return Done.DONE;
    }

    /** @param slot where the mark's group has an offset */
    static boolean isTold(Slot slot) {
        return slot.topic().startsWith(PREFIX);
    }

    /** Ends their sessions rather than drop them, since only a rebalance gives their partitions to the others. */
    static void apply(Slot slot, Commit told, GroupLedger<CoordinatorRecord> ledger) {
        String name = slot.topic().substring(PREFIX.length());
        CoordinatorRecord stored = ledger.membership(name, new GroupMetadataKey().setGroup(name));
        List<String> present = List.of(told.metadata().split(" "));
        if (stored != null && stored.value().message() instanceof GroupMetadataValue group) {
            group.members().stream()
                    .filter(member -> !present.contains(digest(member.memberId())))
                    .forEach(member -> member.setSessionTimeout(1));
        }
    }

    private static String digest(String memberId) {
        return Integer.toHexString(memberId.hashCode());
    }
}
