package io.twinlog.agent.controller;

import io.twinlog.agent.Agent;
import io.twinlog.agent.broker.AgentFeature;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.sync.TopicSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.metadata.ConfigRecord;

/** Why a linked topic may not be tiered, or cease to be. */
record TieringRules(MetadataLog log) {
    Optional<String> refuseChange(String topic, List<ConfigRecord> changes) {
        if (!Agent.linksTieredTopics() || log.quorum().featureLevel(AgentFeature.NAME) < ProtocolVersion.SEVENTH) {
            return changes.stream()
                    .filter(change -> change.name().equals(TopicSettings.TIERED) && TopicSettings.isOn(change.value()))
                    .findAny()
                    .map(any -> "Tiered storage cannot be mirrored; exclude " + topic + " from its link first.");
        }
        Map<String, String> next = new HashMap<>(settings(topic));
        changes.forEach(change -> next.put(change.name(), change.value()));
        // Either would reach the standby as a setting, and drop its records ahead of the recovery point.
        boolean stops = TopicSettings.isOn(next.get(TopicSettings.TIERED))
                ? TopicSettings.isOn(next.get(TopicSettings.COPY_DISABLED))
                : isTiered(topic);
        return stops
                ? Optional.of("A linked topic cannot stop tiering; exclude " + topic + " from its link first.")
                : Optional.empty();
    }

    /** The standby could keep only the part on its disks, so one slip would delete both archives. */
    Optional<String> refuseDeletion(String topic) {
        return Agent.linksTieredTopics() && isTiered(topic)
                ? Optional.of("The standby cannot keep a deleted tiered topic; exclude " + topic
                        + " from its link, and then delete it on each cluster.")
                : Optional.empty();
    }

    private boolean isTiered(String topic) {
        return TopicSettings.isOn(settings(topic).get(TopicSettings.TIERED));
    }

    private Map<String, String> settings(String topic) {
        return log.quorum().settings(new ConfigResource(ConfigResource.Type.TOPIC, topic));
    }
}
