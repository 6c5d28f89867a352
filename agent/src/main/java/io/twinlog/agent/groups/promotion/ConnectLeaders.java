package io.twinlog.agent.groups.promotion;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.GroupCoordinators;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Private;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.groups.coordinator.CoordinatorInternals;
import io.twinlog.agent.producers.Handover;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Done;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupMetadataManager;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.classic.ClassicGroupState;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/**
 * Gives the leader of an exactly-once Kafka Connect cluster its config topic back. A failover fails its first transaction,
 * at which it closes its producer. After some requests it makes the next one only when its group has rebalanced.
 */
public final class ConnectLeaders implements Component {
    /** Connect derives the ID from its group, and no setting changes it. */
    private static final String ID_PREFIX = "connect-cluster-";

    private static final String PROTOCOL_TYPE = "connect";
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_ATTEMPTS = 600;
    private static final int MAX_UNDER_WAY = 1000;
    private static final Method REBALANCE =
            Private.method(GroupMetadataManager.class, "prepareRebalance", ClassicGroup.class, String.class);

    /** Only a client that may use the transactional ID gets these. */
    private static final Set<Errors> ENDING_THE_PRODUCER = Set.of(
            Errors.TRANSACTION_ABORTABLE,
            Errors.UNKNOWN_PRODUCER_ID,
            Errors.INVALID_PRODUCER_ID_MAPPING,
            Errors.INVALID_PRODUCER_EPOCH,
            Errors.PRODUCER_FENCED,
            Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);

    /** To the group's coordinator. */
    record RebalanceWorkers(String group) implements Call<Done> {}

    private final Broker broker;
    private final Set<String> underWay = ConcurrentHashMap.newKeySet();

    public ConnectLeaders(Broker broker) {
        this.broker = broker;
        broker.calls().serve(RebalanceWorkers.class, Access.NODE, (call, caller) -> rebalance(call.group()));
        broker.calls()
                .serve(GroupCoordinators.ConfirmWorkers.class, Access.NODE, (call, caller) -> confirm(call.group()));
        broker.provide(ConnectLeaders.class, this);
        broker.requests().after(ApiKeys.END_TXN, this::answered);
    }

    private AbstractResponse answered(Request request, AbstractResponse response) {
        noteEnding(request.body(EndTxnRequest.class).data().transactionalId(), response);
        return response;
    }

    /** Acts if this answer to a transaction's request ends a leader's producer. */
    public void noteEnding(@Nullable String id, AbstractResponse response) {
        if (id == null
                || !id.startsWith(ID_PREFIX)
                || Collections.disjoint(response.errorCounts().keySet(), ENDING_THE_PRODUCER)) {
            return;
        }
        LinkView view = broker.view();
        String group = id.substring(ID_PREFIX.length());
        if (Handover.hasFlipped(view) && underWay.size() < MAX_UNDER_WAY && underWay.add(group)) {
            broker.threads().workers().execute(() -> ask(group, MAX_ATTEMPTS));
        }
    }

    private void ask(String group, int attemptsLeft) {
        CompletableFuture<Done> answer = GroupCoordinators.ask(broker, group, new RebalanceWorkers(group), TIMEOUT);
        answer.whenComplete((done, failure) -> {
            if (failure == null || attemptsLeft == 0) {
                underWay.remove(group);
            } else {
                CompletableFuture.delayedExecutor(
                                1, TimeUnit.SECONDS, broker.threads().workers())
                        .execute(() -> ask(group, attemptsLeft - 1));
            }
        });
    }

    private Done confirm(String name) {
        if (!onWorkers(name, (groups, group) -> new CoordinatorResult<>(List.of()))) {
            throw new Refusal(name + " is no group of Kafka Connect.");
        }
        return Done.DONE;
    }

    /** The leader writes and rebalances on one thread, so it has closed its producer by the time that it joins. */
    @SuppressWarnings("unchecked")
    private Done rebalance(String name) {
        onWorkers(
                name,
                (groups, group) -> group.isInState(ClassicGroupState.STABLE)
                        ? (CoordinatorResult<Void, CoordinatorRecord>)
                                Private.run(() -> REBALANCE.invoke(groups, group, "its leader lost the config topic"))
                        : new CoordinatorResult<>(List.of()));
        return Done.DONE;
    }

    /** Returns whether the group is one of workers. */
    private boolean onWorkers(
            String name,
            BiFunction<GroupMetadataManager, ClassicGroup, CoordinatorResult<Void, CoordinatorRecord>> change) {
        TopicPartition log = new TopicPartition(Coordinator.TOPIC, indexOf(name));
        AtomicBoolean found = new AtomicBoolean();
        try {
            Futures.await(CoordinatorInternals.runtime(broker).scheduleWriteOperation("twinlog-connect", log, shard -> {
                GroupMetadataManager groups = CoordinatorInternals.groups(shard);
                if (groups.groupIds().contains(name)
                        && groups.group(name) instanceof ClassicGroup group
                        && group.protocolType().orElse("").equals(PROTOCOL_TYPE)) {
                    found.set(true);
                    return change.apply(groups, group);
                }
                return new CoordinatorResult<Void, CoordinatorRecord>(List.of());
            }));
        } catch (ApiException e) {
            throw new NoAnswer("the coordinator of " + name + " is not ready: " + e.getMessage());
        }
        return found.get();
    }

    private int indexOf(String group) {
        return broker.server().groupCoordinator().partitionFor(group);
    }
}
