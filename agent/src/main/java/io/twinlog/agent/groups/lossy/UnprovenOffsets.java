package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.Slot;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Withholds the offsets that a failover after a loss of power can neither trust nor set back. One may be a pipeline's first
 * commit, whose results are lost, or a start that was set by hand, below which nothing may be read. Only its operator can tell.
 */
public final class UnprovenOffsets {
    private static final Logger LOG = LoggerFactory.getLogger(UnprovenOffsets.class);

    private UnprovenOffsets() {}

    /**
     * Returns the groups that it holds.
     *
     * @param proven by group and partition, the highest offset whose results are kept
     */
    public static Set<String> hold(
            Shard shard, BiFunction<String, Slot, Long> proven, List<CoordinatorRecord> records) {
        Set<String> held = new TreeSet<>();
        for (String name : shard.names()) {
            if (shard.isLocal(name) || ShareOffsets.isHolder(name)) {
                continue;
            }
            shard.offsets(name).forEach((slot, commit) -> {
                if (shard.covers(slot) && commit.offset() > proven.apply(name, slot)) {
                    LOG.warn("Group {} waits for its offset in {} to be set; it was {}", name, slot, commit.offset());
                    shard.notes().put(note(name, slot), records);
                    held.add(name);
                }
            });
        }
        return held;
    }

    /** Consumers ask again after this error, and Kafka's tool can still set the offset. */
    public static void withhold(Shard shard, OffsetFetchResponseGroup answer) {
        for (var topic : answer.topics()) {
            for (var partition : topic.partitions()) {
                if (holds(shard, answer.groupId(), new Slot(topic.name(), partition.partitionIndex()))) {
                    partition
                            .setErrorCode(Errors.UNSTABLE_OFFSET_COMMIT.code())
                            .setCommittedOffset(-1)
                            .setCommittedLeaderEpoch(-1);
                }
            }
        }
    }

    static boolean holds(Shard shard, String group, Slot slot) {
        return shard.notes().holdsOffset(note(group, slot));
    }

    public static Set<String> of(Shard shard) {
        return shard.notes().all().stream()
                .filter(note ->
                        note.kind() == Note.Kind.UNPROVEN && shard.notes().holdsOffset(note))
                .map(Note::group)
                .collect(Collectors.toSet());
    }

    static Note note(String group, Slot slot) {
        return new Note(Note.Kind.UNPROVEN, group, slot);
    }
}
