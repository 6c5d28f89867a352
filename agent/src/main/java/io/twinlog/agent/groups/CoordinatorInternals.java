package io.twinlog.agent.groups;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.groups.Slot;
import java.lang.reflect.AccessibleObject;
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

    private interface Reflection<T> {
        T get() throws ReflectiveOperationException;
    }

    private CoordinatorInternals() {}

    @SuppressWarnings("unchecked")
    static CoordinatorRuntime<GroupCoordinatorShard, CoordinatorRecord> runtime(Broker broker) {
        return (CoordinatorRuntime<GroupCoordinatorShard, CoordinatorRecord>)
                call(() -> RUNTIME.get(broker.server().groupCoordinator()));
    }

    static GroupMetadataManager groups(GroupCoordinatorShard shard) {
        return (GroupMetadataManager) call(() -> GROUPS.get(shard));
    }

    static OffsetMetadataManager offsets(GroupCoordinatorShard shard) {
        return (OffsetMetadataManager) call(() -> OFFSETS.get(shard));
    }

    static CoordinatorTimer<?> timer(GroupCoordinatorShard shard) {
        return (CoordinatorTimer<?>) call(() -> TIMER.get(shard));
    }

    static @Nullable OffsetAndMetadata offset(OffsetMetadataManager offsets, String group, Slot slot) {
        return (OffsetAndMetadata) call(() -> OFFSET.invoke(offsets, group, slot.topic(), slot.partition()));
    }

    static boolean inTransaction(OffsetMetadataManager offsets, String group, Slot slot) {
        return (Boolean) call(() -> IN_TRANSACTION.invoke(offsets, group, slot.topic(), slot.partition()));
    }

    private static Field field(Class<?> owner, String name) {
        return opened(() -> owner.getDeclaredField(name));
    }

    private static Method bySlot(String name) {
        return opened(() -> OffsetMetadataManager.class.getDeclaredMethod(name, String.class, String.class, int.class));
    }

    private static <T extends AccessibleObject> T opened(Reflection<T> lookup) {
        T member = call(lookup);
        member.setAccessible(true);
        return member;
    }

    private static <T> T call(Reflection<T> reflection) {
        try {
            return reflection.get();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("This Kafka's group coordinator is not what Twinlog expects", e);
        }
    }
}
