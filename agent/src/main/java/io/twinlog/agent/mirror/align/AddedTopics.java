package io.twinlog.agent.mirror.align;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Attachments;
import io.twinlog.agent.log.Leader;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Uncompared;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.image.TopicImage;
import org.jspecify.annotations.Nullable;

/**
 * Nothing says which of the topics that were added to a link an old transaction spans, or which hold the results of another.
 * So until all of them are in the recovery point, a failover opens none.
 */
public final class AddedTopics {
    public static final Duration EVERY = Duration.ofSeconds(1);

    private final Broker broker;

    private volatile @Nullable Look last;

    private record Look(LinkView view, Link link, Optional<String> unjoined) {}

    public AddedTopics(Broker broker) {
        this.broker = broker;
    }

    /** The topic or partition for whose first copy this one stays closed. */
    public Optional<String> mayTearWith(Link link, Leader leader) {
        return awaitedBy(link, leader.name().topic())
                .filter(other -> !link.state().releasing());
    }

    /** What was added with this topic, and is not in the recovery point. */
    public Optional<String> awaitedBy(Link link, String topic) {
        if (link.spec().isJoining(topic)) {
            return Optional.of("the added topics");
        }
        LinkView view = broker.view();
        return added(view, link)
                .filter(added -> added.includes(link, topic))
                .flatMap(added -> unjoined(view, link, added));
    }

    public static boolean isUncompared(LinkView view, Link link, Leader leader) {
        return view.attachment(link.name(), Uncompared.KEY, Uncompared.class)
                .filter(joined -> joined.includes(link, leader.name().topic()))
                .isPresent();
    }

    public boolean isCopying(Link link) {
        LinkView view = broker.view();
        return added(view, link).flatMap(added -> unjoined(view, link, added)).isPresent();
    }

    /** Blocks. The driver removes the note once it has served. */
    public void tend(Link link) {
        LinkView view = broker.view();
        Uncompared added = added(view, link).orElse(null);
        if (added == null) {
            return;
        }
        if (!added.isFor(link)
                || (link.phase() == Phase.FOLLOWING
                        && unjoined(view, link, added).isEmpty())) {
            Attachments.store(broker, link, broker.isDriver() ? Map.of(Uncompared.UNJOINED, "") : Map.of());
        }
    }

    private static Optional<Uncompared> added(LinkView view, Link link) {
        return view.attachment(link.name(), Uncompared.UNJOINED, Uncompared.class);
    }

    private Optional<String> unjoined(LinkView view, Link link, Uncompared added) {
        Look look = last;
        if (look == null || look.view() != view || !look.link().equals(link)) {
            look = new Look(view, link, findUnjoined(view, link, added));
            last = look;
        }
        return look.unjoined();
    }

    private Optional<String> findUnjoined(LinkView view, Link link, Uncompared added) {
        Cuts cuts = view.cuts(link).orElse(null);
        for (TopicImage topic : view.topics(link)) {
            if (!added.includes(link, topic.name()) || link.spec().isJoining(topic.name())) {
                continue;
            }
            for (int index : topic.partitions().keySet()) {
                PartitionId id = new PartitionId(LinkView.id(topic.id()), index);
                boolean wasMirrored = cuts == null
                        || cuts.pending().contains(id)
                        || cuts.positions().get(id) != null;
                if (wasMirrored && !broker.service(Coverage.class).hasJoined(link, id)) {
                    return Optional.of(topic.name() + "-" + index);
                }
            }
        }
        return Optional.empty();
    }
}
