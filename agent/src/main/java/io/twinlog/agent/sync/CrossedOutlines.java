package io.twinlog.agent.sync;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Outline;
import io.twinlog.agent.log.Attachments;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.Phase;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.metadata.ConfigRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.image.AclsImage;
import org.apache.kafka.image.ClientQuotasImage;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
import org.apache.kafka.image.ScramImage;
import org.apache.kafka.image.TopicsDelta;
import org.apache.kafka.image.TopicsImage;

/** On a synchronous writer: keeps the {@link Outline} of what has crossed, and gives it back to a broker that starts. */
final class CrossedOutlines {
    private final Broker broker;
    private final LocalMetadata metadata;
    private final UncrossedChanges uncrossed;
    private Set<Source> stored = Set.of();

    /** @param behindAt the offset of the metadata that has crossed; -1 if all has */
    private record Source(LinkSpec link, long revision, long behindAt) {}

    CrossedOutlines(Broker broker, LocalMetadata metadata, UncrossedChanges uncrossed) {
        this.broker = broker;
        this.metadata = metadata;
        this.uncrossed = uncrossed;
    }

    /** Blocks. */
    void store() {
        LocalMetadata.Seen seen = metadata.seen();
        Set<Source> before = stored;
        stored = new HashSet<>();
        for (Link link :
                broker.isDriver() && broker.isCurrent(seen.view()) ? seen.view().links() : List.<Link>of()) {
            MetadataImage crossed = Objects.requireNonNullElse(uncrossed.crossed(link), seen.image());
            // An image that was recalled has no offset, and says nothing new.
            if (link.spec().synchronous() && link.phase() == Phase.WRITING && crossed.offset() >= 0) {
                Source source =
                        new Source(link.spec(), seen.revision(), crossed == seen.image() ? -1 : crossed.offset());
                if (before.contains(source) || isStored(link, Outline.of(crossed, link.spec()))) {
                    stored.add(source);
                }
            }
        }
    }

    /** Stores it if not. */
    private boolean isStored(Link link, Outline outline) {
        Map<String, String> changes =
                outline.replacing(Outline.stored(metadata.seen().image(), link));
        if (!changes.isEmpty()) {
            Attachments.store(broker, link, changes);
            metadata.current();
        }
        return changes.isEmpty();
    }

    /** An image that differs from this one wherever the stored outline does; empty if nothing does. */
    static Optional<MetadataImage> recall(MetadataImage now, Link link) {
        Outline crossed = Outline.stored(now, link);
        Outline present = Outline.of(now, link.spec());
        if (crossed.equals(present)) {
            return Optional.empty();
        }
        MetadataDelta back = new MetadataDelta.Builder().setImage(now).build();
        // Any setting would tell them apart. With this one, no record without a key is taken meanwhile.
        crossed.settingsUnlike(present)
                .forEach(resource -> back.replay(new ConfigRecord()
                        .setResourceType(resource.type().id())
                        .setResourceName(resource.name())
                        .setName(
                                resource.equals(Outline.DEFAULTS)
                                        ? UncrossedChanges.DEFAULT_POLICY
                                        : TopicConfig.CLEANUP_POLICY_CONFIG)
                        .setValue("unknown")));
        // Permissions are compared by identity.
        return Optional.of(new MetadataImage(
                MetadataProvenance.EMPTY,
                now.features(),
                now.cluster(),
                topics(now.topics(), crossed),
                back.apply(MetadataProvenance.EMPTY).configs(),
                crossed.differs(present, Outline.QUOTAS) ? new ClientQuotasImage(Map.of()) : now.clientQuotas(),
                now.producerIds(),
                crossed.differs(present, Outline.ACLS) ? new AclsImage(Map.of()) : now.acls(),
                crossed.differs(present, Outline.USERS) ? new ScramImage(Map.of()) : now.scram(),
                now.delegationTokens()));
    }

    /** One that has gone since is gone on the standby too, which deletes first. */
    private static TopicsImage topics(TopicsImage now, Outline crossed) {
        TopicsDelta known = new TopicsDelta(TopicsImage.EMPTY);
        now.topicsById().forEach((id, topic) -> {
            int partitions = crossed.partitions(id);
            if (partitions > 0) {
                known.replay(new TopicRecord().setName(topic.name()).setTopicId(id));
                IntStream.range(0, partitions)
                        .forEach(index -> known.replay(
                                new PartitionRecord().setTopicId(id).setPartitionId(index)));
            }
        });
        return known.apply();
    }
}
