package io.twinlog.agent.sync;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.controller.ControllerCalls;
import io.twinlog.agent.fence.StoredDeletions;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.sync.Catalog;
import io.twinlog.core.sync.TopicSpec;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kafka.server.KafkaRaftServer;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicImage;

/** This broker's metadata as topic sync sees it, and the way to change it and see the change. */
final class LocalMetadata {
    static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);

    private final Broker broker;
    private volatile Seen seen;
    private Set<UUID> decided;

    /** @param revision changes with anything that is synced, but not with a link's phase or attachments */
    record Seen(LinkView view, long revision) {
        MetadataImage image() {
            return view.image();
        }
    }

    LocalMetadata(Broker broker) {
        this.broker = broker;
        seen = new Seen(broker.view(), 0);
        decided = StoredDeletions.decided(seen.view());
    }

    synchronized void applied(LinkView view, MetadataDelta delta) {
        Set<UUID> decidedBefore = decided;
        if (view.image().configs() != seen.image().configs()) {
            decided = StoredDeletions.decided(view);
        }
        boolean changed = delta.topicsDelta() != null
                || delta.clusterDelta() != null
                || delta.aclsDelta() != null
                || delta.clientQuotasDelta() != null
                || delta.scramDelta() != null
                || !roles(view).equals(roles(seen.view()))
                || !decided.equals(decidedBefore)
                || (delta.configsDelta() != null
                        && !Set.of(LinkView.STATE)
                                .containsAll(delta.configsDelta().changes().keySet()));
        seen = new Seen(view, seen.revision() + (changed ? 1 : 0));
        notifyAll();
    }

    /** A switchover changes its link's state several times, and each catalog made anew would lengthen its pause. */
    private static Map<LinkSpec, Boolean> roles(LinkView view) {
        return view.links().stream()
                .collect(Collectors.toMap(Link::spec, link -> link.phase().writerSide()));
    }

    Seen seen() {
        return seen;
    }

    Optional<TopicImage> topic(UUID id) {
        return Optional.ofNullable(seen.image().topics().getTopic(LinkView.kafkaId(id)));
    }

    /** Blocks until this broker has all that its controller had committed. */
    Seen current() {
        reach(Futures.await(committedOffset()));
        return seen;
    }

    CompletableFuture<Long> committedOffset() {
        return broker.network()
                .call(Address.CONTROLLER, new Store.ReadLinks(), CALL_TIMEOUT)
                .thenApply(Store.Links::offset);
    }

    /** Blocks until the controller has made a change and this broker has applied it. */
    ControllerCalls.Applied change(Call<ControllerCalls.Applied> call) {
        return change(call, CALL_TIMEOUT);
    }

    /** @param applying how long this broker may take over it */
    ControllerCalls.Applied change(Call<ControllerCalls.Applied> call, Duration applying) {
        ControllerCalls.Applied applied = Futures.await(broker.network().call(Address.CONTROLLER, call, CALL_TIMEOUT));
        reach(applied.offset(), applying);
        return applied;
    }

    void reach(long offset) {
        reach(offset, CALL_TIMEOUT);
    }

    private void reach(long offset, Duration limit) {
        await("apply its metadata", image -> image.offset() >= offset, limit);
    }

    void await(String what, Predicate<MetadataImage> condition) {
        await(what, condition, CALL_TIMEOUT);
    }

    private synchronized void await(String what, Predicate<MetadataImage> condition, Duration limit) {
        long deadline = System.nanoTime() + limit.toNanos();
        try {
            while (!condition.test(seen.image()) && deadline - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        if (!condition.test(seen.image())) {
            throw new NoAnswer("broker " + broker.brokerId() + " did not " + what + " in time");
        }
    }

    /** Blocks until each live broker has answered. */
    <R> List<R> askEveryBroker(Call<R> call) {
        return Futures.await(Futures.all(broker.liveBrokers().stream()
                .map(id -> broker.network().call(new Address.Broker(id), call, CALL_TIMEOUT))
                .toList()));
    }

    Catalog catalog(MetadataImage image, Predicate<String> covered) {
        List<TopicSpec> topics = image.topics().topicsByName().values().stream()
                .filter(topic -> covered.test(topic.name()))
                .map(topic -> describe(image, topic))
                .sorted(Comparator.comparing(TopicSpec::name))
                .toList();
        List<TopicSpec> logs = Arrays.stream(Shadow.values())
                .flatMap(shadow -> describe(image, shadow.sourceTopic()).stream())
                .toList();
        return new Catalog(
                topics, logs, defaults(image), image.cluster().brokers().size());
    }

    static Map<String, TopicSpec> shadows(MetadataImage image, LinkSpec link) {
        return Arrays.stream(Shadow.values())
                .flatMap(shadow -> describe(image, shadow.topic(link)).stream())
                .collect(Collectors.toMap(TopicSpec::name, topic -> topic));
    }

    Optional<TopicSpec> describe(String name) {
        return describe(seen.image(), name);
    }

    private static Optional<TopicSpec> describe(MetadataImage image, String name) {
        return Optional.ofNullable(image.topics().getTopic(name)).map(topic -> describe(image, topic));
    }

    static TopicSpec describe(MetadataImage image, TopicImage topic) {
        // A partition that is being moved has both its old and its new replicas.
        int replicas = topic.partitions().values().stream()
                .mapToInt(partition -> partition.replicas.length - partition.removingReplicas.length)
                .min()
                .orElse(1);
        int[] brokers = image.cluster().brokers().keySet().stream()
                .mapToInt(Integer::intValue)
                .sorted()
                .toArray();
        List<Integer> leaders = IntStream.range(0, topic.partitions().size())
                .mapToObj(index -> Arrays.binarySearch(
                        brokers, Objects.requireNonNull(topic.partitions().get(index)).replicas[0]))
                // A broker that was unregistered has no rank, so its neighbour stands in.
                .map(rank -> rank >= 0 ? rank : Math.max(0, -rank - 2))
                .toList();
        return new TopicSpec(
                topic.name(),
                LinkView.id(topic.id()),
                topic.partitions().size(),
                replicas,
                image.configs().configMapForResource(new ConfigResource(ConfigResource.Type.TOPIC, topic.name())),
                leaders);
    }

    private Map<String, String> defaults(MetadataImage image) {
        Map<String, String> cluster =
                image.configs().configMapForResource(new ConfigResource(ConfigResource.Type.BROKER, ""));
        Map<String, String> defaults = new TreeMap<>();
        KafkaRaftServer.configSchema()
                .resolveEffectiveTopicConfigs(broker.server().config().originals(), cluster, Map.of(), Map.of())
                .forEach((key, entry) -> {
                    if (entry.value() != null && !entry.isSensitive()) {
                        defaults.put(key, entry.value());
                    }
                });
        return defaults;
    }
}
