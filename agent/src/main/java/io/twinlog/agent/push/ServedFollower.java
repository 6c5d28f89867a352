package io.twinlog.agent.push;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.call.Threads;
import io.twinlog.agent.feed.StreamField;
import io.twinlog.agent.mirror.Wakes;
import io.twinlog.agent.network.Pipelining;
import io.twinlog.core.call.Loop;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import kafka.server.ReplicaManager;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.network.Request;
import org.apache.kafka.server.quota.ReplicaQuota;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.server.storage.log.FetchParams;
import org.jspecify.annotations.Nullable;
import scala.Tuple2;
import scala.collection.mutable.ArrayBuffer;

/** A {@link PushSession} on one of Kafka's connections. It has a thread of its own, so one follower's backlog delays no other. */
final class ServedFollower implements Loop {
    private static final Duration IDLE = Duration.ofSeconds(15);

    /** The follower's broker ID, and which of its fetchers this is. */
    final String fetcher;

    private final Broker broker;
    private final ReplicaManager replicas;
    private final ReplicaQuota quota;
    private final Consumer<Throwable> onFailure;
    private final PushSession session;

    /** Never shut down, since a request may be on its way to it, and each needs an answer. Its thread ends when idle. */
    private final ScheduledThreadPoolExecutor thread = new ScheduledThreadPoolExecutor(1, Threads.factory("push"));

    private volatile long heardNanos = System.nanoTime();
    private volatile @Nullable Thread running;

    ServedFollower(
            Broker broker, String fetcher, ReplicaQuota quota, LongSupplier gapNanos, Consumer<Throwable> onFailure) {
        this.broker = broker;
        this.fetcher = fetcher;
        this.quota = quota;
        this.onFailure = onFailure;
        replicas = broker.server().replicaManager();
        thread.setKeepAliveTime(IDLE.toNanos(), TimeUnit.NANOSECONDS);
        thread.allowCoreThreadTimeOut(true);
        var names = replicas.metadataCache();
        session = new PushSession(
                this, wakes -> new PushedLogs(replicas, names::getTopicName, quota, wakes), gapNanos, this::meter);
    }

    /** For a request that is authorized. */
    void take(Request request) {
        heardNanos = System.nanoTime();
        if (Thread.currentThread() == running) {
            serve(request);
        } else {
            execute(() -> serve(request));
        }
    }

    private void serve(Request request) {
        FetchRequest fetch = request.body(FetchRequest.class);
        boolean[] answered = {false};
        request.apiLocalCompleteTimeNanos(System.nanoTime());
        guarded(() -> session.take(params(fetch), fetch.data(), push -> {
            answered[0] = true;
            broker.requests().respond(request, push);
        }));
        if (!answered[0] && StreamField.TAKEN.get(fetch.data()).isPresent()) {
            Pipelining.readPast(broker.requests().apis().requestChannel(), request);
        }
        // As Kafka does after each request. Appends that no request made wait for this to wake their followers.
        replicas.tryCompleteActions();
    }

    private FetchParams params(FetchRequest fetch) {
        int maxBytes = Math.min(fetch.maxBytes(), broker.server().config().fetchMaxBytes());
        var moved = new ArrayBuffer<Tuple2<TopicIdPartition, FetchRequest.PartitionData>>();
        fetch.fetchData(replicas.metadataCache().topicIdsToNames())
                .forEach((name, position) -> moved.addOne(new Tuple2<>(name, position)));
        return Wakes.shortened(
                new FetchParams(
                        fetch.replicaId(),
                        fetch.replicaEpoch(),
                        fetch.maxWait(),
                        fetch.minBytes(),
                        maxBytes,
                        FetchIsolation.LOG_END,
                        Optional.empty()),
                moved);
    }

    /** Kafka's counts of what followers are sent, and its quota for those that catch up. */
    private void meter(int follower, Map<TopicIdPartition, FetchResponseData.PartitionData> push) {
        push.forEach((name, part) -> {
            int bytes = FetchResponse.recordsSize(part);
            if (bytes > 0) {
                boolean moves = replicas.isAddingReplica(name.topicPartition(), follower);
                replicas.brokerTopicStats().updateBytesOut(name.topic(), true, moves, bytes);
                if (quota.isThrottled(name.topicPartition())) {
                    quota.record(bytes);
                }
            }
        });
    }

    boolean isSilentFor(Duration time) {
        return System.nanoTime() - heardNanos > time.toNanos();
    }

    void close() {
        execute(session::close);
    }

    private void guarded(Runnable work) {
        try {
            work.run();
        } catch (RuntimeException | LinkageError e) {
            onFailure.accept(e);
            session.close();
        }
    }

    @Override
    public void execute(Runnable task) {
        schedule(Duration.ZERO, task);
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
        thread.schedule(
                () -> {
                    running = Thread.currentThread();
                    guarded(task);
                },
                delay.toNanos(),
                TimeUnit.NANOSECONDS);
    }

    @Override
    public long nanos() {
        return System.nanoTime();
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }
}
