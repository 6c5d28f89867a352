package io.twinlog.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.call.LocalCluster.Topic;
import io.twinlog.core.call.Operator.LinkInfo;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.store.Json;
import java.util.List;
import java.util.Locale;

/** Presents a link. */
final class LinkText {
    private static final int TOPICS = 8;

    private LinkText() {}

    static ObjectNode json(Link link) {
        ObjectNode json = Json.TEXT.valueToTree(link.spec());
        return json.put("mode", link.spec().failover().mode().name().toLowerCase(Locale.ROOT))
                .put("role", link.phase().role())
                .put("phase", link.phase().name())
                .put("disarmed", link.state().disarmed())
                .put("generation", link.generation());
    }

    static ObjectNode json(LinkInfo info, Remote cluster) {
        return json(info.link())
                .put("cluster_name", cluster.name())
                .put("peer_name", cluster.peerName(info.link()))
                .set("matching_topics", Json.TEXT.valueToTree(info.topics()));
    }

    static String of(LinkInfo info, Remote cluster) {
        LinkSpec spec = info.link().spec();
        List<String> topics = info.topics().stream().map(Topic::name).sorted().toList();
        long throttle = spec.throttleBytesPerSecond();
        return """
                Link '%s'%s
                  ID:                   %s
                  This cluster:         %s, %s, generation %d
                  Other cluster:        %s at %s
                  Witness:              %s
                  Topics:               %s
                  Matching now:         %s
                  Groups:               %s
                  Principals:           %s
                  Following listeners:  %s
                  Catch-up limit:       %s
                  Mode:                 %s
                  Automatic failover:   %s
                  Kept transactions:    %s
                """.formatted(
                        spec.name(),
                        marks(info.link()),
                        spec.id(),
                        cluster.name(),
                        info.link().phase().role(),
                        info.link().generation(),
                        cluster.peerName(info.link()),
                        Text.some(spec.peerBootstrap(), 3),
                        spec.witness(),
                        filter(spec.topics()),
                        topics.isEmpty() ? "none" : Text.some(topics, TOPICS),
                        filter(spec.groups()),
                        filter(spec.principals()),
                        orNone(spec.followingListeners())
                                + (spec.takesOtherIds() ? "" : "; transactional IDs: " + filter(spec.ids())),
                        throttle == 0 ? "none" : Text.count(throttle, "byte") + " a second for each broker",
                        PolicyOptions.describeMode(spec.failover()),
                        PolicyOptions.describe(spec.failover()),
                        orNone(spec.failover().keepTransactions()));
    }

    static String marks(Link link) {
        return (link.spec().paused() ? " (paused)" : "") + (link.state().disarmed() ? " (disarmed)" : "");
    }

    static String filter(NameFilter filter) {
        return orNone(filter.include()) + (filter.exclude().isEmpty() ? "" : " except " + orNone(filter.exclude()));
    }

    private static String orNone(List<String> names) {
        return names.isEmpty() ? "none" : String.join(" ", names);
    }
}
