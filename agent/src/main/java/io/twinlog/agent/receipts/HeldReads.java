package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.feed.FetchStream;
import io.twinlog.agent.fence.UncutPartitions;
import io.twinlog.agent.point.Reads;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.receipts.Receipt;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import kafka.cluster.Partition;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.apache.kafka.common.record.internal.FileRecords.TimestampAndOffset;
import org.apache.kafka.common.requests.FetchRequest.PartitionData;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.server.storage.log.FetchParams;
import org.apache.kafka.storage.internals.log.FetchDataInfo;
import org.apache.kafka.storage.internals.log.FetchPartitionStatus;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.LogOffsetSnapshot;
import org.apache.kafka.storage.internals.log.LogReadInfo;
import org.apache.kafka.storage.internals.log.OffsetResultHolder;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the writer's consumers and share groups from seeing beyond a receipt. Each method narrows an answer that Kafka
 * has already worked out. Followers and the standby's mirror are not held.
 */
final class HeldReads {
    /** The fetch that this thread is looking at, to see whether it may stop waiting. */
    static final ThreadLocal<@Nullable Waiting> WAITING = new ThreadLocal<>();

    record Waiting(FetchParams fetch, Map<TopicIdPartition, FetchPartitionStatus> partitions) {}

    private final Broker broker;
    private final Ledgers ledgers;

    HeldReads(Broker broker, Ledgers ledgers) {
        this.broker = broker;
        this.ledgers = ledgers;
    }

    /** Followers have no receipts. */
    boolean needsLeader(Partition partition) {
        return ledgers.holder(partition.topic()) != null;
    }

    LogReadInfo read(Partition partition, FetchParams fetch, PartitionData asked, LogReadInfo read) throws IOException {
        Ledger ledger = fetch.isolation == FetchIsolation.LOG_END || isMirror(asked) ? null : ledger(partition);
        if (ledger == null) {
            return read;
        }
        Receipt receipt = ledger.waits.receipt();
        boolean committed = fetch.isolation == FetchIsolation.TXN_COMMITTED;
        long limit = committed ? receipt.stable() : receipt.kept();
        FetchDataInfo records = read.fetchedData();
        if (records.records.sizeInBytes() > 0
                && limit < partition.localLogOrException().highWatermark()) {
            records = limit <= asked.fetchOffset
                    ? Reads.nothing(records)
                    : Reads.below(records, ledger.bound(partition.localLogOrException(), limit));
        }
        long floor = Math.max(asked.fetchOffset, receipt.kept() < ledger.shown() ? ledger.shown() : 0);
        return new LogReadInfo(
                records,
                read.divergingEpoch(),
                Math.min(read.highWatermark(), Math.max(floor, receipt.kept())),
                read.logStartOffset(),
                read.logEndOffset(),
                Math.min(read.lastStableOffset(), Math.max(floor, receipt.stable())));
    }

    /** Keeps a held reader's fetch waiting. One that stands beyond the end that it is shown would be answered at once. */
    LogOffsetSnapshot snapshot(Partition partition, LogOffsetSnapshot offsets) throws IOException {
        Waiting waiting = WAITING.get();
        if ((waiting != null && waiting.fetch().isolation == FetchIsolation.LOG_END) || !needsLeader(partition)) {
            return offsets;
        }
        FetchPartitionStatus status = waiting == null ? null : status(waiting, partition);
        Ledger ledger = ledger(partition);
        if (ledger == null) {
            return offsets;
        }
        Receipt receipt = ledger.waits.receipt();
        LogOffsetMetadata floor = status == null ? null : status.startOffsetMetadata();
        return new LogOffsetSnapshot(
                offsets.logStartOffset(),
                offsets.logEndOffset(),
                lower(ledger, offsets.highWatermark(), receipt.kept(), floor),
                lower(ledger, offsets.lastStableOffset(), receipt.stable(), floor));
    }

    /** Older fetches name no topic ID. */
    private static @Nullable FetchPartitionStatus status(Waiting waiting, Partition partition) {
        FetchPartitionStatus status = waiting.partitions()
                .get(new TopicIdPartition(
                        partition.topicId().getOrElse(() -> Uuid.ZERO_UUID), partition.topicPartition()));
        return status != null
                ? status
                : waiting.partitions().get(new TopicIdPartition(Uuid.ZERO_UUID, partition.topicPartition()));
    }

    private static LogOffsetMetadata lower(
            Ledger ledger, LogOffsetMetadata end, long limit, @Nullable LogOffsetMetadata floor) throws IOException {
        if (limit >= end.messageOffset || (floor != null && floor.messageOffset >= end.messageOffset)) {
            return end;
        }
        UnifiedLog log = ledger.partition.localLogOrException();
        return floor != null && floor.messageOffset >= limit
                ? floor
                : ledger.bound(log, Math.max(limit, log.logStartOffset()));
    }

    /** Like Kafka's own new leaders, one that has no receipt yet names no end, rather than a lower one. */
    void seek(Partition partition, long timestamp, IsolationLevel isolation, OffsetResultHolder found) {
        Ledger ledger = ledger(partition);
        if (ledger == null) {
            noteShown(partition);
            return;
        }
        Receipt receipt = ledger.waits.receipt();
        long start = partition.logStartOffset();
        long limit = Math.max(start, isolation == IsolationLevel.READ_COMMITTED ? receipt.stable() : receipt.kept());
        OffsetNotAvailableException unknown = Math.max(start, receipt.kept()) < ledger.shown()
                ? new OffsetNotAvailableException("The standby has yet to confirm the end of " + partition)
                : null;
        if (timestamp == ListOffsetsRequest.LATEST_TIMESTAMP && unknown != null) {
            throw unknown;
        }
        if (timestamp == ListOffsetsRequest.LATEST_TIMESTAMP) {
            found.timestampAndOffsetOpt(found.timestampAndOffsetOpt()
                    .map(end -> new TimestampAndOffset(end.timestamp, Math.min(end.offset, limit), end.leaderEpoch)));
        } else if (found.lastFetchableOffset().isPresent()) {
            found.lastFetchableOffset(found.lastFetchableOffset().map(offset -> Math.min(offset, limit)));
            if (unknown != null) {
                found.maybeOffsetsError(Optional.of(unknown));
            }
        }
    }

    /** So that the end does not go back when a degraded period ends. */
    private void noteShown(Partition partition) {
        Link link = broker.view().linkOfTopic(partition.topic());
        Ledger ledger = link != null && link.spec().zeroLoss().selectsTopic(partition.topic())
                ? ledgers.of(link, partition)
                : null;
        if (ledger != null) {
            ledger.shown(partition.localLogOrException().highWatermark());
        }
    }

    private static boolean isMirror(PartitionData asked) {
        return asked.logStartOffset == FetchStream.STREAMED;
    }

    /** Null if the partition's readers are not held. */
    private @Nullable Ledger ledger(Partition partition) {
        Link link = broker.view().linkOfTopic(partition.topic());
        if (link == null) {
            return null;
        }
        if (!link.state().inOffice()) {
            if (ledgers.selects(link.spec().zeroLoss(), partition.topic()) && mayHaveSuffix(link, partition)) {
                throw new NotLeaderOrFollowerException(partition + " may hold records that a failover has cut off");
            }
            return null;
        }
        if (!ledgers.selects(ledgers.held(link), partition.topic())) {
            return null;
        }
        Ledger ledger = ledgers.of(link, partition);
        if (ledger == null) {
            throw new NotLeaderOrFollowerException("Only its leader serves the zero-loss partition " + partition);
        }
        return ledger;
    }

    private static boolean mayHaveSuffix(Link link, Partition partition) {
        return link.phase() == Phase.DEPOSED || UncutPartitions.awaitsRejoin(link, partition.localLogOrException());
    }
}
