package io.twinlog.agent.follow;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Leases;
import io.twinlog.agent.fence.Listeners;
import io.twinlog.agent.follow.DescribeForClients.Host;
import io.twinlog.agent.follow.DescribeForClients.Layout;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.store.Packet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.metadata.MetadataCache;
import org.apache.kafka.server.common.TransactionVersion;

/** Describes this cluster to the other one, and builds the description again only when it may have changed. */
final class LocalLayouts {
    static final short METADATA_VERSION = 12;

    private final Broker broker;
    private final Listeners listeners;
    private final Map<String, Built> built = new HashMap<>();

    private record Built(MetadataImage image, LinkSpec spec, Layout layout, String digest) {}

    LocalLayouts(Broker broker, Listeners listeners) {
        this.broker = broker;
        this.listeners = listeners;
    }

    DescribeForClients.Answer describe(DescribeForClients call) {
        Built now = current(link(call));
        // Read after the layout, so that the epochs of a cluster that has since stepped down are never passed on.
        Link link = link(call);
        boolean writes =
                link.phase().takesWrites() && broker.service(Leases.class).holds(link);
        return new DescribeForClients.Answer(
                writes ? link.generation() : -1,
                now.digest(),
                now.digest().equals(call.knownDigest()) ? null : now.layout());
    }

    private Link link(DescribeForClients call) {
        Link link = broker.view().link(call.link());
        if (link == null || !link.spec().id().equals(call.linkId())) {
            throw new NoAnswer("cluster " + broker.clusterId() + " does not have link " + call.link());
        }
        return link;
    }

    private synchronized Built current(Link link) {
        // The cache's own image, which may be a step behind the view.
        MetadataImage image = broker.server().metadataCache().currentImage();
        built.keySet().removeIf(name -> broker.view().link(name) == null);
        Built last = built.get(link.name());
        if (last != null
                && last.image().topics() == image.topics()
                && last.image().cluster() == image.cluster()
                && last.image().features() == image.features()
                && last.spec().equals(link.spec())) {
            return last;
        }
        Layout layout = layout(link, image);
        Built next = new Built(
                image,
                link.spec(),
                layout,
                UUID.nameUUIDFromBytes(Packet.write(layout)).toString());
        built.put(link.name(), next);
        return next;
    }

    private Layout layout(Link link, MetadataImage image) {
        MetadataCache cache = broker.server().metadataCache();
        Map<String, List<Host>> brokers = new TreeMap<>();
        for (String listener : listeners.following(link)) {
            brokers.put(
                    listener,
                    cache.getAliveBrokerNodes(new ListenerName(listener)).stream()
                            .sorted(Comparator.comparingInt(Node::id))
                            .map(Host::of)
                            .toList());
        }
        Set<String> names = new TreeSet<>(cache.getAllTopics());
        names.removeIf(name -> !link.spec().coversTopic(name) && !Topic.isInternal(name));
        MetadataResponseData topics = new MetadataResponseData();
        topics.topics()
                .addAll(cache.getTopicMetadata(
                        names, broker.server().config().interBrokerListenerName(), false, false));
        byte[] bytes = MessageUtil.byteBufferToArray(
                MessageUtil.toByteBufferAccessor(topics, METADATA_VERSION).buffer());
        return new Layout(brokers, bytes, transactionVersion(image));
    }

    static int transactionVersion(MetadataImage image) {
        return image.features().finalizedVersions().getOrDefault(TransactionVersion.FEATURE_NAME, (short) 0);
    }
}
