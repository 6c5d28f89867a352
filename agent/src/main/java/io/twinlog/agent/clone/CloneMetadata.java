package io.twinlog.agent.clone;

import io.twinlog.agent.broker.AgentFeature;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.clone.CloneCalls.FinishClone;
import io.twinlog.agent.permissions.ImportedAcls;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.sync.ProducerIdRanges;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.kafka.common.DirectoryId;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.metadata.ClientQuotaRecord;
import org.apache.kafka.common.metadata.ConfigRecord;
import org.apache.kafka.common.metadata.FeatureLevelRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.ProducerIdsRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.metadata.UserScramCredentialRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.image.writer.ImageWriterOptions;
import org.apache.kafka.image.writer.RecordListWriter;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.metadata.authorizer.StandardAclWithId;
import org.apache.kafka.metadata.util.BatchFileWriter;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/** What a clone's controller starts with: the linked topics under their own IDs, and the standby's users, ACLs and quotas. */
final class CloneMetadata {
    /** With eligible leaders on, Kafka would take each log's only replica for one that has lost records. */
    private static final Set<String> DROPPED_FEATURES =
            Set.of(AgentFeature.NAME, "eligible.leader.replicas.version", "kraft.version");
    /** A clone must never reach the remote tier, and has one replica. */
    private static final Pattern DROPPED_SETTINGS =
            Pattern.compile("remote\\..*|local\\.retention\\..*|min\\.insync\\.replicas|.*\\.throttled\\.replicas");

    private final MetadataImage standby;
    private final List<LinkSpec> links;
    private final FinishClone plan;
    private final Set<String> topics = new HashSet<>();
    private final List<ApiMessageAndVersion> logs = new ArrayList<>();

    CloneMetadata(MetadataImage standby, List<LinkSpec> links, FinishClone plan) {
        this.links = links;
        this.standby = standby;
        this.plan = plan;
        plan.logs()
                .forEach((broker, cloned) -> cloned.starts().byPartition().forEach((partition, start) -> {
                    TopicImage topic = standby.topics().getTopic(LinkView.kafkaId(partition.topic()));
                    if (topic == null) {
                        throw new NoAnswer("a topic was deleted meanwhile");
                    }
                    add(topic.name(), topic.id(), partition.index(), broker, start.leaderEpoch());
                }));
        plan.coordinators()
                .forEach((index, broker) -> add(
                        Topic.GROUP_METADATA_TOPIC_NAME,
                        internalId(Topic.GROUP_METADATA_TOPIC_NAME),
                        index,
                        broker,
                        0));
        add(
                Topic.SHARE_GROUP_STATE_TOPIC_NAME,
                internalId(Topic.SHARE_GROUP_STATE_TOPIC_NAME),
                0,
                plan.controller(),
                0);
    }

    /** Any ID that all nodes agree on. */
    static Uuid internalId(String topic) {
        return LinkView.kafkaId(UUID.nameUUIDFromBytes(topic.getBytes(StandardCharsets.UTF_8)));
    }

    /** It has no leader until its node has started. */
    private void add(String topic, Uuid id, int index, int broker, int leaderEpoch) {
        if (topics.add(topic)) {
            logs.add(new ApiMessageAndVersion(new TopicRecord().setName(topic).setTopicId(id), (short) 0));
        }
        PartitionRecord partition = new PartitionRecord()
                .setTopicId(id)
                .setPartitionId(index)
                .setReplicas(List.of(broker))
                .setIsr(List.of(broker))
                .setDirectories(List.of(DirectoryId.MIGRATING))
                .setLeader(-1)
                .setLeaderEpoch(leaderEpoch)
                .setPartitionEpoch(0);
        logs.add(new PartitionRegistration(partition).toRecord(id, index, options()));
    }

    void write(Path metadataDir) throws IOException {
        RecordListWriter all = new RecordListWriter();
        standby.write(all, options());
        // The logs have producers of both real clusters, so the clone issues IDs from a third range.
        ProducerIdsRecord producers = new ProducerIdsRecord()
                .setBrokerId(plan.controller())
                .setNextProducerId(ProducerIdRanges.first(plan.clusterId()));
        try (BatchFileWriter file = BatchFileWriter.open(metadataDir.resolve("bootstrap.checkpoint"))) {
            all.records().stream()
                    .filter(record -> isOfCluster(record.message()))
                    .forEach(file::append);
            ImportedAcls.plain(standby, links)
                    .forEach((id, acl) -> file.append(
                            new ApiMessageAndVersion(new StandardAclWithId(id, acl).toRecord(), (short) 0)));
            logs.forEach(file::append);
            all.records().stream()
                    .filter(record -> record.message() instanceof ConfigRecord setting && isKept(setting))
                    .forEach(file::append);
            file.append(new ApiMessageAndVersion(producers, (short) 0));
        }
    }

    private ImageWriterOptions options() {
        return new ImageWriterOptions.Builder(standby)
                .setLossHandler(loss -> {})
                .build();
    }

    private static boolean isOfCluster(ApiMessage record) {
        return record instanceof FeatureLevelRecord feature
                ? !DROPPED_FEATURES.contains(feature.name())
                : record instanceof UserScramCredentialRecord || record instanceof ClientQuotaRecord;
    }

    private boolean isKept(ConfigRecord setting) {
        return setting.resourceType() == ConfigResource.Type.TOPIC.id()
                ? topics.contains(setting.resourceName())
                        && !DROPPED_SETTINGS.matcher(setting.name()).matches()
                : setting.resourceType() == ConfigResource.Type.GROUP.id();
    }
}
