package io.twinlog.agent.sync;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Outline;
import io.twinlog.agent.sync.Confirmations.Outcome;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicDelta;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.image.TopicsDelta;
import org.jspecify.annotations.Nullable;

/**
 * On each broker of a synchronous link's writer: the last metadata whose topics, settings and permissions the standby is known
 * to have. It has every change confirmed that it sees, also one that no client waits for.
 */
final class UncrossedChanges {
    static final String DEFAULT_POLICY = "log.cleanup.policy";

    private final Confirmations confirmations;
    private final Map<UUID, Uncrossed> byLink = new ConcurrentHashMap<>();
    private volatile LinkView applied;

    /** @param latest the confirmation of the last change */
    private record Uncrossed(MetadataImage since, CompletableFuture<Outcome> latest) {}

    UncrossedChanges(Confirmations confirmations, LinkView first) {
        applied = first;
        this.confirmations = confirmations;
    }

    /** At the broker's start, when it has no earlier metadata. */
    void recall() {
        LinkView first = applied;
        for (Link link : first.links()) {
            if (isWatched(link)) {
                CrossedOutlines.recall(first.image(), link).ifPresent(crossed -> confirm(link, crossed, first.image()));
            }
        }
    }

    /** On Kafka's metadata thread. */
    void applied(LinkView view, MetadataDelta delta) {
        List<Link> watched = view.links().stream().filter(this::isWatched).toList();
        byLink.keySet().retainAll(watched.stream().map(link -> link.spec().id()).toList());
        for (Link link : watched) {
            if (link.state().inOffice() && concerns(link.spec(), delta)) {
                confirm(link, applied.image(), view.image());
            }
        }
        applied = view;
    }

    /** Null if nothing of this link need wait. */
    @Nullable
    MetadataImage crossed(Link link) {
        MetadataImage last = applied.image();
        if (!isWatched(link)) {
            return null;
        }
        Uncrossed changes = byLink.get(link.spec().id());
        if (changes != null) {
            return changes.since();
        }
        return link.state().inOffice() ? last : null;
    }

    /** Whether a failover could undo settings under which a topic's records expire or are compacted. */
    boolean hasUncrossedSettings(LinkView view, String topic) {
        Link link = view.linkOfTopic(topic);
        MetadataImage crossed = link == null ? null : crossed(link);
        return crossed != null
                && settingsDiffer(new ConfigResource(ConfigResource.Type.TOPIC, topic), crossed, view.image());
    }

    /** Whether a failover could bring compaction back, which would drop the records that have no key. Cheap. */
    boolean hasUncrossedPolicy(LinkView view, String topic) {
        Link link = view == applied && byLink.isEmpty() ? null : view.linkOfTopic(topic);
        MetadataImage crossed = link == null ? null : crossed(link);
        return crossed != null
                && crossed.topics().getTopic(topic) != null
                && !policy(crossed, topic).equals(policy(view.image(), topic));
    }

    private static String policy(MetadataImage image, String topic) {
        return image.configs()
                .configMapForResource(new ConfigResource(ConfigResource.Type.TOPIC, topic))
                .getOrDefault(
                        TopicConfig.CLEANUP_POLICY_CONFIG,
                        image.configs().configMapForResource(Outline.DEFAULTS).getOrDefault(DEFAULT_POLICY, ""));
    }

    static boolean settingsDiffer(ConfigResource resource, MetadataImage one, MetadataImage other) {
        return Outline.sourcesOf(resource)
                .anyMatch(each -> !one.configs()
                        .configMapForResource(each)
                        .equals(other.configs().configMapForResource(each)));
    }

    /** For all that the view shows. Kafka serves from a view a moment before it is applied here. */
    CompletableFuture<Outcome> crossing(Link link, LinkView view) {
        Uncrossed changes = view == applied ? byLink.get(link.spec().id()) : null;
        return changes == null ? confirmations.metadata(link) : changes.latest();
    }

    /** A deposed writer goes on hiding what had not crossed, until its rejoin replaces that. */
    private boolean isWatched(Link link) {
        Link before = applied.link(link.name());
        return before != null
                && before.phase().writerSide()
                && before.generation() == link.generation()
                && confirmations.areNeeded(link);
    }

    private synchronized void confirm(Link link, MetadataImage before, MetadataImage after) {
        CompletableFuture<Outcome> wait = confirmations.metadata(link);
        byLink.merge(
                link.spec().id(), new Uncrossed(before, wait), (earlier, next) -> new Uncrossed(earlier.since(), wait));
        wait.thenAccept(outcome -> ended(link, after, wait, outcome));
    }

    private synchronized void ended(Link link, MetadataImage after, CompletableFuture<Outcome> wait, Outcome outcome) {
        UUID id = link.spec().id();
        Uncrossed changes = byLink.get(id);
        boolean last = changes != null && changes.latest() == wait;
        if (outcome == Outcome.STANDS) {
            byLink.computeIfPresent(id, (same, rest) -> last ? null : new Uncrossed(after, rest.latest()));
        } else if (last && outcome == Outcome.UNKNOWN) {
            confirm(link, after, after);
        }
    }

    private static boolean concerns(LinkSpec link, MetadataDelta delta) {
        return delta.aclsDelta() != null
                || delta.clientQuotasDelta() != null
                || delta.scramDelta() != null
                || (delta.topicsDelta() != null && reshaped(delta.topicsDelta()).anyMatch(link::coversTopic))
                || (delta.configsDelta() != null
                        && delta.configsDelta().changes().keySet().stream()
                                .anyMatch(resource -> Outline.covers(link, resource)));
    }

    private static Stream<String> reshaped(TopicsDelta topics) {
        return Stream.concat(
                topics.deletedTopicIds().stream()
                        .map(topics.image()::getTopic)
                        .filter(Objects::nonNull)
                        .map(TopicImage::name),
                topics.changedTopics().values().stream()
                        .filter(topic -> !topic.image()
                                .partitions()
                                .keySet()
                                .containsAll(topic.partitionChanges().keySet()))
                        .map(TopicDelta::name));
    }
}
