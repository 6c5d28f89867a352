package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.GroupCoordinators;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.fence.TransactionRequest;
import io.twinlog.core.Call;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.HeartbeatResponse;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.network.Request;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has Kafka Connect restart an exactly-once task that had to abort after a flip, which it takes for fatal. A worker restarts
 * its tasks only when it has found no coordinator for a heartbeat's interval, so its group's is hidden for a while.
 */
final class ConnectTasks {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectTasks.class);

    /** A worker that lost its coordinator with the old writer is restarting the task already. */
    private static final Duration GRACE = Duration.ofSeconds(5);

    /**
     * By default a worker hears of it within 3 s, may sleep for 3 s more, and then looks for 3 s. The second try is for one
     * with a longer interval, or one that was told all the same.
     */
    private static final List<Duration> HIDDEN = List.of(Duration.ofSeconds(10), Duration.ofSeconds(30));
    /** For the workers to join again, and start their tasks. */
    private static final Duration RESTART = Duration.ofSeconds(20);

    private static final Duration BEAT = Duration.ofSeconds(1);

    /** To each broker. */
    record HideCoordinator(String group, long forMs) implements Call<Done> {}

    /** To any broker of the other cluster, which names this one's coordinators too. */
    record HideCoordinatorThere(HideCoordinator call) implements Call<Done> {}

    private final Broker broker;
    private final Set<List<Object>> watched = ConcurrentHashMap.newKeySet();
    /** By group, the latest order. */
    private final Map<String, UUID> hidden = new ConcurrentHashMap<>();

    private final Set<String> keptAlive = ConcurrentHashMap.newKeySet();

    ConnectTasks(Broker broker) {
        this.broker = broker;
    }

    void register() {
        broker.calls().serve(HideCoordinator.class, Access.NODE, (call, caller) -> hide(call));
        broker.calls().serve(HideCoordinatorThere.class, Access.NODE, (there, caller) -> tellBrokers(there.call()));
        broker.requests().after(ApiKeys.FIND_COORDINATOR, this::withhold);
        broker.requests().after(ApiKeys.HEARTBEAT, this::turnAway);
    }

    /** A producer from before a flip has aborted. */
    void aborted(Request request, TransactionRequest abort) {
        String transactionalId = abort.id();
        String task = Clients.connectTask(request.context());
        if (task != null && transactionalId.endsWith(task) && watched.add(producer(abort))) {
            String group = transactionalId.substring(0, transactionalId.length() - task.length());
            after(GRACE, () -> restart(group, abort, generations(), 0));
        }
    }

    private static List<Object> producer(TransactionRequest abort) {
        return List.of(abort.id(), abort.producerId(), abort.producerEpoch());
    }

    private List<Integer> generations() {
        return broker.links().stream().map(Link::generation).toList();
    }

    private void restart(String group, TransactionRequest abort, List<Integer> generations, int attempt) {
        // Another coordinator would have seen the new task.
        boolean canTell = generations.equals(generations())
                && Shard.coordinator(broker)
                        .transactionManager()
                        .getTransactionMetadata(abort.id())
                        .isPresent();
        if (attempt == HIDDEN.size() || (attempt > 0 && !canTell) || hasRestarted(abort)) {
            watched.remove(producer(abort));
            return;
        }
        after(HIDDEN.get(attempt).plus(RESTART), () -> restart(group, abort, generations, attempt + 1));
        if (!hidden.containsKey(group)) {
            // A client chooses its own IDs, and so could name any group.
            GroupCoordinators.ask(broker, group, new GroupCoordinators.ConfirmWorkers(group), GRACE)
                    .whenComplete((workers, failure) -> {
                        if (failure == null) {
                            LOG.info(
                                    "Having the workers of {} restart their tasks, since {} has failed",
                                    group,
                                    abort.id());
                            tellBothClusters(new HideCoordinator(
                                    group, HIDDEN.get(attempt).toMillis()));
                        }
                    });
        }
    }

    private void tellBothClusters(HideCoordinator call) {
        tellBrokers(call);
        Link link = broker.view().linkOfGroup(call.group());
        if (link != null) {
            broker.network().call(Address.peer(link.spec()), new HideCoordinatorThere(call), GRACE);
        }
    }

    private Done tellBrokers(HideCoordinator call) {
        broker.liveBrokers().forEach(id -> broker.network().call(new Address.Broker(id), call, GRACE));
        return Done.DONE;
    }

    /** The failed task's own producer may have kept its identity, or taken another. */
    private boolean hasRestarted(TransactionRequest abort) {
        return Shard.coordinator(broker)
                .transactionManager()
                .getTransactionMetadata(abort.id())
                .filter(now -> now.producerId() != abort.producerId()
                        || (now.producerEpoch() != abort.producerEpoch()
                                && now.lastProducerEpoch() != abort.producerEpoch()))
                .map(Entry::of)
                .filter(entry -> entry.id().mark() == null && entry.renewal() == null)
                .isPresent();
    }

    private Done hide(HideCoordinator call) {
        UUID order = UUID.randomUUID();
        hidden.put(call.group(), order);
        after(Duration.ofMillis(call.forMs()), () -> hidden.remove(call.group(), order));
        return Done.DONE;
    }

    private AbstractResponse withhold(Request request, AbstractResponse response) {
        if (hidden.isEmpty()) {
            return response;
        }
        FindCoordinatorRequestData asked =
                request.body(FindCoordinatorRequest.class).data();
        List<String> keys = asked.coordinatorKeys().isEmpty() ? List.of(asked.key()) : asked.coordinatorKeys();
        return asked.keyType() == FindCoordinatorRequest.CoordinatorType.GROUP.id()
                        && hidden.keySet().containsAll(keys)
                ? request.body().getErrorResponse(0, Errors.COORDINATOR_NOT_AVAILABLE.exception())
                : response;
    }

    private AbstractResponse turnAway(Request request, AbstractResponse response) {
        HeartbeatRequestData beat = request.body(HeartbeatRequest.class).data();
        HeartbeatResponse answer = (HeartbeatResponse) response;
        if (hidden.containsKey(beat.groupId()) && answer.error() == Errors.NONE) {
            answer.data().setErrorCode(Errors.NOT_COORDINATOR.code());
            if (keptAlive.add(beat.memberId())) {
                keepAlive(request.context(), beat);
            }
        }
        return response;
    }

    /** The leader would hold back the tasks of a worker whose session has run out, by default for five minutes. */
    private void keepAlive(RequestContext worker, HeartbeatRequestData beat) {
        after(BEAT, () -> {
            if (hidden.containsKey(beat.groupId())) {
                keepAlive(worker, beat);
            } else {
                keptAlive.remove(beat.memberId());
            }
            broker.server().groupCoordinator().heartbeat(worker, beat);
        });
    }

    private void after(Duration delay, Runnable work) {
        CompletableFuture.delayedExecutor(
                        delay.toMillis(),
                        TimeUnit.MILLISECONDS,
                        broker.threads().workers())
                .execute(work);
    }
}
