package io.twinlog.agent.tiered;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.log.Attachments;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.agent.log.TierInternals;
import io.twinlog.agent.log.UnknownProducers;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Store;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.mirror.RemoteCover;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadataUpdate;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentState;
import org.apache.kafka.server.log.remote.storage.RemoteStorageException;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One look at a tiered replica, which does what its truncations have left for the store. It blocks, and may be repeated. */
record Mender(Broker broker, RemoteTier tier, TieredLog state) {
    private static final Logger LOG = LoggerFactory.getLogger(Mender.class);

    /** Time for reads under way to end, and for Kafka to finish a deletion of its own. */
    private static final long DELETION_DELAY_MS = 5_000;

    void restoreProducers() throws IOException, RemoteStorageException {
        UnifiedLog log = tier.log();
        BooleanSupplier untruncated = state.untruncated();
        if (UnknownProducers.include(log) && untruncated.getAsBoolean()) {
            Remnant.upTo(tier, TierInternals.firstBase(log), remnant -> remnant.restoreProducers(untruncated));
        }
        UnknownProducers.requireKnown(log);
    }

    /** On the leader: makes whole segments of what only the store has, and notes what nothing has. */
    void fillGaps() throws IOException, RemoteStorageException {
        BooleanSupplier untruncated = state.untruncated();
        // In this order, so that neither an upload nor an expiry in between looks like a gap.
        long local = RemoteTier.localStart(tier.log());
        RemoteCover<RemoteLogSegmentMetadata> cover = tier.cover();
        RemoteCover.Gap hole = null;
        for (RemoteCover.Gap gap : cover.gaps(RemoteStarts.find(tier), local)) {
            long reached = gap.start();
            while (reached < gap.end() && cover.holding(reached).isPresent()) {
                reached =
                        Math.min(gap.end(), cover.holding(reached).orElseThrow().sharedEnd());
                upload(reached);
            }
            if (hole == null && reached < gap.end()) {
                hole = new RemoteCover.Gap(reached, gap.end());
            }
        }
        if (untruncated.getAsBoolean()) {
            state.hole = hole;
        }
    }

    private void upload(long end) throws IOException, RemoteStorageException {
        Uploads.begin(tier.log(), state);
        try {
            if (end <= tier.log().logEndOffset()) {
                Remnant.upTo(tier, end, remnant -> remnant.upload(broker.brokerId()));
                LOG.info("Uploaded what a truncation left of a remote segment of {}, up to {}", tier.id(), end);
            }
        } finally {
            Uploads.end();
        }
    }

    /** Deletes the segments that a later history has replaced on every replica. An absent one may yet be elected, and need them. */
    void discardReplaced(Leader leader) throws RemoteStorageException, InterruptedException {
        BooleanSupplier untruncated = state.untruncated();
        RemoteCover<RemoteLogSegmentMetadata> cover = tier.cover();
        Lineage log = cover.log();
        List<RemoteLogSegmentMetadata> replaced = cover.parts().stream()
                .filter(part -> !part.isWhole()
                        && part.segment().segmentLeaderEpochs().lastKey()
                                < log.position(log.end()).leaderEpoch()
                        && part.sharedEnd() < Math.min(log.end(), tier.log().highWatermark())
                        && leader.absentFollowers().isEmpty()
                        && leader.followersReach(part.sharedEnd() + 1)
                        && !isNeeded(part, cover))
                .map(RemoteCover.Part::segment)
                .toList();
        discard(leader, replaced, untruncated);
    }

    private static boolean isNeeded(
            RemoteCover.Part<RemoteLogSegmentMetadata> part, RemoteCover<RemoteLogSegmentMetadata> cover) {
        return cover.wholeFrom(Math.max(part.start(), cover.log().start())) < part.sharedEnd();
    }

    /** The segments, finished or not, that hold anything but the log's own records. */
    List<RemoteLogSegmentMetadata> foreign() {
        List<RemoteLogSegmentMetadata> all = tier.segments();
        Lineage log = Logs.lineage(tier.log());
        return all.stream()
                .filter(segment -> segment.state() != RemoteLogSegmentState.DELETE_SEGMENT_STARTED
                        && segment.endOffset() >= log.start()
                        && !RemoteCover.Part.of(segment, RemoteTier.lineage(segment), log)
                                .isWhole())
                .toList();
    }

    /** Deletes all of those. A restored writer issues their epochs again, and they would then pass for its records. */
    void purge(Leader leader) throws IOException, RemoteStorageException, InterruptedException {
        BooleanSupplier untruncated = state.untruncated();
        for (RemoteCover.Part<RemoteLogSegmentMetadata> part : tier.cover().parts()) {
            if (!part.isWhole() && isNeeded(part, tier.cover())) {
                upload(part.sharedEnd());
            }
        }
        discard(leader, foreign(), untruncated);
    }

    private void discard(Leader leader, List<RemoteLogSegmentMetadata> segments, BooleanSupplier untruncated)
            throws RemoteStorageException, InterruptedException {
        for (RemoteLogSegmentMetadata segment : segments) {
            if (!stillLeads(leader) || !untruncated.getAsBoolean()) {
                return;
            }
            note(segment, RemoteLogSegmentState.DELETE_SEGMENT_STARTED);
            LOG.info(
                    "The remote segment {} to {} of {} was truncated, and will be deleted",
                    segment.startOffset(),
                    segment.endOffset(),
                    tier.id());
        }
    }

    /** One that was replaced while it slept would take its successor's uploads for another history. */
    private boolean stillLeads(Leader leader) throws InterruptedException {
        long committed = broker.network()
                .await(Address.CONTROLLER, new Store.ReadLinks(), Attachments.TIMEOUT)
                .offset();
        broker.awaitApplied(view -> view.image().offset() >= committed, Attachments.TIMEOUT.toNanos());
        if (broker.metadataOffset() < committed) {
            return false;
        }
        PartitionRegistration now = Logs.registration(broker, leader.name());
        return now != null && now.leaderEpoch == leader.localEpoch();
    }

    /** Kafka would get to these only once all before them had expired. What fails is left for the next look. */
    void finishDeletions() throws RemoteStorageException {
        long start = RemoteStarts.find(tier);
        for (RemoteLogSegmentMetadata segment : tier.segments()) {
            if (segment.state() == RemoteLogSegmentState.DELETE_SEGMENT_STARTED
                    && segment.endOffset() >= start
                    && Time.SYSTEM.milliseconds() - segment.eventTimestampMs() > DELETION_DELAY_MS) {
                try {
                    tier.manager().storageManager().deleteLogSegmentData(segment);
                } catch (RemoteStorageException e) {
                    LOG.debug("Could not delete {}", segment.remoteLogSegmentId(), e);
                    return;
                }
                note(segment, RemoteLogSegmentState.DELETE_SEGMENT_FINISHED);
            }
        }
    }

    private void note(RemoteLogSegmentMetadata segment, RemoteLogSegmentState next) throws RemoteStorageException {
        Futures.await(tier.manager()
                .remoteLogMetadataManager()
                .updateRemoteLogSegmentMetadata(new RemoteLogSegmentMetadataUpdate(
                        segment.remoteLogSegmentId(),
                        Time.SYSTEM.milliseconds(),
                        segment.customMetadata(),
                        next,
                        broker.brokerId())));
    }
}
