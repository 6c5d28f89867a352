package io.twinlog.agent.groups.standby;

import io.twinlog.agent.groups.coordinator.GroupRecords;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Position;
import io.twinlog.core.store.Json;
import java.util.List;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;

/**
 * The patterns under which a standby's coordinator last copied all groups. Under new ones, they tell a copy that the writer
 * has deleted from a group of this cluster's own. Valid only inside a coordinator's operation.
 *
 * @param ahead the groups of the links that come before this one
 */
record Selection(NameFilter topics, NameFilter groups, List<NameFilter> ahead) {
    /** Among the marks. */
    private static final Slot SLOT = new Slot("selection:", 0);

    /** Of a value's string, in ASCII or not. */
    private static final int MAX_LENGTH = 10_000;

    private static final Selection UNKNOWN = new Selection(NameFilter.NONE, NameFilter.NONE, List.of());

    static Selection last(Shard shard) {
        Commit stored = shard.offset(GroupMark.group(shard.link().spec()), SLOT);
        return stored == null ? UNKNOWN : Json.read(stored.metadata(), Selection.class);
    }

    /** @param links all of this cluster's, by name */
    static void note(Shard shard, List<LinkSpec> links, List<CoordinatorRecord> records) {
        LinkSpec own = shard.link().spec();
        List<NameFilter> ahead = links.stream()
                .takeWhile(link -> !link.id().equals(own.id()))
                .map(LinkSpec::groups)
                .toList();
        Selection now = new Selection(own.topics(), own.groups(), ahead);
        Selection kept = Json.write(now).length() <= MAX_LENGTH ? now : UNKNOWN;
        if (!kept.equals(last(shard))) {
            Commit commit = new Commit(
                    new Position(0, -1), Json.write(kept), System.currentTimeMillis(), -1, Commit.NO_TOPIC_ID);
            records.add(GroupRecords.offset(GroupMark.group(own), SLOT, commit));
        }
    }

    boolean covered(Shard shard, String group) {
        return groups.matches(group)
                && ahead.stream().noneMatch(filter -> filter.matches(group))
                && shard.slots(group).stream().anyMatch(slot -> shard.covers(slot) && topics.matches(slot.topic()));
    }
}
