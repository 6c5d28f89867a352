package io.twinlog.agent.tiered;

import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.RemoteRetention;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Link;
import io.twinlog.core.mirror.RemoteCover;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import org.apache.kafka.server.log.remote.storage.RemoteLogManager;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadataUpdate;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentState;
import org.apache.kafka.server.log.remote.storage.RemoteStorageException;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Takes the place of Kafka's pass over a linked log's remote segments. Only a writer follows its retention. A segment is
 * deleted once it lies below the start of every replica that may be elected, and of the standby's copy.
 */
final class Expiry {
    private final Uploads uploads;
    private final Allowances allowances;
    private final Resets resets;
    private final Holes holes;
    private final StoreWatch store;
    private final Predicate<UnifiedLog> mayExpire;

    /** As of each leader's last pass. A replica writes its start to disk only a moment after it has taken it. */
    private final Map<Leader, Long> takenStarts = new ConcurrentHashMap<>();

    Expiry(
            Uploads uploads,
            Allowances allowances,
            Resets resets,
            Holes holes,
            StoreWatch store,
            Predicate<UnifiedLog> mayExpire) {
        this.uploads = uploads;
        this.allowances = allowances;
        this.resets = resets;
        this.holes = holes;
        this.store = store;
        this.mayExpire = mayExpire;
    }

    /** Blocks. */
    void pass(Link link, Leader leader) throws InterruptedException {
        if (resets.isUnderWay(link, leader)) {
            resets.purge(link, leader);
            return;
        }
        UnifiedLog log = leader.log();
        holes.look(link, leader);
        if (mayExpire.test(log)) {
            long expired = RemoteRetention.of(log).expiredBelow();
            log.updateLogStartOffsetFromRemoteTier(Math.min(expired, log.highWatermark()));
        }
        long taken = Math.min(leader.lowestStart(), standbysStart(link, leader));
        long below = Math.min(taken, takenStarts.getOrDefault(leader, 0L));
        takenStarts.keySet().removeIf(known -> !known.leads());
        takenStarts.put(leader, taken);
        RemoteTier tier = RemoteTier.of(log);
        List<RemoteLogSegmentMetadata> misleading = tier.cover().misleading().stream()
                .map(RemoteCover.Part::segment)
                .toList();
        List<RemoteLogSegmentMetadata> segments = tier.segments();
        publish(leader, segments);
        for (RemoteLogSegmentMetadata segment : segments) {
            boolean due = segment.endOffset() < Math.min(below, log.logStartOffset())
                    || misleading.contains(segment)
                    || segment.state() == RemoteLogSegmentState.DELETE_SEGMENT_STARTED;
            // Its upload would go on, and leave objects that nothing names.
            boolean uploading =
                    segment.state() == RemoteLogSegmentState.COPY_SEGMENT_STARTED && uploads.claimedBelow(log) > 0;
            if (due && !uploading && leader.leads()) {
                delete(leader, segment, store);
            }
        }
    }

    private long standbysStart(Link link, Leader leader) {
        return link.phase().writerSide()
                ? allowances.of(leader).map(Allowances.Allowance::start).orElse(0L)
                : Long.MAX_VALUE;
    }

    /** Kafka's own pass keeps these two metrics. */
    private static void publish(Leader leader, List<RemoteLogSegmentMetadata> segments) {
        var metrics = leader.broker().server().replicaManager().brokerTopicStats();
        String topic = leader.name().topic();
        metrics.recordRemoteLogMetadataCount(topic, leader.id().index(), segments.size());
        metrics.recordRemoteLogSizeBytes(
                topic,
                leader.id().index(),
                segments.stream()
                        .mapToLong(RemoteLogSegmentMetadata::segmentSizeInBytes)
                        .sum());
    }

    /** Blocks. */
    static void delete(Leader leader, RemoteLogSegmentMetadata segment, StoreWatch store) throws InterruptedException {
        RemoteLogManager manager = RemoteTier.of(leader.log()).manager();
        StoreWatch.Call call = store.begin(leader.name(), StoreWatch.Kind.DELETE);
        Exception failure = null;
        try {
            mark(manager, leader, segment, RemoteLogSegmentState.DELETE_SEGMENT_STARTED);
            manager.storageManager().deleteLogSegmentData(segment);
            mark(manager, leader, segment, RemoteLogSegmentState.DELETE_SEGMENT_FINISHED);
        } catch (RemoteStorageException | ExecutionException e) {
            failure = e;
            throw new NoAnswer("a remote segment of " + leader.name() + " stays (" + Futures.message(e) + ")");
        } finally {
            store.end(call, failure);
        }
    }

    private static void mark(
            RemoteLogManager manager, Leader leader, RemoteLogSegmentMetadata segment, RemoteLogSegmentState state)
            throws RemoteStorageException, ExecutionException, InterruptedException {
        manager.remoteLogMetadataManager()
                .updateRemoteLogSegmentMetadata(new RemoteLogSegmentMetadataUpdate(
                        segment.remoteLogSegmentId(),
                        System.currentTimeMillis(),
                        segment.customMetadata(),
                        state,
                        leader.broker().brokerId()))
                .get();
    }
}
