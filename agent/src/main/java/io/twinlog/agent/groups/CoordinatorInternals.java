package io.twinlog.agent.groups;

import static io.twinlog.agent.broker.Private.field;
import static io.twinlog.agent.broker.Private.method;
import static io.twinlog.agent.broker.Private.run;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.groups.Slot;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRuntime;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;
import org.apache.kafka.coordinator.group.GroupCoordinatorService;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.GroupMetadataManager;
import org.apache.kafka.coordinator.group.OffsetAndMetadata;
import org.apache.kafka.coordinator.group.OffsetMetadataManager;
import org.jspecify.annotations.Nullable;

/** The private members of Kafka's group coordinator that Twinlog reads. One that is missing stops the node at start. */
final class CoordinatorInternals {
    private static final Field RUNTIME = field(GroupCoordinatorService.class, "runtime");
    private static final Field GROUPS = field(GroupCoordinatorShard.class, "groupMetadataManager");
    private static final Field OFFSETS = field(GroupCoordinatorShard.class, "offsetMetadataManager");
    private static final Field TIMER = field(GroupCoordinatorShard.class, "timer");
    private static final Method OFFSET = bySlot("offset");
    private static final Method IN_TRANSACTION = bySlot("hasPendingTransactionalOffsets");
    private static final Method CANCEL = method(GroupMetadataManager.class, "cancelTimers", String.class, String.class);

    private CoordinatorInternals() {}

    @SuppressWarnings("unchecked")
    static CoordinatorRuntime<GroupCoordinatorShard, CoordinatorRecord> runtime(Broker broker) {
        return (CoordinatorRuntime<GroupCoordinatorShard, CoordinatorRecord>)
                run(() -> RUNTIME.get(broker.server().groupCoordinator()));
    }

    static GroupMetadataManager groups(GroupCoordinatorShard shard) {
        return (GroupMetadataManager) run(() -> GROUPS.get(shard));
    }

    static OffsetMetadataManager offsets(GroupCoordinatorShard shard) {
        return (OffsetMetadataManager) run(() -> OFFSETS.get(shard));
    }

    static CoordinatorTimer<?> timer(GroupCoordinatorShard shard) {
        return (CoordinatorTimer<?>) run(() -> TIMER.get(shard));
    }

    static @Nullable OffsetAndMetadata offset(OffsetMetadataManager offsets, String group, Slot slot) {
        return (OffsetAndMetadata) run(() -> OFFSET.invoke(offsets, group, slot.topic(), slot.partition()));
    }

    static boolean inTransaction(OffsetMetadataManager offsets, String group, Slot slot) {
        return (Boolean) run(() -> IN_TRANSACTION.invoke(offsets, group, slot.topic(), slot.partition()));
    }

    /** For a member of any group but a classic one. */
    static void cancelTimers(GroupMetadataManager groups, String group, String member) {
        run(() -> CANCEL.invoke(groups, group, member));
    }

    private static Method bySlot(String name) {
        return method(OffsetMetadataManager.class, name, String.class, String.class, int.class);
    }
}
