package io.twinlog.core.call;

import io.twinlog.core.Call;
import io.twinlog.core.link.DeletedLinks;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.link.Ticket;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The calls that the active controller serves. */
public interface Store {
    /**
     * Linearizable: a deposed controller does not answer.
     *
     * @param explained always true; a controller of release 0.5.1 reads it
     * @param ask the other cluster's request that this read is to decide, if any
     * @param alone the caller's knowledge that its cluster may grant its own leases, if it has any
     */
    record ReadLinks(boolean explained, LeaseCalls.@Nullable AskStandby ask, LeaseCalls.@Nullable Alone alone)
            implements Call<Links> {
        public ReadLinks() {
            this(true, null, null);
        }
    }

    /**
     * @param offset an image that has reached it holds all that was committed before the call; -1 if not known
     * @param controllerEpoch null before release 0.3.1
     */
    record Links(
            List<Link> links,
            long offset,
            @Nullable Set<UUID> alone,
            @Nullable Integer controllerEpoch) {
        public Links(List<Link> links) {
            this(links, -1, null, null);
        }

        /** Whether the cluster may grant a link's leases itself if its state says so. Before 0.3.0 it always could. */
        public boolean allowsOwnGrants(UUID link) {
            return alone == null || alone.contains(link);
        }
    }

    /**
     * Changes a link and its attachments in one step, if it still has the expected version.
     *
     * @param expected the link's ID must match too; version 0 if there must be no link of that name
     * @param next the link with a higher version; or the same link, to change attachments only; or null, to delete it
     *     with its attachments
     * @param attachments JSON by name, of any size; an empty string removes one
     * @param alone a ticket under which the cluster may from now on grant its own leases, until it restarts as a whole
     * @param controllerEpoch of a creation, the only one in which it may be applied; see {@link DeletedLinks}
     */
    record CommitLink(
            LinkVersion expected,
            @Nullable Link next,
            Map<String, String> attachments,
            @Nullable Ticket alone,
            @Nullable Integer controllerEpoch)
            implements Call<Committed> {
        public CommitLink(
                LinkVersion expected, @Nullable Link next, Map<String, String> attachments, @Nullable Ticket alone) {
            this(expected, next, attachments, alone, null);
        }

        public CommitLink(LinkVersion expected, @Nullable Link next, Map<String, String> attachments) {
            this(expected, next, attachments, null, null);
        }

        /** What it changes in the stored settings. */
        public Map<String, String> changes(Map<String, String> settings) {
            return StateCodec.changes(settings, expected.name(), next, attachments);
        }
    }

    /** @param current the link as it now is, whether or not the change was applied */
    record Committed(boolean applied, @Nullable Link current) {}

    /**
     * Changes several links in one step, if each still has its expected version. None is made or deleted. A topic that goes
     * from one to another takes its notes along.
     */
    record CommitLinks(List<CommitLink> commits) implements Call<CommittedLinks> {}

    /** @param current all links as they now are */
    record CommittedLinks(boolean applied, List<Link> current) {}

    /** Removes notes for absent replicas that have outlived their link. */
    record ForgetNotes(Set<String> names) implements Call<Done> {}

    /** On the writer: deletes what it once copied of the other cluster's coordinator logs. */
    record DropShadows(LinkVersion link) implements Call<Done> {}

    /** Lifts each leader epoch of the link that is below its local band into it. Repeating it changes nothing. */
    record RaiseEpochs(LinkVersion link) implements Call<Done> {}

    /** The same for this many partitions at most. */
    record RaiseSomeEpochs(LinkVersion link, int most) implements Call<Done> {}

    /**
     * Moves what a broker leads for a link to replicas that are in sync, on one of the given brokers. It moves as many as
     * fit one batch.
     */
    record YieldLeaders(LinkVersion link, int from, Set<Integer> to) implements Call<Done> {}

    /** Raises leader epochs by one, so that readers notice a truncation. Skips a partition whose epoch has moved on. */
    record BumpEpochs(List<Bump> partitions) implements Call<Done> {}

    /**
     * @param partition with the local topic ID, also for a shadow
     * @param atLeast raises a transaction coordinator's epoch further, above the other cluster's
     */
    record Bump(PartitionId partition, int fromLeaderEpoch, int atLeast) {
        public Bump(PartitionId partition, int fromLeaderEpoch) {
            this(partition, fromLeaderEpoch, 0);
        }
    }
}
