package io.twinlog.agent.groups.coordinator;

import static io.twinlog.agent.broker.Private.field;
import static io.twinlog.agent.broker.Private.method;
import static io.twinlog.agent.broker.Private.run;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Private;
import io.twinlog.core.groups.Slot;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResultCollection;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.coordinator.common.runtime.CoordinatorEvent;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRuntime;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRuntime.CoordinatorWriteOperation;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;
import org.apache.kafka.coordinator.group.GroupCoordinatorService;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.GroupMetadataManager;
import org.apache.kafka.coordinator.group.OffsetAndMetadata;
import org.apache.kafka.coordinator.group.OffsetMetadataManager;
import org.apache.kafka.coordinator.group.modern.share.ShareGroup.ShareGroupStatePartitionMetadataInfo;
import org.apache.kafka.server.share.persister.Persister;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.internals.log.VerificationGuard;
import org.jspecify.annotations.Nullable;

/** The private members of Kafka's group coordinator that Twinlog reads. One that is missing stops the node at start. */
public final class CoordinatorInternals {
    private static final Field RUNTIME = field(GroupCoordinatorService.class, "runtime");
    private static final Field PERSISTER = field(GroupCoordinatorService.class, "persister");
    private static final Field GROUPS = field(GroupCoordinatorShard.class, "groupMetadataManager");
    private static final Field OFFSETS = field(GroupCoordinatorShard.class, "offsetMetadataManager");
    private static final Field TIMER = field(GroupCoordinatorShard.class, "timer");
    private static final Field SHARE_STATE = field(GroupMetadataManager.class, "shareGroupStatePartitionMetadata");
    private static final Method OFFSET = bySlot("offset");
    private static final Method IN_TRANSACTION = bySlot("hasPendingTransactionalOffsets");
    private static final Field PENDING = field(OffsetMetadataManager.class, "pendingTransactionalOffsets");
    private static final Field BY_GROUP =
            field(field(OffsetMetadataManager.class, "offsets").getType(), "offsetsByGroup");
    private static final Field WRITE_TIMEOUT = field(CoordinatorRuntime.class, "writeTimeout");
    private static final Method ENQUEUE = method(CoordinatorRuntime.class, "enqueueLast", CoordinatorEvent.class);
    private static final Class<?> WRITE =
            run(() -> Class.forName(CoordinatorRuntime.class.getName() + "$CoordinatorWriteEvent"));
    private static final Field WRITTEN = field(WRITE, "future");
    private static final Constructor<?> NEW_WRITE = Private.constructor(
            WRITE,
            CoordinatorRuntime.class,
            String.class,
            TopicPartition.class,
            String.class,
            long.class,
            short.class,
            VerificationGuard.class,
            Duration.class,
            CoordinatorWriteOperation.class);

    /** The type of its last parameter is in another package in each release. */
    private static final Method DELETE = Stream.of(GroupCoordinatorService.class.getMethods())
            .filter(method -> method.getName().equals("deleteGroups"))
            .findAny()
            .orElseThrow();

    private static final Field NO_CACHING = field(DELETE.getParameterTypes()[2], "NO_CACHING");

    private CoordinatorInternals() {}

    /** As a client would, so that a share group's state goes too. */
    public @SuppressWarnings("unchecked") static CompletableFuture<DeletableGroupResultCollection> delete(
            Broker broker, String group) {
        return (CompletableFuture<DeletableGroupResultCollection>) run(
                () -> DELETE.invoke(broker.server().groupCoordinator(), null, List.of(group), NO_CACHING.get(null)));
    }

    public @SuppressWarnings("unchecked") static CoordinatorRuntime<GroupCoordinatorShard, CoordinatorRecord> runtime(
            Broker broker) {
        return (CoordinatorRuntime<GroupCoordinatorShard, CoordinatorRecord>)
                run(() -> RUNTIME.get(broker.server().groupCoordinator()));
    }

    public static Persister persister(Broker broker) {
        return (Persister) run(() -> PERSISTER.get(broker.server().groupCoordinator()));
    }

    public static GroupMetadataManager groups(GroupCoordinatorShard shard) {
        return (GroupMetadataManager) run(() -> GROUPS.get(shard));
    }

    static boolean isDeletingShareState(GroupMetadataManager groups, String group) {
        return ((Map<?, ?>) run(() -> SHARE_STATE.get(groups))).get(group)
                        instanceof ShareGroupStatePartitionMetadataInfo state
                && !state.deletingTopics().isEmpty();
    }

    static OffsetMetadataManager offsets(GroupCoordinatorShard shard) {
        return (OffsetMetadataManager) run(() -> OFFSETS.get(shard));
    }

    @SuppressWarnings("unchecked")
    static CoordinatorTimer<CoordinatorRecord> timer(GroupCoordinatorShard shard) {
        return (CoordinatorTimer<CoordinatorRecord>) run(() -> TIMER.get(shard));
    }

    static @Nullable OffsetAndMetadata offset(OffsetMetadataManager offsets, String group, Slot slot) {
        return (OffsetAndMetadata) run(() -> OFFSET.invoke(offsets, group, slot.topic(), slot.partition()));
    }

    static boolean inTransaction(OffsetMetadataManager offsets, String group, Slot slot) {
        return (Boolean) run(() -> IN_TRANSACTION.invoke(offsets, group, slot.topic(), slot.partition()));
    }

    /** The producers with an open offset that passes the test, which is given its group and topic. */
    @SuppressWarnings("unchecked")
    static Set<Long> openProducers(OffsetMetadataManager offsets, BiPredicate<String, String> test) {
        Set<Long> producers = new HashSet<>();
        ((Map<Long, Object>) run(() -> PENDING.get(offsets))).forEach((producerId, pending) -> {
            var byGroup = (Map<String, Map<String, ?>>) run(() -> BY_GROUP.get(pending));
            if (byGroup.entrySet().stream()
                    .anyMatch(group ->
                            group.getValue().keySet().stream().anyMatch(topic -> test.test(group.getKey(), topic)))) {
                producers.add(producerId);
            }
        });
        return producers;
    }

    /** Kafka's transactional write, without its question to a transaction coordinator that may not have settled. */
    @SuppressWarnings("unchecked")
    static <T> CompletableFuture<T> writeInTransaction(
            Broker broker,
            UnifiedLog log,
            long producerId,
            short producerEpoch,
            CoordinatorWriteOperation<GroupCoordinatorShard, T, CoordinatorRecord> operation) {
        var runtime = runtime(broker);
        VerificationGuard guard =
                log.maybeStartTransactionVerification(producerId, RecordBatch.NO_SEQUENCE, producerEpoch, false);
        return (CompletableFuture<T>) run(() -> {
            Object write = NEW_WRITE.newInstance(
                    runtime,
                    "twinlog",
                    log.topicPartition(),
                    null,
                    producerId,
                    producerEpoch,
                    guard,
                    WRITE_TIMEOUT.get(runtime),
                    operation);
            ENQUEUE.invoke(runtime, write);
            return WRITTEN.get(write);
        });
    }

    private static Method bySlot(String name) {
        return method(OffsetMetadataManager.class, name, String.class, String.class, int.class);
    }
}
