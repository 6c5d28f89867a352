package io.twinlog.agent.mirror.writer;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Outline;
import io.twinlog.agent.log.Attachments;
import io.twinlog.agent.log.Leader;
import io.twinlog.core.link.Link;
import io.twinlog.core.store.Json;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;

/**
 * Tells an operator's order to open a short partition from a topic that allowed unclean elections all along. The standby's
 * driver keeps a list of the topics that allow them. After a promotion it only takes off the list those that no longer do.
 */
public final class UncleanSettings {
    public static final Duration EVERY = Duration.ofMillis(500);
    private static final String KEY = "unclean";

    private UncleanSettings() {}

    record Stored(Set<UUID> topics) {}

    /** Whether the setting was turned on after the promotion. */
    public static boolean ordersOpening(Link link, Leader leader) {
        LinkView view = leader.broker().view();
        return link.phase().writerSide()
                && leader.log().config().uncleanLeaderElectionEnable
                && !stored(view, link).contains(leader.id().topic());
    }

    /** Blocks. */
    public static void note(Broker broker, Link link) {
        LinkView view = broker.view();
        Set<UUID> stored = stored(view, link);
        if (!broker.isDriver() || (stored.isEmpty() && !link.phase().mirrors())) {
            return;
        }
        Set<UUID> allowing = view.topics(link).stream()
                .filter(topic -> allows(broker, view, topic.name()))
                .map(topic -> LinkView.id(topic.id()))
                .filter(id -> link.phase().mirrors() || stored.contains(id))
                .collect(Collectors.toSet());
        if (!allowing.equals(stored)) {
            Attachments.store(broker, link, Map.of(KEY, allowing.isEmpty() ? "" : Json.write(new Stored(allowing))));
        }
    }

    private static boolean allows(Broker broker, LinkView view, String topic) {
        return isAllowedInMetadata(view, topic).orElse(broker.server().config().uncleanLeaderElectionEnable());
    }

    /** Empty if that is left to the controllers' files. A broker's own file has no say in Kafka's elections. */
    static Optional<Boolean> isAllowedInMetadata(LinkView view, String topic) {
        return Outline.sourcesOf(new ConfigResource(ConfigResource.Type.TOPIC, topic))
                .flatMap(source -> Stream.ofNullable(view.image()
                        .configs()
                        .configMapForResource(source)
                        .get(TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG)))
                .findFirst()
                .map(value -> Boolean.parseBoolean(value.trim()));
    }

    private static Set<UUID> stored(LinkView view, Link link) {
        return view.attachment(link.name(), KEY, Stored.class)
                .map(Stored::topics)
                .orElse(Set.of());
    }
}
