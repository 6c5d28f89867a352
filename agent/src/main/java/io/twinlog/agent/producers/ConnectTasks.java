package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.fence.TransactionRequest;
import io.twinlog.core.Call;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import java.time.Duration;
import java.util.List;
import java.util.Set;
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

    /** By default a worker hears of it within 3 s, may sleep for 3 s more, and then looks for 3 s. */
    private static final Duration HIDDEN = Duration.ofSeconds(10);

    private static final Duration BEAT = Duration.ofSeconds(1);

    /** To each broker. */
    record HideCoordinator(String group) implements Call<Done> {}

    private final Broker broker;
    private final Set<String> watched = ConcurrentHashMap.newKeySet();
    private final Set<String> hidden = ConcurrentHashMap.newKeySet();
    private final Set<String> keptAlive = ConcurrentHashMap.newKeySet();

    ConnectTasks(Broker broker) {
        this.broker = broker;
    }

    void register() {
        broker.calls().serve(HideCoordinator.class, Access.NODE, (call, caller) -> hide(call.group()));
        broker.requests().before(ApiKeys.FIND_COORDINATOR, this::withhold);
        broker.requests().after(ApiKeys.HEARTBEAT, this::turnAway);
    }

    /** A producer from before a flip has aborted. */
    void aborted(Request request, TransactionRequest abort) {
        String transactionalId = abort.id();
        String task = Clients.connectTask(request.context());
        if (task != null && transactionalId.endsWith(task) && watched.add(transactionalId)) {
            String group = transactionalId.substring(0, transactionalId.length() - task.length());
            after(GRACE, () -> {
                watched.remove(transactionalId);
                if (!hidden.contains(group) && !hasRestarted(abort)) {
                    LOG.info(
                            "Having the workers of {} restart their tasks, since {} has failed",
                            group,
                            transactionalId);
                    broker.liveBrokers()
                            .forEach(id ->
                                    broker.network().call(new Address.Broker(id), new HideCoordinator(group), GRACE));
                }
            });
        }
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

    private Done hide(String group) {
        if (hidden.add(group)) {
            after(HIDDEN, () -> hidden.remove(group));
        }
        return Done.DONE;
    }

    private boolean withhold(Request request) {
        if (hidden.isEmpty() || !Clients.isConnectWorker(request.context())) {
            return false;
        }
        FindCoordinatorRequestData asked =
                request.body(FindCoordinatorRequest.class).data();
        List<String> keys = asked.coordinatorKeys().isEmpty() ? List.of(asked.key()) : asked.coordinatorKeys();
        if (asked.keyType() != FindCoordinatorRequest.CoordinatorType.GROUP.id() || !hidden.containsAll(keys)) {
            return false;
        }
        broker.requests().fail(request, Errors.COORDINATOR_NOT_AVAILABLE.exception());
        return true;
    }

    private AbstractResponse turnAway(Request request, AbstractResponse response) {
        HeartbeatRequestData beat = request.body(HeartbeatRequest.class).data();
        HeartbeatResponse answer = (HeartbeatResponse) response;
        if (hidden.contains(beat.groupId())
                && Clients.isConnectWorker(request.context())
                && answer.error() == Errors.NONE) {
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
            if (hidden.contains(beat.groupId())) {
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
