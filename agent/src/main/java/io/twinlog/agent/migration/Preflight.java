package io.twinlog.agent.migration;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.migration.SourceLayout.Route;
import io.twinlog.agent.permissions.LocalAccess;
import io.twinlog.agent.permissions.UsedIds;
import io.twinlog.agent.sync.Intake;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.migration.CompactionRace;
import io.twinlog.core.migration.MigratedAccess;
import io.twinlog.core.migration.Migration;
import io.twinlog.core.migration.MigrationCalls;
import io.twinlog.core.migration.SourceRange;
import io.twinlog.core.sync.Catalog;
import io.twinlog.core.sync.Names;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/** Looks at a source before anything is stored, refuses what cannot be migrated, and says what will not cross. */
record Preflight(Broker broker, Intake intake, LocalOffsets local, SourceCluster source, Migration.Choice choice) {
    private static final List<String> ALWAYS = List.of(
            "There is no way back after the cut-over, and the applications must then be restarted with this cluster's address.",
            "Nothing is promised if the source is lost before the cut-over: the copies then stay closed.",
            "Transactional IDs, share groups, group settings, quotas and delegation tokens do not cross.",
            "A producer with acks=0 is not told of the fence, and loses what it sends to the source afterwards.");

    record Findings(Migration.Spec spec, MigrationCalls.Preview preview) {}

    Findings run() {
        SourceLayout layout = source.layout().only(choice::coversTopic);
        Set<String> topics = layout.topics().keySet();
        if (layout.clusterId().equals(broker.clusterId())) {
            throw new Refusal("The address of the source leads to this cluster; give the other one's with --source.");
        }
        if (topics.isEmpty()) {
            throw new Refusal(
                    "The source shows no topic that matches; check --topics, and that the login may describe them.");
        }
        if (topics.size() > Migration.MOST_TOPICS) {
            throw new Refusal(CopiedMetadata.tooMany());
        }
        CopiedAcls acls = new CopiedAcls(broker, intake, source, local);
        CopiedMetadata metadata = new CopiedMetadata(broker, intake, source, acls);
        Map<String, SourceSettings> settings = SourceSettings.read(source, topics);
        List<String> obstacles = layout.topics().values().stream()
                .flatMap(topic -> metadata.obstacle(topic, Objects.requireNonNull(settings.get(topic.name()))).stream())
                .toList();
        if (!obstacles.isEmpty()) {
            throw new Refusal(Names.first(obstacles));
        }
        Map<TopicPartition, SourceRange> ranges = new HashMap<>();
        Map<String, List<GroupOffset>> groups = new TreeMap<>();
        List<String> notices = new ArrayList<>(ALWAYS);
        source.together(
                () -> {
                    ranges.putAll(source.ranges(layout));
                    refuseOldFormats(layout, ranges);
                },
                () -> groups.putAll(new SourceGroups(source).read(choice.groups(), Set.of(), topics::contains, false)),
                () -> notices.addAll(aboutAccess()));
        groups.values().removeIf(offsets -> offsets.stream().noneMatch(offset -> topics.contains(offset.topic())));
        MigratedAccess.Plan access = acls.preview(choice, topics, groups.keySet());
        if (!access.unplaced().isEmpty()) {
            throw new Refusal(Names.first(access.unplaced()));
        }
        notices.addAll(access.notices());
        notices.addAll(aboutTopics(layout, settings));
        aboutProducers(layout.clusterId()).ifPresent(notices::add);
        note(
                notices,
                "These groups also read topics that stay, so their commits on the source are not fenced: %s.",
                groups,
                offsets -> !offsets.stream().allMatch(offset -> topics.contains(offset.topic())));
        int band = 1
                + layout.routes().stream()
                        .mapToInt(route -> EpochBands.bandOf(route.leaderEpoch()))
                        .reduce(0, Math::max);
        return new Findings(
                new Migration.Spec(UUID.randomUUID(), choice, layout.clusterId(), band, notices),
                new MigrationCalls.Preview(
                        List.copyOf(topics),
                        ranges.size(),
                        ranges.values().stream()
                                .mapToLong(range -> range.end() - range.start())
                                .sum(),
                        groups.size(),
                        access.acls().size(),
                        notices));
    }

    /** Such batches come first in a log, and have no leader epoch. So only a log whose start has none is read. */
    private void refuseOldFormats(SourceLayout layout, Map<TopicPartition, SourceRange> ranges) {
        Map<Endpoint, List<Route>> byLeader = layout.byLeader(route -> Optional.ofNullable(ranges.get(route.name()))
                .filter(range -> range.start() < range.end())
                .isPresent());
        Set<String> old = new TreeSet<>();
        source.onEach(
                        byLeader.keySet(),
                        leader -> oldFormats(leader, byLeader.getOrDefault(leader.endpoint(), List.of()), layout))
                .forEach(old::addAll);
        if (!old.isEmpty()) {
            throw new Refusal(
                    "The source holds " + Names.some(old) + " in a message format from before Kafka 0.11, which"
                            + " cannot cross; exclude those topics, or raise message.format.version and let the old records expire.");
        }
    }

    private static Set<String> oldFormats(KafkaConnection leader, List<Route> routes, SourceLayout layout) {
        ListOffsetsResponse starts = leader.call(
                SourceCluster.listOffsets(routes, ListOffsetsRequest.EARLIEST_TIMESTAMP), SourceCluster.TIMEOUT);
        return starts.topics().stream()
                .filter(topic -> topic.partitions().stream()
                        .filter(start -> start.errorCode() == Errors.NONE.code() && start.leaderEpoch() < 0)
                        .anyMatch(start -> isOld(
                                leader,
                                Objects.requireNonNull(layout.topics().get(topic.name())),
                                start.partitionIndex(),
                                start.offset())))
                .map(topic -> topic.name())
                .collect(Collectors.toSet());
    }

    private static boolean isOld(KafkaConnection leader, SourceLayout.Topic topic, int partition, long offset) {
        return SourceCluster.batches(leader, topic.id(), new TopicPartition(topic.name(), partition), offset, 1)
                .stream()
                .anyMatch(batch -> batch.magic() < RecordBatch.MAGIC_VALUE_V2);
    }

    private List<String> aboutAccess() {
        List<String> notices = new ArrayList<>();
        try {
            note(
                    notices,
                    "Kafka gives out no SCRAM secrets; create these users on this cluster before the cut-over: %s.",
                    source.admin(
                            "list its users",
                            admin -> admin.describeUserScramCredentials().all()),
                    user -> true);
        } catch (Refusal notOffered) {
            notices.add("The source does not list its SCRAM users; create them on this cluster before the cut-over.");
        }
        if (source.layout(List.of(Topic.GROUP_METADATA_TOPIC_NAME))
                .errors()
                .containsValue(Errors.TOPIC_AUTHORIZATION_FAILED)) {
            notices.add("For the cut-over, the login needs Describe on every topic of the source, "
                    + Topic.GROUP_METADATA_TOPIC_NAME + " included.");
        }
        boolean enforced = new LocalAccess(broker).enforced();
        if (SourceAcls.read(source).isEmpty()) {
            notices.add(
                    "The source has no authorizer, so the cut-over needs --producers-stopped, and fences no commits of offsets."
                            + (enforced
                                    ? " This cluster has one, so give the applications their ACLs here first."
                                    : ""));
        } else if (!enforced) {
            notices.add("This cluster has no authorizer, so it stores the source's ACLs but does not enforce them.");
        }
        return notices;
    }

    private Optional<String> aboutProducers(String sourceClusterId) {
        if (!intake.maySharedProducersMeet(sourceClusterId)) {
            return Optional.empty();
        }
        Set<String> ids = UsedIds.here(broker, List.of(UsedIds.EVERY_ID));
        return Optional.of(
                "This cluster's producers may have the same producer IDs as the source's. The cut-over asks for a restart of those"
                        + " that are connected, and fences an idle transactional one if the migrated topics have its ID"
                        + (ids.isEmpty() ? "." : ", perhaps among " + Names.some(ids) + "."));
    }

    private List<String> aboutTopics(SourceLayout layout, Map<String, SourceSettings> settings) {
        Catalog local = intake.catalog(topic -> false);
        List<String> notices = new ArrayList<>();
        Set<String> dropped = settings.values().stream()
                .flatMap(topic -> topic.forCopy(local).dropped().stream())
                .collect(Collectors.toSet());
        if (!dropped.isEmpty()) {
            notices.add("These topic settings do not cross: " + Names.some(dropped) + ".");
        }
        note(
                notices,
                "This cluster has too few brokers for all replicas of %s.",
                layout.topics(),
                topic -> topic.replicationFactor() > local.brokers());
        note(
                notices,
                "A first copy may keep a deleted key of %s; raise delete.retention.ms on the source to two minutes or more.",
                settings,
                topic -> topic.effective()
                                .getOrDefault(TopicConfig.CLEANUP_POLICY_CONFIG, "")
                                .contains("compact")
                        && Long.parseLong(topic.effective().getOrDefault(TopicConfig.DELETE_RETENTION_MS_CONFIG, "0"))
                                < 2 * CompactionRace.LEAST_FOR_FIRST_COPY.toMillis());
        return notices;
    }

    private static <T> void note(List<String> notices, String sentence, Map<String, T> byName, Predicate<T> concerned) {
        List<String> names = byName.entrySet().stream()
                .filter(entry -> concerned.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        if (!names.isEmpty()) {
            notices.add(sentence.formatted(Names.some(names)));
        }
    }
}
