package io.twinlog.agent.tiered;

import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Link;
import io.twinlog.core.mirror.Lineage;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.ReplicaNotAvailableException;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.apache.kafka.storage.internals.log.FetchDataInfo;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.RemoteStorageFetchInfo;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** What the advice in tiered storage calls. A log that was never linked behaves as in stock Kafka. */
public final class TierHooks {
    static volatile @Nullable Tiers tiers;

    private static final ThreadLocal<Uploads.@Nullable Pass> PASS = new ThreadLocal<>();

    private TierHooks() {}

    private static Tiers tiers() {
        return Objects.requireNonNull(tiers);
    }

    private static boolean tends(UnifiedLog log) {
        Tiers running = tiers;
        return running != null && running.tends(log);
    }

    private static Optional<UnifiedLog> tended(TopicIdPartition name) {
        return Optional.ofNullable(tiers)
                .flatMap(running -> Logs.partition(running.broker, name.topicPartition()))
                .map(Partition::localLogOrException)
                .filter(TierHooks::tends);
    }

    /** Returns the last offset that is uploaded, or null to leave the pass to Kafka. */
    public static @Nullable OffsetAndEpoch beforeUploads(UnifiedLog log) {
        if (!tends(log)) {
            return null;
        }
        Link link = tiers().linkOf(log).orElse(null);
        Uploads.Pass pass = link == null
                ? tiers().uploads.begin(log)
                : tiers().leaderOf(log)
                        .map(leader -> tiers().uploads.begin(link, leader))
                        .orElseGet(() -> Uploads.Pass.none(log));
        PASS.set(pass);
        TieredReplicas.setLastUploaded(log, lastUploaded(pass));
        return new OffsetAndEpoch(pass.from - 1, RecordBatch.NO_PARTITION_LEADER_EPOCH);
    }

    /** Kafka frees nothing above it, and raises it with each upload. So no segment goes that the pass has yet to read. */
    private static long lastUploaded(Uploads.Pass pass) {
        return pass.from > pass.log.logStartOffset() ? pass.from - 1 : -1;
    }

    public static void afterUploads() {
        Uploads.Pass pass = PASS.get();
        if (pass != null) {
            PASS.remove();
            tiers().uploads.end(pass);
        }
    }

    /** Kafka uploads up to the last stable offset, so its pass is given the limit for that. */
    public static long stableOffset(UnifiedLog log, long stock) {
        Uploads.Pass pass = log.remoteLogEnabled() ? PASS.get() : null;
        return pass != null && pass.log == log ? pass.below : stock;
    }

    public static StoreWatch.@Nullable Call beforeUpload(UnifiedLog log) {
        return tends(log) ? tiers().store.begin(log.topicPartition(), StoreWatch.Kind.UPLOAD) : null;
    }

    public static StoreWatch.@Nullable Call beforeRead(RemoteStorageFetchInfo fetch) {
        return tended(fetch.topicIdPartition())
                .map(log -> tiers().store.begin(log.topicPartition(), StoreWatch.Kind.READ))
                .orElse(null);
    }

    /**
     * A deletion or a reset may take a segment away during its upload, which is no fault of the store's.
     *
     * @return what to throw. Kafka logs no error for what it can retry
     */
    public static @Nullable Throwable afterUpload(
            UnifiedLog log, LogSegment segment, long end, StoreWatch.@Nullable Call call, @Nullable Throwable failure) {
        boolean gone = call != null
                && failure instanceof Exception
                && !(failure instanceof InterruptedException)
                && (end <= log.logStartOffset() || !log.logSegments().contains(segment));
        afterCall(call, gone ? null : failure);
        return gone ? new ReplicaNotAvailableException("The log has let go of " + segment, failure) : failure;
    }

    public static void afterCall(StoreWatch.@Nullable Call call, @Nullable Throwable failure) {
        if (call != null) {
            tiers().store.end(call, failure instanceof OffsetOutOfRangeException ? null : failure);
        }
    }

    /** Kafka sends a remote segment's records unchecked. But one may reach beyond the recovery point, or into another history. */
    public static FetchDataInfo afterRead(RemoteStorageFetchInfo fetch, FetchDataInfo read) throws IOException {
        UnifiedLog log = tended(fetch.topicIdPartition()).orElse(null);
        if (log == null) {
            return read;
        }
        long end =
                switch (fetch.fetchIsolation()) {
                    case TXN_COMMITTED -> log.lastStableOffset();
                    case HIGH_WATERMARK -> log.fetchOffsetSnapshot().highWatermark().messageOffset;
                    case LOG_END -> log.logEndOffset();
                };
        Lineage own = Logs.lineage(log);
        int bytes = 0;
        for (RecordBatch batch : read.records.batches()) {
            if (batch.baseOffset() >= end || !isOwn(own, batch)) {
                break;
            }
            bytes += batch.sizeInBytes();
        }
        return new FetchDataInfo(
                read.fetchOffsetMetadata,
                read.records.slice(0, bytes),
                read.firstEntryIncomplete,
                read.abortedTransactions);
    }

    private static boolean isOwn(Lineage log, RecordBatch batch) {
        return log.position(batch.nextOffset()).leaderEpoch() == batch.partitionLeaderEpoch();
    }

    /** Returns whether the pass has been made here. */
    public static boolean expire(TopicIdPartition name) throws InterruptedException {
        UnifiedLog log = tended(name).orElse(null);
        Link link = log == null ? null : tiers().linkOf(log).orElse(null);
        if (log == null || link == null) {
            return false;
        }
        Leader leader = tiers().leaderOf(log).orElse(null);
        try {
            if (leader != null) {
                tiers().expiry.pass(link, leader);
            }
        } catch (NoAnswer e) {
            LoggerFactory.getLogger(TierHooks.class).info("{} will try again: {}", name, e.getMessage());
        }
        return true;
    }

    /** Returns where the log ends, or -1 for one that is left to Kafka. */
    public static long beforeJoining(UnifiedLog log) throws IOException {
        if (!tends(log)) {
            return -1;
        }
        Joins.begin(log);
        return log.logEndOffset();
    }

    public static void loaded(UnifiedLog log) throws IOException {
        if (RemoteTier.isTiered(log)) {
            Joins.loaded(log);
        }
    }

    public static void beforeTakingProducers(UnifiedLog log) throws IOException {
        if (tends(log)) {
            Joins.forgetEmptySnapshot(log);
        }
    }

    public static void afterJoining(UnifiedLog log, long endBefore, boolean failed) throws IOException {
        if (endBefore >= 0) {
            Joins.end(log, failed && log.logEndOffset() != endBefore);
        }
    }
}
