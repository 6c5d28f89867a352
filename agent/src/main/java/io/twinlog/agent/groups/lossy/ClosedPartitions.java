package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.groups.coordinator.Memberships;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.agent.groups.coordinator.StoredOffsets;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.PartitionId;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.network.Request;

/**
 * Keeps a partition that awaits its cut from holding up a consumer's others, which it asks for all at once. It gets
 * its offset with an epoch that no record has, so it waits at that partition's leader, and is sent back to the cut there.
 */
final class ClosedPartitions {
    private final Broker broker;

    ClosedPartitions(Broker broker) {
        this.broker = broker;
    }

    /** Throws where the client would leave the partition out of its answer, as if it had no offset. */
    void amend(Shard shard, Request request, OffsetFetchResponse response, OffsetFetchResponseGroup answer) {
        String group = answer.groupId();
        boolean java = Clients.isJava(request.context());
        for (var topic : answer.topics()) {
            String name = Starts.name(broker.view(), topic);
            for (var partition : topic.partitions()) {
                Slot slot = new Slot(name, partition.partitionIndex());
                boolean waits = partition.errorCode() == Errors.UNSTABLE_OFFSET_COMMIT.code()
                        && !shard.inTransaction(group, slot);
                Commit commit = waits ? shard.offset(group, slot) : null;
                Shard its = shard.ofTopic(name);
                if (commit == null || its == null || StoredOffsets.served(shard, group, slot) != null) {
                    continue;
                }
                boolean member = !Memberships.idsOf(
                                shard.group(group), Resets.client(request).clientId())
                        .isEmpty();
                // librdkafka may begin to read without a check, and a consumer that is no member may seek to the
                // offset.
                boolean served = (member && java)
                        || ((member || request.body(OffsetFetchRequest.class).requireStable())
                                && (java || Clients.isLibrdkafka(request.context()))
                                && isCovered(its, slot, commit));
                if (served && !UnprovenOffsets.holds(shard, group, slot)) {
                    serve(
                            response,
                            partition,
                            slot,
                            commit,
                            StoredOffsets.uncheckedEpoch(its.link().generation()));
                } else if (java) {
                    throw new NoAnswer(slot + " has not been cut yet");
                }
            }
        }
    }

    private boolean isCovered(Shard its, Slot slot, Commit commit) {
        PartitionId partition = its.partition(slot, commit.topicId());
        return partition != null
                && broker.service(Coverage.class)
                        .covers(
                                its.link(),
                                partition,
                                commit.offset() - 1,
                                commit.position().leaderEpoch());
    }

    private static void serve(
            OffsetFetchResponse response,
            OffsetFetchResponsePartitions partition,
            Slot slot,
            Commit commit,
            int epoch) {
        partition
                .setErrorCode(Errors.NONE.code())
                .setCommittedOffset(commit.offset())
                .setCommittedLeaderEpoch(epoch)
                .setMetadata("");
        // Before version 8 that was only a copy.
        response.data().topics().stream()
                .filter(topic -> topic.name().equals(slot.topic()))
                .flatMap(topic -> topic.partitions().stream())
                .filter(older -> older.partitionIndex() == slot.partition())
                .forEach(older -> older.setErrorCode(Errors.NONE.code())
                        .setCommittedOffset(commit.offset())
                        .setCommittedLeaderEpoch(epoch)
                        .setMetadata(""));
    }
}
