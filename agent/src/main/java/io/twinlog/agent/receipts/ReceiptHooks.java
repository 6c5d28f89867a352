package io.twinlog.agent.receipts;

import java.io.IOException;
import java.util.Map;
import kafka.cluster.Partition;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchRequest.PartitionData;
import org.apache.kafka.common.requests.ProduceResponse.PartitionResponse;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.server.storage.log.FetchParams;
import org.apache.kafka.storage.internals.log.AppendOrigin;
import org.apache.kafka.storage.internals.log.FetchPartitionStatus;
import org.apache.kafka.storage.internals.log.LogOffsetSnapshot;
import org.apache.kafka.storage.internals.log.LogReadInfo;
import org.apache.kafka.storage.internals.log.OffsetResultHolder;
import org.jspecify.annotations.Nullable;
import scala.Function1;
import scala.Option;
import scala.runtime.BoxedUnit;

/** What the advice of zero-loss topics calls. */
public final class ReceiptHooks {
    private static final short ACKS_ALL = -1;

    private record Parts(HeldWrites writes, HeldCommits commits, HeldReads reads) {}

    private static volatile @Nullable Parts parts;

    private ReceiptHooks() {}

    static void install(HeldWrites writes, HeldCommits commits, HeldReads reads) {
        parts = new Parts(writes, commits, reads);
    }

    public static Function1<Map<TopicIdPartition, PartitionResponse>, BoxedUnit> appending(
            short acks,
            AppendOrigin origin,
            long timeoutMs,
            scala.collection.Map<TopicIdPartition, MemoryRecords> records,
            Function1<Map<TopicIdPartition, PartitionResponse>, BoxedUnit> respond) {
        Parts now = parts;
        return now != null && mayWait(acks, origin) ? now.writes().appending(timeoutMs, records, respond) : respond;
    }

    public static void appended(
            short acks, AppendOrigin origin, scala.collection.Map<TopicIdPartition, MemoryRecords> records) {
        Parts now = parts;
        if (now != null && mayWait(acks, origin)) {
            now.writes().appended(records);
        } else if (now != null && origin == AppendOrigin.COORDINATOR && !records.isEmpty()) {
            now.commits().coordinatorAppended(records.head()._1().topic());
        }
    }

    private static boolean mayWait(short acks, AppendOrigin origin) {
        return acks == ACKS_ALL && origin == AppendOrigin.CLIENT;
    }

    public static void transitioned(TransactionMetadata transaction) {
        Parts now = parts;
        if (now != null) {
            now.commits().transitioned(transaction);
        }
    }

    public static LogReadInfo read(Partition partition, FetchParams fetch, PartitionData asked, LogReadInfo read)
            throws IOException {
        Parts now = parts;
        return now == null ? read : now.reads().read(partition, fetch, asked, read);
    }

    /** Returns the fetch that was being looked at, since one that completes may wake another. */
    public static @Nullable Object beginLook(
            FetchParams fetch, Map<TopicIdPartition, FetchPartitionStatus> partitions) {
        HeldReads.Waiting outer = HeldReads.WAITING.get();
        HeldReads.WAITING.set(new HeldReads.Waiting(fetch, partitions));
        return outer;
    }

    public static void endLook(@Nullable Object outer) {
        HeldReads.WAITING.set((HeldReads.Waiting) outer);
    }

    public static LogOffsetSnapshot snapshot(Partition partition, LogOffsetSnapshot offsets) throws IOException {
        Parts now = parts;
        return now == null ? offsets : now.reads().snapshot(partition, offsets);
    }

    public static void seek(
            Partition partition, long timestamp, Option<IsolationLevel> isolation, OffsetResultHolder found) {
        Parts now = parts;
        if (now != null && isolation.isDefined()) {
            now.reads().seek(partition, timestamp, isolation.get(), found);
        }
    }

    public static Option<Object> readReplica(Partition partition, Option<Object> chosen) {
        Parts now = parts;
        return now != null && chosen.isDefined() && now.reads().needsLeader(partition) ? Option.empty() : chosen;
    }
}
