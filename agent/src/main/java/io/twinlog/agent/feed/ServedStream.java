package io.twinlog.agent.feed;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.network.Pipelining;
import io.twinlog.core.gray.OwnStrain;
import io.twinlog.core.mirror.Pace;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.network.Request;
import org.apache.kafka.network.SocketServerConfigs;
import org.apache.kafka.server.quota.QuotaFactory;
import org.apache.kafka.server.storage.log.FetchParams;
import org.apache.kafka.server.storage.log.FetchPartitionData;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Tuple2;
import scala.collection.Seq;
import scala.runtime.BoxedUnit;

/**
 * On the writer: one feed's stream. Each request is leave to send one answer. It is held until a partition has news and
 * the {@link Pace} allows, and then only those partitions are read.
 */
final class ServedStream {
    private static final Logger LOG = LoggerFactory.getLogger(ServedStream.class);

    private final Broker broker;
    private final ScheduledExecutorService timers;
    private final OwnStrain strain;
    private final StreamedLogs logs;
    private final long sendBufferBytes;
    private final Pace pace = new Pace(System.nanoTime());

    /** Whether a request is held for want of news. Logs say that they have some under their lock, so it takes none. */
    private final AtomicBoolean asleep = new AtomicBoolean();

    private volatile long dueNanos;
    private final Deque<Request> held = new ArrayDeque<>();
    /** The latest of those, whose changes wait for a read to end. */
    private final Deque<FetchRequestData> changes = new ArrayDeque<>();

    private boolean reading;
    private boolean looking;
    private @Nullable Future<?> timer;
    private long takenNanos = System.nanoTime();
    private boolean closed;

    ServedStream(Broker broker, ScheduledExecutorService timers, OwnStrain strain) {
        this.strain = strain;
        this.broker = broker;
        this.timers = timers;
        logs = new StreamedLogs(broker, this::wake);
        sendBufferBytes = SocketBuffers.send(
                broker.server().config().getInt(SocketServerConfigs.SOCKET_SEND_BUFFER_BYTES_CONFIG));
    }

    /**
     * False if the stream is closed. Kafka reads a connection's next request only once the last has been answered, so a
     * partition that joins a quiet stream would wait out every request before its own.
     */
    synchronized boolean take(Request request) {
        if (closed) {
            return false;
        }
        held.add(request);
        changes.add(dataOf(request));
        if (held.size() == 1) {
            beginTurn(request);
        }
        look();
        if (held.peekLast() == request
                && StreamField.OVERLAPS.get(dataOf(request)).isPresent()) {
            Pipelining.readPast(broker.requests().apis().requestChannel(), request);
        }
        return true;
    }

    private void beginTurn(Request oldest) {
        takenNanos = System.nanoTime();
        dueNanos = pace.dueNanos(StreamField.PAUSE.get(dataOf(oldest)).orElse(0));
    }

    private void wake() {
        if (asleep.get() && asleep.compareAndSet(true, false)) {
            lookAt(dueNanos);
        }
    }

    private Future<?> lookAt(long nanos) {
        return timers.schedule(this::look, nanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    private synchronized void look() {
        looking = true;
        try {
            while (!reading && !held.isEmpty() && isDue(held.getFirst())) {
                reading = true;
                read(held.getFirst(), System.nanoTime());
            }
        } catch (RuntimeException | LinkageError e) {
            fail(e);
        } finally {
            looking = false;
        }
    }

    /** If not, it is looked at again in time. */
    private boolean isDue(Request oldest) {
        if (timer != null) {
            timer.cancel(false);
        }
        while (!changes.isEmpty()) {
            logs.change(changes.remove());
        }
        long now = System.nanoTime();
        logs.sweep(now);
        // Before the look, so that whatever it misses wakes the stream.
        asleep.set(true);
        boolean news = logs.haveNews();
        long leftNanos =
                takenNanos + TimeUnit.MILLISECONDS.toNanos(dataOf(oldest).maxWaitMs()) - now;
        long waitNanos = news ? dueNanos - now : leftNanos;
        asleep.compareAndSet(true, !news && waitNanos > 0);
        if (waitNanos > 0) {
            timer = lookAt(now + waitNanos);
        }
        return waitNanos <= 0;
    }

    private void read(Request request, long nowNanos) {
        int maxBytes =
                Math.min(dataOf(request).maxBytes(), broker.server().config().fetchMaxBytes());
        var answer = new LinkedHashMap<TopicIdPartition, FetchResponseData.PartitionData>();
        var wanted = logs.toRead(request.context(), maxBytes, answer);
        // Without a client's description, no replica selector can send the stream to a follower.
        FetchParams atOnce = new FetchParams(
                FetchRequest.CONSUMER_REPLICA_ID, -1, 0, 0, maxBytes, logs.isolation(), Optional.empty());
        broker.server().replicaManager().fetchMessages(atOnce, wanted, QuotaFactory.UNBOUNDED_QUOTA, read -> {
            try {
                respond(request, read, answer, nowNanos);
            } catch (RuntimeException | LinkageError e) {
                fail(e);
            }
            return BoxedUnit.UNIT;
        });
    }

    /** On another thread if records came from tiered storage. */
    private synchronized void respond(
            Request request,
            Seq<Tuple2<TopicIdPartition, FetchPartitionData>> read,
            LinkedHashMap<TopicIdPartition, FetchResponseData.PartitionData> answer,
            long beganNanos) {
        if (closed) {
            return;
        }
        int partitions = 0;
        int bytes = 0;
        boolean roomUsed = false;
        long largest = StreamField.LARGEST.get(dataOf(request)).orElse(Long.MAX_VALUE);
        for (var each = read.iterator(); each.hasNext(); ) {
            var result = each.next();
            var part = logs.sent(result._1(), result._2(), roomUsed, largest);
            answer.put(result._1(), part);
            roomUsed |= result._2().records.sizeInBytes() > 0;
            int size = FetchResponse.recordsSize(part);
            if (size > 0) {
                partitions++;
                bytes += size;
                broker.server().brokerTopicStats().updateBytesOut(result._1().topic(), false, false, size);
            }
        }
        pace.answered(partitions, bytes, logs.haveBacklog(), beganNanos);
        FetchResponse response = FetchResponse.of(Errors.NONE, 0, Streams.SESSION_ID, answer, List.of());
        StreamField.CLOCK.put(response.data(), System.nanoTime());
        StreamField.SEND_BUFFER.put(response.data(), sendBufferBytes);
        StreamField.AHEAD.put(response.data(), held.size() - 1L - changes.size());
        if (strain.isStrained(beganNanos)) {
            StreamField.STRAINED.put(response.data(), 1);
        }
        Vouchers.put(response.data(), broker.view());
        held.remove();
        reading = false;
        broker.requests().respond(request, response);
        if (!held.isEmpty()) {
            beginTurn(held.getFirst());
        }
        if (!looking) {
            look();
        }
    }

    /** Positions may have moved past records that were not sent, so the feed must open another stream. */
    private synchronized void fail(Throwable failure) {
        LOG.error("Could not serve the other cluster's fetch", failure);
        close(failure);
    }

    private static FetchRequestData dataOf(Request request) {
        return ((FetchRequest) request.body()).data();
    }

    synchronized boolean closeIfUnusedFor(Duration time) {
        if (System.nanoTime() - takenNanos > time.toNanos()) {
            close();
        }
        return closed;
    }

    synchronized void close() {
        close(Errors.FETCH_SESSION_ID_NOT_FOUND.exception());
    }

    private void close(Throwable reason) {
        closed = true;
        logs.clear();
        while (!held.isEmpty()) {
            broker.requests().fail(held.remove(), reason);
        }
    }
}
