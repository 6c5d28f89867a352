package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;
import java.util.stream.Collectors;
import kafka.cluster.Partition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.coordinator.transaction.TxnTransitMetadata;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.storage.internals.log.AppendOrigin;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import scala.Function1;
import scala.runtime.BoxedUnit;

/** What the fence's advice calls. Anything thrown here refuses the request. */
public final class FenceHooks {
    private FenceHooks() {}

    /** Runs under the partition's lock, so the epoch is the one that the batch will carry. */
    public static @Nullable Lock append(UnifiedLog log, int leaderEpoch, AppendOrigin origin) {
        Broker broker = Broker.running();
        // No client reaches a broker that is starting, but its coordinators are at work, for Twinlog and for Kafka.
        if (broker != null
                && origin == AppendOrigin.COORDINATOR
                && !broker.links().isEmpty()
                && !broker.isCurrent(broker.view())) {
            throw new NotLeaderOrFollowerException("This run of the broker does not lead " + log.topicPartition());
        }
        // A marker in a migration's copy would take an offset of the source's.
        return broker == null
                        || (origin != AppendOrigin.CLIENT
                                && !broker.view()
                                        .isMigrating(log.topicPartition().topic()))
                ? null
                : broker.service(Fence.class).admit(log.topicPartition(), leaderEpoch);
    }

    public static Lock deleteRecords(Partition partition) {
        return Objects.requireNonNull(Broker.running())
                .service(Fence.class)
                .admit(partition.topicPartition(), partition.getLeaderEpoch());
    }

    /** True if the coordinator must not store this state, and has been told so. */
    public static boolean decide(
            String transactionalId, TxnTransitMetadata next, Function1<Errors, BoxedUnit> respond) {
        Broker broker = Broker.running();
        boolean refused = broker != null
                && next.txnState() == TransactionState.PREPARE_COMMIT
                && broker.service(TransactionFence.class).takesBack(transactionalId);
        if (refused) {
            respond.apply(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        }
        return refused;
    }

    public static void written(@Nullable Lock admitted) {
        if (admitted != null) {
            admitted.unlock();
        }
    }

    public static boolean inScope(
            AuthorizableRequestContext client, AclOperation operation, ResourceType type, String name) {
        Broker broker = Broker.running();
        return broker == null || broker.service(Scope.class).allows(client, operation, type, name);
    }

    public static Set<String> inScope(
            RequestContext client, AclOperation operation, ResourceType type, Set<String> names) {
        for (String name : names) {
            if (!inScope(client, operation, type, name)) {
                return names.stream()
                        .filter(each -> inScope(client, operation, type, each))
                        .collect(Collectors.toCollection(HashSet::new));
            }
        }
        return names;
    }

    /** By whether each is in scope. */
    public static <T> Map<Boolean, List<T>> byScope(
            RequestContext client,
            AclOperation operation,
            ResourceType type,
            List<T> resources,
            Function<T, String> nameOf) {
        return resources.stream()
                .collect(Collectors.partitioningBy(each -> inScope(client, operation, type, nameOf.apply(each))));
    }
}
