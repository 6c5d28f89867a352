package io.twinlog.agent.tiered;

import io.twinlog.agent.log.Batches;
import io.twinlog.agent.log.Internals;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.agent.log.Scratch;
import io.twinlog.agent.log.TierInternals;
import io.twinlog.agent.log.UnknownProducers;
import io.twinlog.core.Futures;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.server.log.remote.storage.LogSegmentData;
import org.apache.kafka.server.log.remote.storage.RemoteLogMetadataManager;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentId;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata.CustomMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadataUpdate;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentState;
import org.apache.kafka.server.log.remote.storage.RemoteStorageException;
import org.apache.kafka.storage.internals.log.AppendOrigin;
import org.apache.kafka.storage.internals.log.CompletedTxn;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.ProducerAppendInfo;
import org.apache.kafka.storage.internals.log.ProducerStateManager;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** What a truncation has left of a remote segment, made into a segment of its own, with its indexes and producer snapshot. */
final class Remnant {
    private final RemoteTier tier;
    private final UnifiedLog log;
    private final File dir;
    private final long end;
    private final ProducerStateManager producers;
    private @Nullable LogSegment segment;

    private Remnant(RemoteTier tier, Scratch scratch, long end) throws IOException {
        this.tier = tier;
        this.end = end;
        log = tier.log();
        dir = scratch.dir().toFile();
        ProducerStateManager own = log.producerStateManager();
        producers = new ProducerStateManager(
                log.topicPartition(),
                dir,
                own.maxTransactionTimeoutMs(),
                own.producerStateManagerConfig(),
                Time.SYSTEM);
    }

    interface Use {
        void accept(Remnant remnant) throws IOException, RemoteStorageException;
    }

    /** Blocks. It runs from the last whole remote segment up to an offset, and lasts for one use. */
    static void upTo(RemoteTier tier, long end, Use use) throws IOException, RemoteStorageException {
        try (Scratch scratch = Scratch.in(tier.log())) {
            Remnant remnant = new Remnant(tier, scratch, end);
            try {
                remnant.build();
                use.accept(remnant);
            } finally {
                Utils.closeQuietly(remnant.segment, "remnant");
            }
        }
    }

    private void build() throws IOException {
        long from = tier.fetchSnapshot(end, dir.toPath())
                .map(snapshot -> snapshot.offset)
                .orElse(0L);
        producers.truncateFullyAndReloadSnapshots();
        producers.truncateAndReload(0, from, Time.SYSTEM.milliseconds());
        Batches.scan(log, from, end, batch -> {
            try {
                append(batch);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        producers.updateMapEndOffset(end);
        producers.takeSnapshot();
        if (segment != null) {
            segment.onBecomeInactiveSegment();
        }
    }

    private void append(RecordBatch batch) throws IOException {
        batch.ensureValid();
        if (segment == null) {
            segment = LogSegment.open(dir, batch.baseOffset(), log.config(), Time.SYSTEM, 0, false);
        }
        segment.append(batch.lastOffset(), Logs.inMemory(batch));
        if (batch.hasProducerId()) {
            ProducerAppendInfo change = producers.prepareUpdate(batch.producerId(), AppendOrigin.REPLICATION);
            CompletedTxn ended = change.append(batch, Optional.empty()).orElse(null);
            producers.update(change);
            if (ended != null) {
                segment.updateTxnIndex(ended, producers.lastStableOffset(ended));
                producers.completeTxn(ended);
            }
        }
    }

    private Path snapshot() {
        return LogFileUtils.producerSnapshotFile(dir, end).toPath();
    }

    /** Gives the log, whose local part begins where this ends, its producers' state. */
    void restoreProducers(BooleanSupplier untruncated) throws IOException {
        try (FileChannel file = FileChannel.open(snapshot(), StandardOpenOption.WRITE)) {
            file.force(true);
        }
        synchronized (Internals.lock(log)) {
            if (untruncated.getAsBoolean() && UnknownProducers.include(log)) {
                log.producerStateManager().truncateFullyAndStartAt(0);
                Utils.atomicMoveWithFallback(
                        snapshot(),
                        LogFileUtils.producerSnapshotFile(log.dir(), end).toPath());
                log.producerStateManager().truncateFullyAndReloadSnapshots();
                log.loadProducerState(log.logEndOffset());
                UnknownProducers.remove(log);
            }
        }
    }

    /** Call it within an {@link Uploads} pass, which keeps it from counting if the log was truncated meanwhile. */
    void upload(int brokerId) throws IOException, RemoteStorageException {
        if (segment == null) {
            return;
        }
        Map<Integer, Long> epochs = new HashMap<>();
        log.leaderEpochCache()
                .epochEntriesInRange(segment.baseOffset(), end)
                .forEach(era -> epochs.put(era.epoch(), era.startOffset()));
        boolean abortsNothing = segment.txnIndex().isEmpty();
        RemoteLogSegmentMetadata started = new RemoteLogSegmentMetadata(
                RemoteLogSegmentId.generateNew(tier.id()),
                segment.baseOffset(),
                end - 1,
                segment.largestTimestamp(),
                brokerId,
                Time.SYSTEM.milliseconds(),
                segment.size(),
                epochs,
                abortsNothing);
        RemoteLogMetadataManager metadata = tier.manager().remoteLogMetadataManager();
        Futures.await(metadata.addRemoteLogSegmentMetadata(started));
        Optional<CustomMetadata> custom = tier.manager()
                .storageManager()
                .copyLogSegmentData(
                        started,
                        new LogSegmentData(
                                segment.log().file().toPath(),
                                segment.offsetIndex().file().toPath(),
                                segment.timeIndex().file().toPath(),
                                abortsNothing
                                        ? Optional.empty()
                                        : Optional.of(segment.txnIndex().file().toPath()),
                                snapshot(),
                                TierInternals.epochsBelow(log, end)));
        Futures.await(metadata.updateRemoteLogSegmentMetadata(new RemoteLogSegmentMetadataUpdate(
                started.remoteLogSegmentId(),
                Time.SYSTEM.milliseconds(),
                custom,
                RemoteLogSegmentState.COPY_SEGMENT_FINISHED,
                brokerId)));
    }
}
