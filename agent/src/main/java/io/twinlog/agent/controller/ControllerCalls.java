package io.twinlog.agent.controller;

import io.twinlog.core.Call;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.permissions.Update;
import io.twinlog.core.permissions.WriterPresence;
import io.twinlog.core.sync.TopicSpec;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The calls by which a driver changes its own cluster's topics, producer IDs and permissions. */
public interface ControllerCalls {
    /** On the standby: creates, grows and reconfigures topics. It does as many as fit one batch; ask again for the rest. */
    record MirrorTopics(LinkVersion link, List<TopicSpec> topics) implements Call<Applied> {}

    /** On the standby: deletes copies, by topic ID. */
    record DropTopics(LinkVersion link, List<UUID> topics) implements Call<Applied> {}

    /** On the writer: deletes those of the topics whose deletion is decided. */
    record FinishDeletions(LinkVersion link, List<UUID> topics) implements Call<Applied> {}

    /** @param to one of the successors of {@code from} */
    record Rename(UUID from, UUID to, String name, Map<String, String> settings) {
        /** Whether one batch holds the renaming of so wide a topic, with its settings. */
        public static boolean fits(int partitions) {
            return partitions <= Batch.MAX_RECORDS - 100;
        }
    }

    /** Takes copies out of the link; on the writer, only under its lease. It does as many as fit one batch. */
    record SetTopicsAside(LinkVersion link, List<Rename> topics) implements Call<Applied> {}

    /**
     * Makes a copy that was set aside an ordinary topic.
     *
     * @param link the state, of the link that covers its name, in which the standby is known not to be level
     */
    record RestoreKept(
            Rename topic, boolean dryRun, @Nullable LinkVersion link) implements Call<Applied> {}

    /** Deletes copies that were set aside. */
    record DropKept(List<UUID> topics) implements Call<Applied> {}

    /** Where the link takes no writes: does now what Kafka's balancing of leaders would do later, unless that is off. */
    record ElectPreferred(LinkVersion link, List<PartitionId> partitions) implements Call<Applied> {}

    /** Creates one of Twinlog's own topics, or adds the settings that it lacks. Clients cannot, or they could choose its settings. */
    record CreateOwnTopic(String name, int partitions, short replicas, Map<String, String> settings)
            implements Call<Applied> {}

    /**
     * Moves the cluster into its own range of producer IDs, if every node has the agent.
     *
     * @param settledWith a cluster whose old IDs cannot meet this one's any more, if any
     */
    record ClaimProducerIds(@Nullable String settledWith) implements Call<Applied> {
        public ClaimProducerIds() {
            this(null);
        }
    }

    /**
     * Takes changes of permissions from the other cluster.
     *
     * @param settled the revocations that have met all that the other cluster had
     * @param peer that cluster's ID; null before release 0.3.1
     */
    record MergePermissions(
            List<Update> updates,
            List<Revocation> settled,
            @Nullable String peer) implements Call<Applied> {
        public MergePermissions {
            settled = Objects.requireNonNullElse(settled, List.of());
        }
    }

    /** Once the last link is gone: removes these notes of permissions, but for what keeps an ACL narrow. */
    record ForgetPermissions(List<String> fingerprints) implements Call<Applied> {}

    /**
     * Lets the controller change what this broker may write.
     *
     * @param since the answer to an earlier call, which arrived before the leases were looked at
     * @param inTheClear the links whose line has no TLS
     */
    record PassLeases(@Nullable ClockReading since, List<LeaseLeft> leases, Set<UUID> inTheClear)
            implements Call<ClockReading> {
        /** What the controller gets of a lease. That is nothing unless the earlier reading was of its own clock. */
        public long leftNanos(LeaseLeft lease, ClockReading arrived) {
            return since == null || !since.boot().equals(arrived.boot())
                    ? 0
                    : since.nanos() + TimeUnit.MILLISECONDS.toNanos(lease.leftMs()) - arrived.nanos();
        }
    }

    /**
     * From the writer's driver: a failover would undo no change up to this place in the metadata log, unless it is lossy.
     *
     * @param deleting whether the deletion of a topic is still under way
     */
    record TellCrossed(UUID link, int generation, long offset, boolean deleting) implements Call<Done> {}

    record LeaseLeft(UUID link, int generation, long leftMs) {}

    /** Of one run of one controller. */
    record ClockReading(UUID boot, long nanos) {}

    /**
     * @param offset the place in the metadata log
     * @param refused Kafka's reason for each thing that it declined
     */
    record Applied(long offset, Map<String, String> refused) {}

    /**
     * From the driver: whether the links' writers answer, by link.
     *
     * @param own the fingerprints of the linked permissions that this peer never had; null if the controller knows them
     */
    record TellOfWriter(
            String peer,
            Map<UUID, WriterPresence.Word> writers,
            UUID ownRevision,
            @Nullable Set<String> own) implements Call<OwnKnown> {}

    record OwnKnown(@Nullable UUID revision) {}
}
