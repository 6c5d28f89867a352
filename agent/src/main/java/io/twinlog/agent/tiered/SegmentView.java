package io.twinlog.agent.tiered;

import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.core.Futures;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.mirror.RemoteCover;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.errors.ReplicaNotAvailableException;
import org.apache.kafka.server.log.remote.metadata.storage.BrokerReadyCallback;
import org.apache.kafka.server.log.remote.storage.RemoteLogMetadataManager;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentId;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadataUpdate;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentState;
import org.apache.kafka.server.log.remote.storage.RemotePartitionDeleteMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteStorageException;

/**
 * Stands between Kafka and its plug-in for remote metadata. Of a linked log it gives out only whole segments, see
 * {@link RemoteCover}, and it adds those of a kept topic's {@link Families family}. All else passes unchanged.
 */
final class SegmentView implements RemoteLogMetadataManager, BrokerReadyCallback {
    private final RemoteLogMetadataManager stock;
    private final Families families;
    private final Function<TopicIdPartition, Optional<Tiers.Tended>> tended;

    SegmentView(
            RemoteLogMetadataManager stock,
            Families families,
            Function<TopicIdPartition, Optional<Tiers.Tended>> tended) {
        this.stock = stock;
        this.families = families;
        this.tended = tended;
    }

    @Override
    public CompletableFuture<Void> addRemoteLogSegmentMetadata(RemoteLogSegmentMetadata segment)
            throws RemoteStorageException {
        if (Uploads.isSpoilt()) {
            throw truncated(segment.topicIdPartition());
        }
        return stock.addRemoteLogSegmentMetadata(segment);
    }

    @Override
    public CompletableFuture<Void> updateRemoteLogSegmentMetadata(RemoteLogSegmentMetadataUpdate update)
            throws RemoteStorageException {
        RemoteLogSegmentId id = update.remoteLogSegmentId();
        if (update.state() == RemoteLogSegmentState.COPY_SEGMENT_FINISHED && Uploads.isSpoilt()) {
            Futures.await(stock.updateRemoteLogSegmentMetadata(new RemoteLogSegmentMetadataUpdate(
                    id,
                    update.eventTimestampMs(),
                    update.customMetadata(),
                    RemoteLogSegmentState.DELETE_SEGMENT_STARTED,
                    update.brokerId())));
            throw truncated(update.topicIdPartition());
        }
        if (update.state() == RemoteLogSegmentState.DELETE_SEGMENT_FINISHED) {
            Tiers.Tended own = tended.apply(update.topicIdPartition()).orElse(null);
            if (own != null && RemoteStarts.isLastExpired(own.tier(), id)) {
                own.state().lastExpired = id;
                return CompletableFuture.allOf();
            }
        }
        return stock.updateRemoteLogSegmentMetadata(update);
    }

    private static RuntimeException truncated(TopicIdPartition partition) {
        return new ReplicaNotAvailableException(partition + " was truncated during an upload");
    }

    @Override
    public Optional<RemoteLogSegmentMetadata> remoteLogSegmentMetadata(
            TopicIdPartition partition, int epoch, long offset) throws RemoteStorageException {
        RemoteTier tier = tended.apply(partition).map(Tiers.Tended::tier).orElse(null);
        Lineage log = tier == null ? null : Logs.lineage(tier.log());
        if (tier != null
                && log != null
                && offset < log.end()
                && log.position(offset + 1).leaderEpoch() == epoch) {
            return whole(tier, log, offset);
        }
        // A new follower asks about its leader's history. If it gets more than that, its first fetch diverges.
        Optional<RemoteLogSegmentMetadata> found = filed(partition, epoch, offset);
        return found.isPresent() || tier == null
                ? found
                : tier.segments().stream()
                        .filter(segment -> segment.state() == RemoteLogSegmentState.COPY_SEGMENT_FINISHED
                                && offset <= segment.endOffset()
                                && RemoteTier.lineage(segment)
                                                .position(offset + 1)
                                                .leaderEpoch()
                                        == epoch)
                        .findAny();
    }

    private Optional<RemoteLogSegmentMetadata> filed(TopicIdPartition partition, int epoch, long offset)
            throws RemoteStorageException {
        for (TopicIdPartition name : families.of(partition)) {
            Optional<RemoteLogSegmentMetadata> found = stock.remoteLogSegmentMetadata(name, epoch, offset);
            if (found.isPresent()) {
                return found;
            }
        }
        return Optional.empty();
    }

    /** Without one, Kafka would call the offset out of range, and its reader would skip records. */
    private Optional<RemoteLogSegmentMetadata> whole(RemoteTier tier, Lineage log, long offset)
            throws RemoteStorageException {
        Optional<RemoteLogSegmentMetadata> found = filed(
                        tier.id(), log.position(offset + 1).leaderEpoch(), offset)
                .filter(segment -> RemoteCover.Part.of(segment, RemoteTier.lineage(segment), log)
                        .isWhole())
                .or(() -> tier.cover()
                        .holding(offset)
                        .filter(RemoteCover.Part::isWhole)
                        .map(RemoteCover.Part::segment));
        if (found.isEmpty() && RemoteTier.isOnlyRemote(tier.log(), offset)) {
            throw new ReplicaNotAvailableException(
                    "No whole remote segment has offset " + offset + " of " + tier.id() + " yet");
        }
        return found;
    }

    @Override
    public Optional<RemoteLogSegmentMetadata> nextSegmentWithTxnIndex(
            TopicIdPartition partition, int epoch, long offset) throws RemoteStorageException {
        RemoteTier tier = tended.apply(partition).map(Tiers.Tended::tier).orElse(null);
        if (tier == null) {
            return stock.nextSegmentWithTxnIndex(partition, epoch, offset);
        }
        Lineage log = Logs.lineage(tier.log());
        // Kafka asks for each later epoch in turn, and then searches the local segments.
        for (long next = offset; next < log.endOf(epoch); ) {
            Optional<RemoteLogSegmentMetadata> found = whole(tier, log, next);
            if (found.isEmpty() || !found.get().isTxnIdxEmpty()) {
                return found;
            }
            next = found.get().endOffset() + 1;
        }
        return Optional.empty();
    }

    @Override
    public Iterator<RemoteLogSegmentMetadata> listRemoteLogSegments(TopicIdPartition partition)
            throws RemoteStorageException {
        List<RemoteLogSegmentMetadata> all = new ArrayList<>();
        for (TopicIdPartition name : families.of(partition)) {
            stock.listRemoteLogSegments(name).forEachRemaining(all::add);
        }
        return all.iterator();
    }

    @Override
    public Iterator<RemoteLogSegmentMetadata> listRemoteLogSegments(TopicIdPartition partition, int epoch)
            throws RemoteStorageException {
        Tiers.Tended own = tended.apply(partition).orElse(null);
        if (own == null) {
            return stock.listRemoteLogSegments(partition, epoch);
        }
        List<RemoteLogSegmentMetadata> all = new ArrayList<>();
        for (TopicIdPartition name : families.of(partition)) {
            stock.listRemoteLogSegments(name, epoch).forEachRemaining(all::add);
        }
        all.removeIf(segment -> segment.remoteLogSegmentId().equals(own.state().lastExpired));
        all.sort(Comparator.comparingLong(RemoteLogSegmentMetadata::startOffset));
        return all.iterator();
    }

    @Override
    public void onPartitionLeadershipChanges(Set<TopicIdPartition> led, Set<TopicIdPartition> followed) {
        stock.onPartitionLeadershipChanges(families.host(led), families.host(followed));
    }

    @Override
    public void onStopPartitions(Set<TopicIdPartition> partitions) {
        stock.onStopPartitions(families.leave(partitions));
    }

    @Override
    public boolean isReady(TopicIdPartition partition) {
        return families.of(partition).stream().allMatch(stock::isReady);
    }

    @Override
    public Optional<Long> highestOffsetForEpoch(TopicIdPartition partition, int epoch) throws RemoteStorageException {
        return stock.highestOffsetForEpoch(partition, epoch);
    }

    @Override
    public CompletableFuture<Void> putRemotePartitionDeleteMetadata(RemotePartitionDeleteMetadata deletion)
            throws RemoteStorageException {
        return stock.putRemotePartitionDeleteMetadata(deletion);
    }

    @Override
    public long remoteLogSize(TopicIdPartition partition, int epoch) throws RemoteStorageException {
        return stock.remoteLogSize(partition, epoch);
    }

    @Override
    public void onBrokerReady() {
        if (stock instanceof BrokerReadyCallback waiting) {
            waiting.onBrokerReady();
        }
    }

    @Override
    public void configure(Map<String, ?> settings) {
        stock.configure(settings);
    }

    @Override
    public void close() throws IOException {
        stock.close();
    }
}
