package io.twinlog.agent.fence;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.sync.Leaving.Stage;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.TopicImage;

/**
 * The topics that are held for their deletion. A hold ends by itself, so one whose broker dies blocks nothing for long. A
 * deletion that is decided closes its topic for good.
 */
public final class LeavingTopics {
    private static final Duration HOLD = Duration.ofSeconds(10);

    private final Supplier<LinkView> view;
    private final StoredDeletions stored;
    private final LongSupplier nanos;
    private final Runnable awaitWrites;
    private final Map<UUID, Hold> byDeletion = new ConcurrentHashMap<>();

    private volatile Predicate<String> awaitsChange = topic -> false;

    private record Hold(Set<UUID> topics, Stage stage, long untilNanos) {}

    /** @param awaitWrites returns once every write that was let in has ended */
    LeavingTopics(Supplier<LinkView> view, LongSupplier nanos, Runnable awaitWrites) {
        this.view = view;
        stored = new StoredDeletions(view);
        this.nanos = nanos;
        this.awaitWrites = awaitWrites;
    }

    /** Also closes the topics whose new records must not cross ahead of another change. */
    public void closeWhile(Predicate<String> awaitsChange) {
        this.awaitsChange = awaitsChange;
    }

    /** Returns once every write that was let in has ended. */
    public void awaitWrites() {
        awaitWrites.run();
    }

    /** Blocks. */
    public void hold(UUID deletion, Set<UUID> topics, Stage stage) {
        if (stage == Stage.OPEN) {
            byDeletion.remove(deletion);
            return;
        }
        Hold before = byDeletion.put(deletion, new Hold(topics, stage, nanos.getAsLong() + HOLD.toNanos()));
        if (stage == Stage.CLOSED && (before == null || before.stage() != stage)) {
            awaitWrites.run();
        }
    }

    /** By the log's own topic ID, since the log takes writes for a moment after its topic has left the metadata. */
    boolean isClosed(Partition partition) {
        return stored.isDecided(partition) || isHeldClosed(partition) || awaitsChange.test(partition.topic());
    }

    private boolean isHeldClosed(Partition partition) {
        return !byDeletion.isEmpty()
                && holds().stream()
                        .anyMatch(hold -> hold.stage() == Stage.CLOSED
                                && partition
                                        .topicId()
                                        .exists(id -> hold.topics().contains(LinkView.id(id))));
    }

    /** Whether a transaction would begin to write a held topic. */
    public boolean keepsOut(Collection<TopicPartition> present, Collection<TopicPartition> added) {
        return !byDeletion.isEmpty()
                && holds().stream()
                        .anyMatch(hold -> added.stream().anyMatch(each -> has(hold, each.topic()))
                                && present.stream().noneMatch(each -> has(hold, each.topic())));
    }

    private Collection<Hold> holds() {
        long now = nanos.getAsLong();
        byDeletion.values().removeIf(hold -> hold.untilNanos() - now < 0);
        return byDeletion.values();
    }

    /** By ID, so a new topic of the same name is free at once. */
    private boolean has(Hold hold, String name) {
        TopicImage topic = view.get().image().topics().getTopic(name);
        return topic != null && hold.topics().contains(LinkView.id(topic.id()));
    }
}
