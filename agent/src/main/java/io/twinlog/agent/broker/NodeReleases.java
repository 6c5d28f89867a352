package io.twinlog.agent.broker;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.image.ClusterImage;
import org.apache.kafka.metadata.ControllerRegistration;
import org.apache.kafka.metadata.VersionRange;
import org.apache.kafka.raft.RaftClient;

/**
 * Each node's release of Twinlog. A node registers it as the highest level of a feature that is never set, 1.2.3 as
 * 10203. So it is known of controllers and of stopped nodes too.
 */
public final class NodeReleases {
    /** Of a node that does not say. */
    public static final String EARLIER = "0.2 or earlier";

    static final String FEATURE = "twinlog.release";

    private static final int PART = 100;

    private NodeReleases() {}

    /** By node, such as "broker 101". */
    public static Map<String, String> of(Broker broker) {
        return of(broker.view().image().cluster(), broker.server().raftManager().client());
    }

    static Map<String, String> of(ClusterImage nodes, RaftClient<?> quorum) {
        Map<String, String> releases = new LinkedHashMap<>();
        new TreeMap<>(nodes.brokers())
                .forEach((id, node) -> releases.put("broker " + id, name(node.supportedFeatures())));
        AgentFeature.voters(nodes.controllers().values(), quorum).stream()
                .sorted(Comparator.comparingInt(ControllerRegistration::id))
                .forEach(node -> releases.put("controller " + node.id(), name(node.supportedFeatures())));
        return releases;
    }

    /** 1 outside the agent's jar. */
    static short own() {
        Matcher parts = Pattern.compile("(\\d+)\\.(\\d+)\\.(\\d+)")
                .matcher(String.valueOf(NodeReleases.class.getPackage().getImplementationVersion()));
        return parts.lookingAt()
                ? (short) ((Integer.parseInt(parts.group(1)) * PART + Integer.parseInt(parts.group(2))) * PART
                        + Integer.parseInt(parts.group(3)))
                : 1;
    }

    private static String name(Map<String, VersionRange> features) {
        VersionRange range = features.get(FEATURE);
        return range == null
                ? EARLIER
                : range.max() / PART / PART + "." + range.max() / PART % PART + "." + range.max() % PART;
    }
}
