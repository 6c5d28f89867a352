package io.twinlog.agent.controller;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.sync.TopicSettings;
import io.twinlog.core.sync.TopicSpec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.metadata.ConfigRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.RemoveTopicRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.controller.TwinlogQuorum;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.apache.kafka.storage.internals.log.LogConfig;

/**
 * Makes and drops the standby's topics, and makes Twinlog's own. Kafka checks each one, and a copy then gets
 * the writer's topic ID and {@link TwinLeaders}. A record that cannot be replayed kills the controller, so names and IDs are checked here first.
 */
final class MirrorTopics {
    /** A wider topic is created with this many partitions, and grown by later calls. */
    private static final int MAX_NEW_PARTITIONS = Batch.MAX_RECORDS / 2;

    /** Planned, and never made. */
    private static final String STAND_IN = Internal.PREFIX + "_stand_in";

    private final MetadataLog log;
    private final TwinlogQuorum quorum;
    private final Policies policies;

    MirrorTopics(MetadataLog log) {
        this.log = log;
        this.quorum = log.quorum();
        this.policies = new Policies(quorum);
    }

    Map<String, String> apply(ControllerCalls.MirrorTopics call, Batch batch) {
        LinkSpec link = log.mirroringAt(call.link()).spec();
        Map<String, String> refused = new TreeMap<>();
        Set<Object> seen = new HashSet<>();
        for (TopicSpec topic : call.topics()) {
            try {
                if (!link.coversTopic(topic.name()) && !MetadataLog.isShadow(link, topic.name())) {
                    throw new Refusal("The link does not cover it.");
                }
                if (!seen.add(topic.name()) || !seen.add(topic.id())) {
                    throw new Refusal("It is listed twice.");
                }
                if (!batch.offer(TwinLeaders.place(quorum, topic, plan(topic)))) {
                    break;
                }
            } catch (ApiException | Refusal e) {
                refused.put(topic.name(), Futures.message(e));
            }
        }
        return refused;
    }

    List<ApiMessageAndVersion> plan(TopicSpec topic) {
        Uuid id = LinkView.kafkaId(topic.id());
        Optional<Uuid> existing = quorum.topicId(topic.name());
        if (existing.isEmpty()) {
            return create(topic, id);
        }
        if (!existing.get().equals(id)) {
            throw new Refusal("The standby has another topic of this name.");
        }
        List<ApiMessageAndVersion> records = new ArrayList<>(reconfigure(topic));
        int partitions = quorum.partitionCount(id);
        if (partitions < topic.partitions()) {
            records.addAll(grow(topic, id, partitions, Math.min(topic.partitions(), partitions + MAX_NEW_PARTITIONS)));
        }
        return records.isEmpty() ? restate(topic) : records;
    }

    /** Kafka gives new partitions as many replicas as the first has, or none. With too few brokers, a new topic's stand in. */
    private List<ApiMessageAndVersion> grow(TopicSpec topic, Uuid id, int from, int to) {
        int replicas = quorum.partition(id, 0).orElseThrow().replicas.length;
        if (replicas <= usableBrokers()) {
            return quorum.planPartitions(topic.name(), to);
        }
        List<ApiMessageAndVersion> records = new ArrayList<>();
        for (ApiMessageAndVersion record : planTopic(STAND_IN, to - from, (short) replicas, Map.of())) {
            if (record.message() instanceof PartitionRecord partition) {
                partition
                        .setTopicId(id)
                        .setPartitionId(from + partition.partitionId())
                        .setLeaderEpoch(Epochs.floor(log.links(), topic.name()));
                records.add(record);
            }
        }
        return records;
    }

    /** Kafka places nothing on a broker whose directories are all cordoned. */
    private long usableBrokers() {
        return quorum.brokers().stream()
                .filter(BrokerRegistration::hasUncordonedDirs)
                .count();
    }

    /**
     * The asker sees other settings than the controller has. A broker that replays a topic's creation and deletion at once,
     * as at its start, keeps that topic's settings for the next of the same name.
     */
    private List<ApiMessageAndVersion> restate(TopicSpec topic) {
        return LogConfig.configKeys().keySet().stream()
                .filter(key -> !TopicSettings.isLocal(key))
                .map(key -> new ApiMessageAndVersion(
                        new ConfigRecord()
                                .setResourceType(ConfigResource.Type.TOPIC.id())
                                .setResourceName(topic.name())
                                .setName(key)
                                .setValue(topic.settings().get(key)),
                        (short) 0))
                .toList();
    }

    private List<ApiMessageAndVersion> create(TopicSpec topic, Uuid id) {
        if (Uuid.RESERVED.contains(id) || quorum.topicName(id).isPresent()) {
            throw new Refusal("Its topic ID is in use on the standby under another name.");
        }
        List<ApiMessageAndVersion> records = planTopic(
                topic.name(),
                Math.min(topic.partitions(), MAX_NEW_PARTITIONS),
                (short) topic.replicationFactor(),
                topic.settings());
        for (ApiMessageAndVersion record : records) {
            if (record.message() instanceof TopicRecord created) {
                created.setTopicId(id);
            } else if (record.message() instanceof PartitionRecord partition) {
                partition.setTopicId(id);
            }
        }
        return records;
    }

    Map<String, String> createOwn(ControllerCalls.CreateOwnTopic call, Batch batch) {
        if (!Internal.isTwinlogs(call.name())) {
            throw new Refusal(call.name() + " is not one of Twinlog's topics; use a Kafka client for it.");
        }
        try {
            if (quorum.topicId(call.name()).isEmpty()) {
                batch.offer(planTopic(call.name(), call.partitions(), call.replicas(), call.settings()));
            } else {
                batch.offer(addMissing(call.name(), call.settings()));
            }
        } catch (ApiException e) {
            throw new NoAnswer("cannot create " + call.name() + ": " + e.getMessage());
        }
        return Map.of();
    }

    private List<ApiMessageAndVersion> addMissing(String topic, Map<String, String> settings) {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        Map<String, Map.Entry<AlterConfigOp.OpType, String>> changes = new TreeMap<>();
        settings.forEach((key, value) -> changes.put(key, Map.entry(AlterConfigOp.OpType.SET, value)));
        changes.keySet().removeAll(quorum.settings(resource).keySet());
        return policies.without(() -> quorum.planSettings(resource, changes));
    }

    /** With fewer replicas if there are too few brokers: a weaker copy is better than none. */
    List<ApiMessageAndVersion> planTopic(String name, int partitions, short replicas, Map<String, String> settings) {
        CreatableTopic request = new CreatableTopic()
                .setName(name)
                .setNumPartitions(partitions)
                .setReplicationFactor((short) Math.min(replicas, Math.max(1, usableBrokers())));
        settings.forEach((key, value) ->
                request.configs().add(new CreatableTopicConfig().setName(key).setValue(value)));
        return policies.without(() -> quorum.planTopic(request));
    }

    private List<ApiMessageAndVersion> reconfigure(TopicSpec topic) {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic.name());
        Map<String, Map.Entry<AlterConfigOp.OpType, String>> changes = new TreeMap<>();
        quorum.settings(resource).keySet().stream()
                .filter(key -> !TopicSettings.isLocal(key))
                .forEach(key -> changes.put(key, Map.entry(AlterConfigOp.OpType.DELETE, "")));
        topic.settings().forEach((key, value) -> changes.put(key, Map.entry(AlterConfigOp.OpType.SET, value)));
        return policies.without(() -> quorum.planSettings(resource, changes));
    }

    Map<String, String> drop(ControllerCalls.DropTopics call, Batch batch) {
        LinkSpec link = log.mirroringAt(call.link()).spec();
        call.topics().stream()
                .distinct()
                .map(LinkView::kafkaId)
                .filter(id -> quorum.topicName(id).filter(link::coversTopic).isPresent())
                .limit(batch.room())
                .forEach(id -> batch.add(new RemoveTopicRecord().setTopicId(id)));
        return Map.of();
    }
}
