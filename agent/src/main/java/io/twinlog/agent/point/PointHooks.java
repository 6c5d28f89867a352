package io.twinlog.agent.point;

import java.io.IOException;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import kafka.cluster.Partition;
import kafka.coordinator.transaction.TransactionMarkerChannelManager;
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
import org.jspecify.annotations.Nullable;
import scala.Function1;
import scala.Option;
import scala.runtime.BoxedUnit;

/** What the recovery point's advice calls. Controllers use some of the same classes, and there it does nothing. */
public final class PointHooks {
    private record Parts(
            Markers markers, Admission admission, ReaderHold readers, MarkerRequests requests, CutAborts aborts) {}

    private static volatile @Nullable Parts parts;

    private PointHooks() {}

    static void install(Markers markers, Admission admission, ReaderHold readers) {
        parts = new Parts(markers, admission, readers, new MarkerRequests(), new CutAborts());
    }

    /** True if Kafka must not send the markers now. */
    public static boolean sendMarkers(
            TransactionMarkerChannelManager channel,
            int coordinatorEpoch,
            TransactionResult result,
            TransactionMetadata transaction,
            TxnTransitMetadata completion) {
        Parts now = parts;
        return now != null
                && now.markers()
                        .takeOver(Markers.Decided.of(channel, coordinatorEpoch, result, transaction, completion));
    }

    /** Markers for no node wait until there is one. Only those of a partition that does not exist are dropped. */
    public static Optional<Node> markerDestination(
            MetadataCache metadata, String topic, int partition, Optional<Node> leader) {
        return leader.or(() -> metadata.getLeaderAndIsr(topic, partition).map(exists -> Node.noNode()));
    }

    public static Collection<RequestAndCompletionHandler> joinMarkers(Collection<RequestAndCompletionHandler> made) {
        Parts now = parts;
        return now == null ? made : now.requests().join(made, System.currentTimeMillis());
    }

    public static void transitioned(TransactionMetadata transaction) {
        Parts now = parts;
        if (now != null) {
            now.markers().transitioned(transaction);
            now.admission().transitioned(transaction);
        }
    }

    /** True if the request has been refused. */
    public static boolean addPartitions(
            String transactionalId, Set<TopicPartition> partitions, Function1<Errors, BoxedUnit> respond) {
        Parts now = parts;
        Errors error = now == null ? Errors.NONE : now.admission().check(transactionalId, partitions);
        if (error != Errors.NONE) {
            respond.apply(error);
        }
        return error != Errors.NONE;
    }

    public static void markerAppended(ProducerStateManager producers, CompletedTxn transaction) {
        Parts now = parts;
        if (now != null) {
            now.readers().coverage().markerAppended(producers, transaction);
        }
    }

    public static void truncating(UnifiedLog log) {
        Parts now = parts;
        if (now != null) {
            now.aborts().truncationBegins(log);
        }
    }

    public static void truncated(UnifiedLog log, boolean succeeded) {
        Parts now = parts;
        if (now != null) {
            now.readers().coverage().truncated(log);
            now.aborts().truncationEnds(log, succeeded);
        }
    }

    public static long stableOffset(UnifiedLog log, long offset) {
        Parts now = parts;
        return now == null ? offset : now.readers().stableOffset(log, offset);
    }

    public static LogOffsetMetadata stableBound(UnifiedLog log, LogOffsetMetadata bound) throws IOException {
        Parts now = parts;
        return now == null ? bound : now.readers().stableBound(log, bound);
    }

    public static long reading() {
        Parts now = parts;
        return now == null ? 0 : now.aborts().readBegins();
    }

    public static FetchDataInfo read(UnifiedLog log, FetchIsolation isolation, long began, FetchDataInfo read)
            throws IOException {
        Parts now = parts;
        if (now == null || isolation == FetchIsolation.LOG_END) {
            return read;
        }
        return isolation == FetchIsolation.TXN_COMMITTED
                ? now.aborts().readEnds(log, began, read)
                : now.readers().read(log, read);
    }

    public static LogOffsetSnapshot snapshot(UnifiedLog log, LogOffsetSnapshot offsets) throws IOException {
        Parts now = parts;
        return now == null ? offsets : now.readers().snapshot(log, offsets);
    }

    public static void seek(
            Partition partition, long timestamp, Option<IsolationLevel> isolation, OffsetResultHolder found) {
        Parts now = parts;
        Option<UnifiedLog> log = partition.log();
        if (now != null && log.isDefined() && isolation.contains(IsolationLevel.READ_UNCOMMITTED)) {
            now.readers().seek(log.get(), timestamp, found);
        }
    }
}
