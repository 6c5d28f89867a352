package io.twinlog.agent.point;

import java.io.IOException;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import kafka.cluster.Partition;
import kafka.coordinator.transaction.TransactionMarkerChannelManager;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TxnTransitMetadata;
import org.apache.kafka.metadata.MetadataCache;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.server.util.RequestAndCompletionHandler;
import org.apache.kafka.storage.internals.log.CompletedTxn;
import org.apache.kafka.storage.internals.log.FetchDataInfo;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.LogOffsetSnapshot;
import org.apache.kafka.storage.internals.log.OffsetResultHolder;
import org.apache.kafka.storage.internals.log.ProducerStateManager;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import scala.Function1;
import scala.Option;
import scala.runtime.BoxedUnit;

/** The advice that joins Kafka to {@link PointHooks}. */
@SuppressWarnings("UnusedVariable")
final class PointAdvice {
    private PointAdvice() {}

    static final class SendMarkers {
        @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
        static boolean enter(
                @Advice.This TransactionMarkerChannelManager channel,
                @Advice.Argument(0) int coordinatorEpoch,
                @Advice.Argument(1) TransactionResult result,
                @Advice.Argument(2) TransactionMetadata transaction,
                @Advice.Argument(3) TxnTransitMetadata completion) {
            return PointHooks.sendMarkers(channel, coordinatorEpoch, result, transaction, completion);
        }
    }

    static final class MarkerDestination {
        @Advice.OnMethodExit
        static void exit(
                @Advice.This MetadataCache metadata,
                @Advice.Argument(0) String topic,
                @Advice.Argument(1) int partition,
                @Advice.Return(readOnly = false) Optional<Node> leader) {
            leader = PointHooks.markerDestination(metadata, topic, partition, leader);
        }
    }

    static final class JoinMarkers {
        @Advice.OnMethodExit
        static void exit(@Advice.Return(readOnly = false) Collection<RequestAndCompletionHandler> requests) {
            requests = PointHooks.joinMarkers(requests);
        }
    }

    static final class Transition {
        @Advice.OnMethodExit
        static void exit(@Advice.This TransactionMetadata transaction) {
            PointHooks.transitioned(transaction);
        }
    }

    static final class AddPartitions {
        @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
        static boolean enter(
                @Advice.Argument(0) String transactionalId,
                @Advice.Argument(3) Set<TopicPartition> partitions,
                @Advice.Argument(4) Function1<Errors, BoxedUnit> respond) {
            return PointHooks.addPartitions(transactionalId, partitions, respond);
        }
    }

    static final class Completed {
        @Advice.OnMethodEnter
        static void enter(@Advice.This ProducerStateManager producers, @Advice.Argument(0) CompletedTxn transaction) {
            PointHooks.markerAppended(producers, transaction);
        }
    }

    static final class Truncated {
        @Advice.OnMethodEnter
        static void enter(@Advice.This UnifiedLog log) {
            PointHooks.truncating(log);
        }

        @Advice.OnMethodExit(onThrowable = Throwable.class)
        static void exit(@Advice.This UnifiedLog log, @Advice.Thrown Throwable failure) {
            PointHooks.truncated(log, failure == null);
        }
    }

    static final class StableOffset {
        @Advice.OnMethodExit
        static void exit(@Advice.This UnifiedLog log, @Advice.Return(readOnly = false) long offset) {
            offset = PointHooks.stableOffset(log, offset);
        }
    }

    static final class StableBound {
        @Advice.OnMethodExit
        static void exit(@Advice.This UnifiedLog log, @Advice.Return(readOnly = false) LogOffsetMetadata bound)
                throws IOException {
            bound = PointHooks.stableBound(log, bound);
        }
    }

    static final class Read {
        @Advice.OnMethodEnter
        static long enter() {
            return PointHooks.reading();
        }

        @Advice.OnMethodExit
        static void exit(
                @Advice.This UnifiedLog log,
                @Advice.Argument(2) FetchIsolation isolation,
                @Advice.Enter long began,
                @Advice.Return(readOnly = false) FetchDataInfo read)
                throws IOException {
            read = PointHooks.read(log, isolation, began, read);
        }
    }

    static final class Snapshot {
        @Advice.OnMethodExit
        static void exit(@Advice.This UnifiedLog log, @Advice.Return(readOnly = false) LogOffsetSnapshot offsets)
                throws IOException {
            offsets = PointHooks.snapshot(log, offsets);
        }
    }

    static final class Seek {
        @Advice.OnMethodExit
        static void exit(
                @Advice.This Partition partition,
                @Advice.Argument(0) long timestamp,
                @Advice.Argument(1) Option<IsolationLevel> isolation,
                @Advice.Return OffsetResultHolder found) {
            PointHooks.seek(partition, timestamp, isolation, found);
        }
    }
}
