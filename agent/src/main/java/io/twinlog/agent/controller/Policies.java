package io.twinlog.agent.controller;

import io.twinlog.agent.broker.Private;
import java.lang.reflect.Field;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.controller.ConfigurationControlManager;
import org.apache.kafka.controller.QuorumController;
import org.apache.kafka.controller.ReplicationControlManager;
import org.apache.kafka.controller.TwinlogQuorum;

/** A cluster's policies judge what clients ask for. A copy is of what the writer's policies have allowed. */
final class Policies {
    private static final Field TOPICS = Private.field(QuorumController.class, "replicationControl");
    private static final Field CREATE = Private.field(ReplicationControlManager.class, "createTopicPolicy");
    private static final Field SETTINGS = Private.field(QuorumController.class, "configurationControl");
    private static final Field ALTER = Private.field(ConfigurationControlManager.class, "alterConfigPolicy");

    private final Object topics;
    private final Object settings;

    Policies(TwinlogQuorum quorum) {
        topics = Private.run(() -> TOPICS.get(quorum.controller()));
        settings = Private.run(() -> SETTINGS.get(quorum.controller()));
    }

    /** Only on the controller's thread, where no client's request is planned meanwhile. */
    <T> T without(Supplier<T> plan) {
        Object create = swap(CREATE, topics, Optional.empty());
        Object alter = swap(ALTER, settings, Optional.empty());
        try {
            return plan.get();
        } finally {
            swap(CREATE, topics, create);
            swap(ALTER, settings, alter);
        }
    }

    private static Object swap(Field policy, Object owner, Object next) {
        return Private.run(() -> {
            Object before = policy.get(owner);
            policy.set(owner, next);
            return before;
        });
    }
}
