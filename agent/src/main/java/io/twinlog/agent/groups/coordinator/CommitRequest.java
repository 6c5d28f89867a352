package io.twinlog.agent.groups.coordinator;

import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;

/**
 * An offset commit, plain or transactional, whose offsets can be lowered before Kafka stores them.
 *
 * @param memberEpoch the member's epoch or generation; negative if the committer is no member
 */
public record CommitRequest(
        String group, String memberId, int memberEpoch, boolean transactional, List<Entry> entries) {
    public record Entry(Slot slot, Position position, Consumer<Position> lower, IntConsumer setEpoch) {
        /** Kafka then stores none either. */
        public Entry withoutEpoch() {
            setEpoch.accept(-1);
            return new Entry(slot, new Position(position.offset(), -1), lower, setEpoch);
        }
    }

    public static CommitRequest of(OffsetCommitRequestData request) {
        List<Entry> entries = new ArrayList<>();
        request.topics()
                .forEach(topic -> topic.partitions()
                        .forEach(each -> entries.add(new Entry(
                                new Slot(topic.name(), each.partitionIndex()),
                                new Position(each.committedOffset(), each.committedLeaderEpoch()),
                                to -> each.setCommittedOffset(to.offset())
                                        .setCommittedLeaderEpoch(to.leaderEpoch())
                                        .setCommittedMetadata(""),
                                each::setCommittedLeaderEpoch))));
        return new CommitRequest(
                request.groupId(), request.memberId(), request.generationIdOrMemberEpoch(), false, entries);
    }

    public static CommitRequest of(TxnOffsetCommitRequestData request) {
        List<Entry> entries = new ArrayList<>();
        request.topics()
                .forEach(topic -> topic.partitions()
                        .forEach(each -> entries.add(new Entry(
                                new Slot(topic.name(), each.partitionIndex()),
                                new Position(each.committedOffset(), each.committedLeaderEpoch()),
                                to -> each.setCommittedOffset(to.offset())
                                        .setCommittedLeaderEpoch(to.leaderEpoch())
                                        .setCommittedMetadata(""),
                                each::setCommittedLeaderEpoch))));
        return new CommitRequest(
                request.groupId(), request.memberId(), request.generationIdOrMemberEpoch(), true, entries);
    }

    public boolean byMember() {
        return memberEpoch >= 0;
    }
}
