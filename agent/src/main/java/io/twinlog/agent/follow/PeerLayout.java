package io.twinlog.agent.follow;

import io.twinlog.agent.follow.DescribeForClients.Host;
import io.twinlog.agent.follow.DescribeForClients.Layout;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** The other cluster's brokers and leaders, as last heard. It never changes. */
final class PeerLayout {
    static final PeerLayout UNKNOWN = new PeerLayout("", Map.of(), List.of(), 0);

    final String digest;
    final int transactionVersion;
    final Map<String, List<Host>> hosts;
    private final Map<String, List<Node>> brokers = new HashMap<>();
    private final Map<String, MetadataResponseTopic> byName = new HashMap<>();
    private final Map<Uuid, String> names = new HashMap<>();

    private PeerLayout(
            String digest, Map<String, List<Host>> hosts, Collection<MetadataResponseTopic> topics, int version) {
        this.digest = digest;
        this.hosts = hosts;
        transactionVersion = version;
        hosts.forEach((listener, all) ->
                brokers.put(listener, all.stream().map(Host::node).toList()));
        for (MetadataResponseTopic topic : topics) {
            byName.put(topic.name(), topic);
            names.put(topic.topicId(), topic.name());
        }
    }

    static PeerLayout of(Spares spares) {
        return new PeerLayout("", spares.brokers(), List.of(), 0);
    }

    static PeerLayout of(String digest, Layout layout) {
        MetadataResponseData topics = new MetadataResponseData(
                new ByteBufferAccessor(ByteBuffer.wrap(layout.topics())), LocalLayouts.METADATA_VERSION);
        return new PeerLayout(digest, layout.brokers(), topics.topics(), layout.transactionVersion());
    }

    /** The brokers on the listener of the same name, or else on the only one that follows the link there. */
    List<Node> brokers(String listener) {
        return brokers.size() == 1 ? brokers.values().iterator().next() : brokers.getOrDefault(listener, List.of());
    }

    Optional<Node> broker(String listener, int id) {
        return brokers(listener).stream().filter(node -> node.id() == id).findFirst();
    }

    Set<String> topicNames() {
        return byName.keySet();
    }

    @Nullable
    String name(Uuid topicId) {
        return names.get(topicId);
    }

    /** A copy that one response may hold. Its partitions are shared, and must not be changed. */
    @Nullable
    MetadataResponseTopic topic(String name) {
        MetadataResponseTopic topic = byName.get(name);
        return topic == null
                ? null
                : new MetadataResponseTopic()
                        .setName(name)
                        .setTopicId(topic.topicId())
                        .setErrorCode(topic.errorCode())
                        .setPartitions(topic.partitions());
    }

    /** The leader of the partition of a coordinator's topic that a key belongs to. */
    Optional<Node> coordinator(String listener, String topicName, String key) {
        List<MetadataResponsePartition> partitions =
                Objects.requireNonNull(byName.get(topicName)).partitions();
        int index = Utils.abs(key.hashCode()) % partitions.size();
        return partitions.stream()
                .filter(partition -> partition.partitionIndex() == index)
                .findFirst()
                .flatMap(partition -> broker(listener, partition.leaderId()));
    }
}
