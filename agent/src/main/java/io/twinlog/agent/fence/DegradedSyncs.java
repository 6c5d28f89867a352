package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Write;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.SyncedLogs;
import io.twinlog.core.Call;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Loop;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * While a link is degraded, the disks of the in-sync replicas stand in for the standby, for each step of a transaction. A loss of
 * power takes another end from each log, and would otherwise leave records without their outcome, or an outcome without its records.
 */
public final class DegradedSyncs {
    /** The step then goes on anyway: the replica has failed, and Kafka will stop counting on it. */
    private static final Duration LIMIT = Duration.ofSeconds(5);

    private final Broker broker;
    private final Loop loop;

    /** For the loop. Each lane has one call under way at most, and what comes meanwhile shares the next. */
    private final Map<Lane, Batch> waiting = new HashMap<>();

    private final Set<Lane> busy = new HashSet<>();

    /** Most steps are a coordinator's few bytes, which must not wait for a hot partition's. */
    private record Lane(int broker, boolean coordinators) {}

    /** To each broker with such a replica. */
    record SyncReplicas(Set<Log> logs) implements Call<Done> {}

    record Log(String topic, int partition) {}

    private record Batch(Set<Log> logs, CompletableFuture<Done> synced) {}

    DegradedSyncs(Broker broker) {
        this.broker = broker;
        loop = broker.threads().loop("degraded-syncs");
    }

    void register() {
        broker.provide(DegradedSyncs.class, this);
        broker.calls().serve(SyncReplicas.class, Access.NODE, (call, caller) -> {
            SyncedLogs.flushQuickly(
                    broker,
                    SyncedLogs.named(
                            broker, call.logs().stream().map(log -> new TopicPartition(log.topic(), log.partition()))));
            return Done.DONE;
        });
    }

    /** By the stored state, since the lease under which a record passed may have run out by now. */
    public boolean isDegraded(@Nullable Link seen) {
        Link link = seen == null ? null : broker.view().link(seen.name());
        return link != null
                && link.spec().synchronous()
                && link.phase().writerSide()
                && link.state().protection().degraded();
    }

    /** For a transaction's write. */
    public CompletableFuture<Void> written(List<Write.Answer> answers) {
        Set<TopicPartition> logs = new HashSet<>();
        for (Write.Answer topic : answers) {
            for (PartitionProduceResponse answer : topic.partitions()) {
                if (answer.errorCode() == Errors.NONE.code() && isDegraded(topic.link())) {
                    logs.add(topic.name(answer));
                }
            }
        }
        return sync(logs);
    }

    /** For all that the replicas hold by now. It never fails, and takes no lock. */
    public CompletableFuture<Void> sync(Collection<TopicPartition> logs) {
        if (logs.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> synced = new CompletableFuture<>();
        loop.execute(() -> enqueue(logs).thenRun(() -> synced.complete(null)));
        return synced.completeOnTimeout(null, LIMIT.toMillis(), TimeUnit.MILLISECONDS);
    }

    private CompletableFuture<Void> enqueue(Collection<TopicPartition> logs) {
        LinkView view = broker.view();
        Map<Lane, CompletableFuture<Done>> joined = new HashMap<>();
        for (TopicPartition name : logs) {
            var state = view.partitions(name.topic()).get(name.partition());
            for (int replica : state == null ? new int[0] : state.isr) {
                Lane lane = new Lane(replica, Internal.isInternal(name.topic()));
                Batch batch =
                        waiting.computeIfAbsent(lane, first -> new Batch(new HashSet<>(), new CompletableFuture<>()));
                batch.logs().add(new Log(name.topic(), name.partition()));
                joined.put(lane, batch.synced());
            }
        }
        joined.keySet().forEach(this::send);
        return CompletableFuture.allOf(joined.values().toArray(CompletableFuture[]::new));
    }

    private void send(Lane lane) {
        if (!waiting.containsKey(lane) || !busy.add(lane)) {
            return;
        }
        Batch batch = waiting.remove(lane);
        broker.network()
                .call(new Address.Broker(lane.broker()), new SyncReplicas(batch.logs()), LIMIT)
                .whenComplete((done, failure) -> {
                    loop.execute(() -> {
                        busy.remove(lane);
                        send(lane);
                    });
                    batch.synced().complete(Done.DONE);
                });
    }
}
