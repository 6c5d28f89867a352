package io.twinlog.agent.controller;

import io.twinlog.core.Refusal;
import io.twinlog.core.sync.Names;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.feature.Features;
import org.apache.kafka.common.feature.SupportedVersionRange;
import org.apache.kafka.common.metadata.FeatureLevelRecord;
import org.apache.kafka.controller.TwinlogQuorum;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.metadata.ControllerRegistration;
import org.apache.kafka.metadata.VersionRange;

/** The feature level that keeps nodes without the agent out of a cluster for as long as it has a link. */
public final class AgentFeature {
    public static final String NAME = "twinlog.version";

    private static final short LEVEL = 1;

    private AgentFeature() {}

    public static Features<SupportedVersionRange> advertiseOnBroker(Features<SupportedVersionRange> stock) {
        Map<String, SupportedVersionRange> features = new HashMap<>(stock.features());
        features.put(NAME, new SupportedVersionRange((short) 0, LEVEL));
        return Features.supportedFeatures(features);
    }

    public static void advertiseOnController(Map<String, VersionRange> features) {
        features.put(NAME, VersionRange.of(0, LEVEL));
    }

    /** Our record bypasses Kafka's own check, and a plain broker that is already registered would stay. */
    public static void checkEveryNode(
            Collection<BrokerRegistration> brokers, Collection<ControllerRegistration> controllers) {
        List<String> plain = Stream.concat(
                        brokers.stream()
                                .filter(node -> lacks(node.supportedFeatures()))
                                .map(node -> "broker " + node.id()),
                        controllers.stream()
                                .filter(node -> lacks(node.supportedFeatures()))
                                .map(node -> "controller " + node.id()))
                .toList();
        if (!plain.isEmpty()) {
            throw new Refusal("Twinlog's agent is missing on " + Names.some(plain)
                    + "; restart each with -javaagent:twinlog-agent.jar, or unregister it if it is gone for good.");
        }
    }

    private static boolean lacks(Map<String, VersionRange> supported) {
        VersionRange range = supported.get(NAME);
        return range == null || !range.contains(LEVEL);
    }

    static void require(TwinlogQuorum quorum, Batch batch) {
        if (quorum.featureLevel(NAME) < LEVEL) {
            checkEveryNode(quorum.brokers(), quorum.controllers());
            batch.add(new FeatureLevelRecord().setName(NAME).setFeatureLevel(LEVEL));
        }
    }

    /** A plain controller dies on the record that set the level, so the log must start after the one that cleared it. */
    public static boolean needsSnapshot(MetadataDelta delta) {
        return delta.featuresDelta() != null
                && delta.image().features().finalizedVersions().containsKey(NAME)
                && delta.featuresDelta()
                        .changes()
                        .getOrDefault(NAME, Optional.of(LEVEL))
                        .isEmpty();
    }

    static void release(Batch batch) {
        batch.add(new FeatureLevelRecord().setName(NAME).setFeatureLevel((short) 0));
    }
}
