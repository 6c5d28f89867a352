package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Write;
import io.twinlog.agent.broker.Writes;
import io.twinlog.agent.network.Pipelining;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import kafka.network.RequestChannel;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.server.LogAppendResult;
import org.apache.kafka.storage.internals.log.AppendOrigin;
import scala.collection.Map;

/** Adapts the writes that must wait for a bounded watermark. */
final class HeldWrites {
    private static final short ALL = -1;
    private static final long MARKER_TIMEOUT_MS = 5000;
    /** While a request may hold up transactions outside the link. */
    private static final long SHARED_MARKER_TIMEOUT_MS = 1000;

    private final RequestChannel channel;
    private final Writes writes;
    private final CappedProducers capped;
    private final Predicate<String> held;
    private final BooleanSupplier allLinked;

    /** @param held whether a topic's clients may have to wait for the standby */
    HeldWrites(
            RequestChannel channel,
            Writes writes,
            CappedProducers capped,
            Predicate<String> held,
            BooleanSupplier allLinked) {
        this.allLinked = allLinked;
        this.channel = channel;
        this.writes = writes;
        this.capped = capped;
        this.held = held;
    }

    /** Otherwise a failover could lose a result, and keep the commit that its producer made next. */
    short acks(short asked, Map<TopicIdPartition, ?> records) {
        return asked == 1 && holdsAny(records) ? ALL : asked;
    }

    /**
     * A coordinator sends a broker few requests of markers at a time, so a slow one must make way. It repeats those that time out,
     * and {@link SlowMarkers} keeps their place.
     */
    long timeoutMs(long asked, AppendOrigin origin, Map<TopicIdPartition, ?> records) {
        return origin == AppendOrigin.COORDINATOR && holdsAny(records)
                ? Math.min(asked, allLinked.getAsBoolean() ? MARKER_TIMEOUT_MS : SHARED_MARKER_TIMEOUT_MS)
                : asked;
    }

    /**
     * Reads the connection's next request while this one waits. Not if any of it was refused: a refusal is noted as its
     * answer leaves, and until then the next batch could pass for the far side of a failover's gap.
     */
    void appended(short acks, Map<TopicIdPartition, LogAppendResult> results) {
        Write write = acks == ALL && holdsAny(results) ? writes.handled() : null;
        if (write != null
                && results.size() == write.partitionCount()
                && results.values().forall(result -> result.error() == Errors.NONE)) {
            capped.appended(write, Pipelining.waitingBefore(write.request()));
            Pipelining.readPast(channel, write.request());
        }
    }

    private boolean holdsAny(Map<TopicIdPartition, ?> partitions) {
        return partitions.keySet().exists(name -> held.test(name.topic()));
    }
}
