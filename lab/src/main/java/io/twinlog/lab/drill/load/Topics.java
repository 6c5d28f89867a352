package io.twinlog.lab.drill.load;

import io.twinlog.core.Refusal;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.sandbox.Await;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** The drill's use of Kafka's admin client. */
public final class Topics {
    static final short REPLICAS = 3;
    private static final int PARTITIONS_A_REQUEST = 1_000;
    private static final int SHORT_SEGMENT_BYTES = 8 << 20;
    private static final Duration LIMIT = Duration.ofMinutes(5);

    /** Kafka needs tombstones and markers to outlast a replica's absence from its cluster, so they stay a minute. */
    private static final Map<String, String> COMPACTED = Map.of(
            "min.insync.replicas",
            "2",
            "cleanup.policy",
            "compact",
            "segment.ms",
            "4000",
            "min.cleanable.dirty.ratio",
            "0.01",
            "delete.retention.ms",
            "60000");

    private Topics() {}

    /** Creates the topics on east and waits until both clusters have all their replicas in sync. */
    public static void create(Layout layout, Bootstraps addresses) {
        Map<String, String> settings = new HashMap<>(Map.of("min.insync.replicas", "2"));
        if (layout.profile().shortRetention()) {
            settings.put("retention.ms", String.valueOf(layout.profile().retentionS() * 1_000L));
            settings.put("segment.bytes", String.valueOf(SHORT_SEGMENT_BYTES));
        }
        List<NewTopic> topics = IntStream.range(0, layout.profile().topics())
                .mapToObj(topic -> new NewTopic(layout.topicName(topic), layout.width(), REPLICAS)
                        .configs(layout.compacted(topic) ? COMPACTED : settings))
                .collect(Collectors.toCollection(ArrayList::new));
        if (layout.profile().deletes()) {
            topics.add(new NewTopic(layout.trimmedTopic(), Layout.SHORT_LIVED_WIDTH, REPLICAS)
                    .configs(Map.of("min.insync.replicas", "2", "segment.ms", "1000")));
            topics.add(new NewTopic(layout.expiringTopic(), Layout.SHORT_LIVED_WIDTH, REPLICAS)
                    .configs(Map.of(
                            "min.insync.replicas",
                            "2",
                            "segment.ms",
                            "1000",
                            "retention.ms",
                            String.valueOf(Layout.EXPIRING_MS))));
        }
        if (layout.profile().tiered()) {
            topics.stream()
                    .filter(topic -> !topic.configs().equals(COMPACTED))
                    .forEach(topic -> tier(topic, layout.profile().tieredSegmentMs()));
        }
        create(addresses, Site.EAST, topics, Math.max(1, PARTITIONS_A_REQUEST / layout.width()));
        Arrays.stream(Site.values()).forEach(site -> awaitInSync(layout, addresses, site));
    }

    /** @param step how many go into one request */
    static void create(Bootstraps addresses, Site site, List<NewTopic> topics, int step) {
        try (Admin admin = Admin.create(addresses.settingsFor(addresses.direct(site)))) {
            for (int from = 0; from < topics.size(); from += step) {
                admin.createTopics(topics.subList(from, Math.min(topics.size(), from + step)))
                        .all()
                        .toCompletionStage()
                        .toCompletableFuture()
                        .join();
            }
        } catch (CompletionException e) {
            throw new Refusal("The drill's topics could not be created on " + site + " (" + e.getCause()
                    + "); check the address, or choose another prefix in the profile.");
        }
    }

    private static void tier(NewTopic topic, int segmentMs) {
        Map<String, String> settings = new HashMap<>(topic.configs());
        settings.putAll(Map.of(
                "remote.storage.enable",
                "true",
                "segment.ms",
                String.valueOf(segmentMs),
                "local.retention.ms",
                "1000"));
        topic.configs(settings);
    }

    /** Waits until one more broker of this cluster can be lost. */
    public static void awaitInSync(Layout layout, Bootstraps addresses, Site site) {
        try (Admin admin = Admin.create(addresses.settingsFor(addresses.direct(site)))) {
            Await.until(
                    LIMIT,
                    () -> inSync(admin, layout),
                    () -> "Not all replicas on " + site + " came into sync; see its brokers' logs.");
        }
    }

    private static boolean inSync(Admin admin, Layout layout) {
        return answer(admin.listTopics(new ListTopicsOptions().listInternal(true))
                        .names())
                .filter(names -> names.containsAll(layout.topicNames()))
                .flatMap(names -> answer(admin.describeTopics(names).allTopicNames()))
                .filter(topics -> topics.values().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .allMatch(p -> p.isr().size() == p.replicas().size()))
                .isPresent();
    }

    /** The node ID of each partition's leader on one cluster, by partition number, once all have one. */
    public static Map<Integer, Integer> leaders(Layout layout, Bootstraps addresses, Site site) {
        Map<Integer, Integer> leaders = new HashMap<>();
        try (Admin admin = Admin.create(addresses.settingsFor(addresses.direct(site)))) {
            Await.until(
                    LIMIT,
                    () -> {
                        leaders.clear();
                        answer(admin.describeTopics(layout.topicNames()).allTopicNames())
                                .orElse(Map.of())
                                .forEach((name, topic) -> topic.partitions().stream()
                                        .filter(p -> p.leader() != null
                                                && !p.leader().isEmpty())
                                        .forEach(p -> leaders.put(
                                                layout.number(name, p.partition()),
                                                p.leader().id())));
                        return leaders.size() == layout.profile().partitions();
                    },
                    () -> "Not all partitions on " + site + " got a leader; see its controllers' logs.");
        }
        return leaders;
    }

    /** Returns once the controller has given up on the dead brokers. */
    public static void awaitOnly(Bootstraps addresses, String survivors, int survivorCount) {
        try (Admin admin = Admin.create(addresses.settingsFor(survivors))) {
            Await.until(
                    LIMIT,
                    () -> answer(admin.describeCluster().nodes())
                            .filter(nodes -> nodes.size() == survivorCount)
                            .isPresent(),
                    () -> "The controller never fenced the killed brokers; see its log.");
        }
    }

    /** For the drill's topics alone, since Kafka's own would lose offsets and transactions. */
    public static void allowUncleanElections(Layout layout, Bootstraps addresses, String brokers, boolean allowed) {
        Collection<AlterConfigOp> setting = List.of(new AlterConfigOp(
                new ConfigEntry(TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, String.valueOf(allowed)),
                AlterConfigOp.OpType.SET));
        var change = layout.topicNames().stream()
                .collect(
                        Collectors.toMap(name -> new ConfigResource(ConfigResource.Type.TOPIC, name), name -> setting));
        try (Admin admin = Admin.create(addresses.settingsFor(brokers))) {
            Await.until(
                    LIMIT,
                    () -> answer(admin.incrementalAlterConfigs(change).all().thenApply(done -> true))
                            .isPresent(),
                    () -> "The controller did not change unclean.leader.election.enable; see its log.");
        }
    }

    /** Elects whoever is left. */
    public static void electUncleanly(Layout layout, Bootstraps addresses, String survivors) {
        try (Admin admin = Admin.create(addresses.settingsFor(survivors))) {
            int all = layout.profile().partitions();
            for (int from = 0; from < all; from += PARTITIONS_A_REQUEST) {
                Set<TopicPartition> partitions = IntStream.range(from, Math.min(all, from + PARTITIONS_A_REQUEST))
                        .mapToObj(layout::name)
                        .collect(Collectors.toSet());
                Await.until(
                        LIMIT,
                        () -> answer(admin.electLeaders(ElectionType.UNCLEAN, partitions)
                                        .partitions())
                                .isPresent(),
                        () -> "The controller refused the unclean election; see its log.");
            }
        }
    }

    /** Lets the replicas that came back lead again, so that clients see what they hold. */
    public static void electPreferred(Bootstraps addresses, Site site) {
        try (Admin admin = Admin.create(addresses.settingsFor(addresses.direct(site)))) {
            Await.until(
                    LIMIT,
                    () -> answer(admin.electLeaders(ElectionType.PREFERRED, null)
                                    .partitions())
                            .isPresent(),
                    () -> "The controller of " + site + " refused to elect the preferred leaders; see its log.");
        }
    }

    /** The node ID of a cluster's active controller, once it is another than the given one. */
    public static int activeController(Bootstraps addresses, Site site, int otherThan) {
        try (Admin admin = Admin.create(addresses.settingsFor(addresses.direct(site)))) {
            AtomicInteger active = new AtomicInteger(otherThan);
            Await.until(
                    LIMIT,
                    () -> {
                        answer(admin.describeMetadataQuorum().quorumInfo())
                                .ifPresent(quorum -> active.set(quorum.leaderId()));
                        return active.get() != otherThan;
                    },
                    () -> site + " has no active controller; see its controllers' logs.");
            return active.get();
        }
    }

    /** The committed offsets of the drill's groups on one cluster, by group and partition. */
    public static Map<String, Long> groupOffsets(Layout layout, Bootstraps addresses, Site site) {
        Map<String, ListConsumerGroupOffsetsSpec> groups = Stream.concat(
                        layout.groups().stream().map(layout::kafkaName),
                        Stream.of(layout.profile().prefix() + "-pipeline"))
                .collect(Collectors.toMap(name -> name, name -> new ListConsumerGroupOffsetsSpec()));
        Map<String, Long> offsets = new HashMap<>();
        try (Admin admin = Admin.create(addresses.settingsFor(addresses.direct(site)))) {
            answer(admin.listConsumerGroupOffsets(groups).all())
                    .orElseThrow(() -> new Refusal(site + " did not give its groups' offsets; see its brokers' logs."))
                    .forEach((group, all) -> all.forEach(
                            (partition, offset) -> offsets.put(group + " on " + partition, offset.offset())));
        }
        return offsets;
    }

    /** Each partition's end on the writer, by partition number. */
    static long[] logEnds(Layout layout, Bootstraps addresses) {
        String brokers = addresses.clients();
        Map<String, Object> settings = addresses.settingsFor(brokers);
        // Half of these addresses may be frozen.
        settings.putAll(Stage.TUNED);
        List<TopicPartition> partitions = IntStream.range(0, layout.profile().partitions())
                .mapToObj(layout::name)
                .toList();
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            Map<TopicPartition, Long> ends = consumer.endOffsets(partitions, LIMIT);
            return partitions.stream()
                    .mapToLong(partition -> Objects.requireNonNull(ends.get(partition)))
                    .toArray();
        } catch (KafkaException e) {
            throw new Refusal(
                    "A new client could not get the log ends from " + brokers + " (" + e + "); see the brokers' logs.");
        }
    }

    static <T> Optional<T> answer(KafkaFuture<T> future) {
        return future.toCompletionStage()
                .toCompletableFuture()
                .handle((value, error) -> Optional.ofNullable(value))
                .join();
    }
}
