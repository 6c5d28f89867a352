package io.twinlog.agent.receipts;

import java.io.IOException;
import kafka.cluster.Partition;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ProduceResponse.PartitionResponse;
import org.apache.kafka.server.LogAppendResult;
import org.apache.kafka.server.purgatory.DelayedProduce.ProducePartitionStatus;
import org.apache.kafka.server.replica.Replica;
import org.apache.kafka.storage.internals.log.AppendOrigin;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import scala.Function1;
import scala.Tuple2;
import scala.collection.Map;
import scala.runtime.BoxedUnit;

/** The advice that joins Kafka's replication to {@link ReceiptHooks}. */
@SuppressWarnings("UnusedVariable")
final class ReceiptAdvice {
    private ReceiptAdvice() {}

    static final class Watermark {
        @Advice.OnMethodEnter
        static void enter(
                @Advice.This UnifiedLog log, @Advice.Argument(value = 0, readOnly = false) LogOffsetMetadata wanted)
                throws IOException {
            wanted = ReceiptHooks.watermark(log, wanted);
        }
    }

    static final class InSync {
        @Advice.OnMethodExit
        static void exit(
                @Advice.This Partition partition,
                @Advice.Argument(0) Replica follower,
                @Advice.Return(readOnly = false) boolean inSync) {
            inSync = inSync && IsrGate.hasLocalMark(partition, follower);
        }
    }

    static final class Eligible {
        @Advice.OnMethodExit
        static void exit(
                @Advice.This Partition partition,
                @Advice.Argument(0) int follower,
                @Advice.Return(readOnly = false) boolean eligible) {
            eligible = eligible && !IsrGate.bypasses(partition, follower);
        }
    }

    static final class Throttle {
        @Advice.OnMethodExit
        static void exit(@Advice.Argument(2) TopicPartition name, @Advice.Return(readOnly = false) boolean throttled) {
            throttled = throttled && !AwaitedFollowers.include(name);
        }
    }

    static final class Replicated {
        @Advice.OnMethodExit
        static void exit(
                @Advice.This Partition partition, @Advice.Return(readOnly = false) Tuple2<Object, Errors> outcome) {
            outcome = ReceiptHooks.replicated(partition, outcome);
        }
    }

    static final class Look {
        @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
        static boolean enter(
                @Advice.FieldValue("produceStatus") java.util.Map<TopicIdPartition, ProducePartitionStatus> write) {
            return ReceiptHooks.sleepsOn(write);
        }
    }

    static final class Appended {
        @Advice.OnMethodEnter
        static ReceiptHooks.@Nullable MarkerAppend enter(
                @Advice.Argument(2) AppendOrigin origin,
                @Advice.Argument(value = 3, readOnly = false) Map<TopicIdPartition, MemoryRecords> records) {
            ReceiptHooks.MarkerAppend markers = ReceiptHooks.appending(origin, records);
            if (markers != null) {
                records = markers.lacking();
            }
            return markers;
        }

        @Advice.OnMethodExit
        static void exit(
                @Advice.Enter ReceiptHooks.@Nullable MarkerAppend markers,
                @Advice.Argument(0) short acks,
                @Advice.Return(readOnly = false) Map<TopicIdPartition, LogAppendResult> results) {
            if (markers != null) {
                results = markers.results().apply(results);
            }
            ReceiptHooks.appended(acks, results);
        }
    }

    static final class Write {
        @Advice.OnMethodEnter
        static void enter(
                @Advice.Argument(value = 0, readOnly = false) long timeoutMs,
                @Advice.Argument(value = 1, readOnly = false) short acks,
                @Advice.Argument(3) AppendOrigin origin,
                @Advice.Argument(4) Map<TopicIdPartition, MemoryRecords> records,
                @Advice.Argument(value = 5, readOnly = false)
                        Function1<java.util.Map<TopicIdPartition, PartitionResponse>, BoxedUnit> answer) {
            answer = ReceiptHooks.answering(origin, records, answer);
            acks = ReceiptHooks.acks(acks, records);
            timeoutMs = ReceiptHooks.timeoutMs(timeoutMs, origin, records);
        }
    }
}
