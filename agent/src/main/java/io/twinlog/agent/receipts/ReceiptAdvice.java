package io.twinlog.agent.receipts;

import java.io.IOException;
import java.util.Map;
import kafka.cluster.Partition;
import net.bytebuddy.asm.Advice;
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

/** The advice that joins Kafka to {@link ReceiptHooks}. */
@SuppressWarnings("UnusedVariable")
final class ReceiptAdvice {
    private ReceiptAdvice() {}

    static final class Write {
        @Advice.OnMethodEnter
        static void enter(
                @Advice.Argument(0) long timeoutMs,
                @Advice.Argument(1) short acks,
                @Advice.Argument(3) AppendOrigin origin,
                @Advice.Argument(4) scala.collection.Map<TopicIdPartition, MemoryRecords> records,
                @Advice.Argument(value = 5, readOnly = false)
                        Function1<Map<TopicIdPartition, PartitionResponse>, BoxedUnit> respond) {
            respond = ReceiptHooks.appending(acks, origin, timeoutMs, records, respond);
        }

        @Advice.OnMethodExit
        static void exit(
                @Advice.Argument(1) short acks,
                @Advice.Argument(3) AppendOrigin origin,
                @Advice.Argument(4) scala.collection.Map<TopicIdPartition, MemoryRecords> records) {
            ReceiptHooks.appended(acks, origin, records);
        }
    }

    static final class Transition {
        @Advice.OnMethodExit
        static void exit(@Advice.This TransactionMetadata transaction) {
            ReceiptHooks.transitioned(transaction);
        }
    }

    static final class Read {
        @Advice.OnMethodExit
        static void exit(
                @Advice.This Partition partition,
                @Advice.Argument(0) FetchParams fetch,
                @Advice.Argument(1) PartitionData asked,
                @Advice.Return(readOnly = false) LogReadInfo read)
                throws IOException {
            read = ReceiptHooks.read(partition, fetch, asked, read);
        }
    }

    static final class Look {
        @Advice.OnMethodEnter
        static @Nullable Object enter(
                @Advice.FieldValue("params") FetchParams fetch,
                @Advice.FieldValue("fetchPartitionStatus") Map<TopicIdPartition, FetchPartitionStatus> partitions) {
            return ReceiptHooks.beginLook(fetch, partitions);
        }

        @Advice.OnMethodExit(onThrowable = Throwable.class)
        static void exit(@Advice.Enter @Nullable Object outer) {
            ReceiptHooks.endLook(outer);
        }
    }

    static final class Snapshot {
        @Advice.OnMethodExit
        static void exit(@Advice.This Partition partition, @Advice.Return(readOnly = false) LogOffsetSnapshot offsets)
                throws IOException {
            offsets = ReceiptHooks.snapshot(partition, offsets);
        }
    }

    static final class Seek {
        @Advice.OnMethodExit
        static void exit(
                @Advice.This Partition partition,
                @Advice.Argument(0) long timestamp,
                @Advice.Argument(1) Option<IsolationLevel> isolation,
                @Advice.Return OffsetResultHolder found) {
            ReceiptHooks.seek(partition, timestamp, isolation, found);
        }
    }

    static final class ReadReplica {
        @Advice.OnMethodExit
        static void exit(
                @Advice.Argument(0) Partition partition, @Advice.Return(readOnly = false) Option<Object> chosen) {
            chosen = ReceiptHooks.readReplica(partition, chosen);
        }
    }
}
