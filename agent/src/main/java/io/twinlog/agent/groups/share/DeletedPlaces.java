package io.twinlog.agent.groups.share;

import io.twinlog.agent.Agent;
import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Attachments;
import io.twinlog.agent.log.Batches;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Position;
import io.twinlog.core.sync.Successors;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.share.ShareCoordinatorRecordSerde;
import org.apache.kafka.coordinator.share.generated.ShareSnapshotKey;
import org.apache.kafka.coordinator.share.generated.ShareSnapshotValue;
import org.apache.kafka.coordinator.share.generated.ShareUpdateKey;
import org.apache.kafka.coordinator.share.generated.ShareUpdateValue;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Where the share groups that do not cross stood in a linked topic that was deleted. Kafka removes their state with the topic,
 * but its log has that until it is next pruned. Each cluster notes its own, and such a group begins there in the restored topic.
 */
public final class DeletedPlaces implements Component {
    private static final String PREFIX = "share-places.";
    private static final ShareCoordinatorRecordSerde SERDE = new ShareCoordinatorRecordSerde();
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final Duration TIDY_PAUSE = Duration.ofMinutes(10);

    /** How far brokers may differ in when they hear of a deletion, and how long a log may take to get a new leader. */
    private static final long SLACK_MS = Duration.ofMinutes(1).toMillis();

    private final Broker broker;
    private final Map<Uuid, Deletion> deletions = new ConcurrentHashMap<>();

    /** @param noted the logs of share state that this broker has read for it */
    private record Deletion(String link, long heardMs, Set<Integer> noted) {}

    private record Reader(Uuid topic, String group, int partition) {}

    /** @param start with the epoch of the leader that stored it */
    record Place(String group, int partition, Position start) {}

    record Places(UUID topic, long deletedMs, List<Place> places) {}

    public DeletedPlaces(Broker broker) {
        this.broker = broker;
    }

    @Override
    public void start() {
        broker.threads().repeat("deleted-places", PAUSE, this::note);
        broker.threads().repeat("old-deleted-places", TIDY_PAUSE, this::tidy);
    }

    @Override
    public void afterMetadata(LinkView previous, LinkView view, MetadataDelta delta) {
        for (Uuid id : delta.topicsDelta() == null
                ? Set.<Uuid>of()
                : delta.topicsDelta().deletedTopicIds()) {
            TopicImage topic = previous.image().topics().getTopic(id);
            Link link = topic == null ? null : previous.linkOfTopic(topic.name());
            if (link != null) {
                deletions.put(id, new Deletion(link.name(), System.currentTimeMillis(), new HashSet<>()));
            }
        }
    }

    /** On a leader, for a group that has no state in the partition. */
    static long begin(Broker broker, String group, TopicIdPartition partition, long byKafka) {
        UUID id = LinkView.id(partition.topicId());
        if (!Successors.isSuccessor(id)) {
            return byKafka;
        }
        LinkView view = broker.view();
        return view.links().stream()
                .flatMap(link -> Attachments.all(view, link, PREFIX, Places.class).values().stream())
                .sorted(Comparator.comparingLong(Places::deletedMs).reversed())
                .flatMap(note -> note.places().stream()
                        .filter(place -> place.group().equals(group) && place.partition() == partition.partition())
                        .filter(place -> !Successors.nearest(note.topic(), id::equals, Set.of())
                                .isEmpty()))
                .findFirst()
                .map(place -> within(
                        broker.server().replicaManager().localLogOrException(partition.topicPartition()),
                        place.start()))
                .orElse(byKafka);
    }

    /** The group may have read records that the restored copy never got. */
    private static long within(UnifiedLog log, Position start) {
        // A start that an operator has set is of no leader.
        long end = log.endOffsetForEpoch(start.leaderEpoch())
                .filter(found -> start.leaderEpoch() > 0)
                .map(found -> found.offset())
                .orElse(log.logEndOffset());
        return Math.max(log.logStartOffset(), Math.min(start.offset(), end));
    }

    /** Blocks. Reads each log once for all of the deletions. */
    private void note() {
        long now = System.currentTimeMillis();
        for (int index : deletions.isEmpty()
                ? Set.<Integer>of()
                : broker.view().partitions(Topic.SHARE_GROUP_STATE_TOPIC_NAME).keySet()) {
            Map<Uuid, Deletion> due = new HashMap<>(deletions);
            due.values().removeIf(deletion -> deletion.noted().contains(index));
            Logs.partition(broker, new TopicPartition(Topic.SHARE_GROUP_STATE_TOPIC_NAME, index))
                    .filter(local -> local.isLeader() && !due.isEmpty())
                    .map(Partition::localLogOrException)
                    .ifPresent(log -> note(log, index, due));
        }
        deletions.values().removeIf(deletion -> now - deletion.heardMs() > SLACK_MS);
    }

    private void note(UnifiedLog log, int index, Map<Uuid, Deletion> due) {
        Map<Reader, Position> starts = new HashMap<>();
        Batches.find(log, log.logStartOffset(), log.logEndOffset(), batch -> {
            if (!batch.isControlBatch()) {
                batch.forEach(record -> read(record, due, starts));
            }
            return false;
        });
        Map<Uuid, List<Place>> byTopic = starts.entrySet().stream()
                .filter(each -> !crosses(each.getKey().group()))
                .collect(Collectors.groupingBy(
                        each -> each.getKey().topic(),
                        Collectors.mapping(
                                each -> new Place(
                                        each.getKey().group(), each.getKey().partition(), each.getValue()),
                                Collectors.toList())));
        due.forEach((topic, deletion) -> {
            store(LinkView.id(topic), index, deletion, byTopic.getOrDefault(topic, List.of()));
            deletion.noted().add(index);
        });
    }

    /** Such a group's start is kept with the offsets. */
    private boolean crosses(String group) {
        Link link = broker.view().linkOfGroup(group);
        return link != null && link.phase().writerSide();
    }

    private static void read(Record record, Map<Uuid, Deletion> due, Map<Reader, Position> starts) {
        CoordinatorRecord entry = SERDE.deserialize(record.key(), record.value());
        Reader reader;
        if (entry.key() instanceof ShareSnapshotKey key) {
            reader = new Reader(key.topicId(), key.groupId(), key.partition());
        } else if (entry.key() instanceof ShareUpdateKey key) {
            reader = new Reader(key.topicId(), key.groupId(), key.partition());
        } else {
            return;
        }
        Deletion deletion = due.get(reader.topic());
        if (deletion == null) {
            return;
        }
        if (entry.value() == null) {
            // A later one is the deletion's own.
            if (record.timestamp() < deletion.heardMs() - SLACK_MS) {
                starts.remove(reader);
            }
        } else if (entry.value().message() instanceof ShareSnapshotValue whole) {
            starts.compute(
                    reader,
                    (same, earlier) ->
                            whole.startOffset() < 0 ? null : new Position(whole.startOffset(), whole.leaderEpoch()));
        } else if (entry.value().message() instanceof ShareUpdateValue update && update.startOffset() >= 0) {
            starts.put(reader, new Position(update.startOffset(), update.leaderEpoch()));
        }
    }

    private void store(UUID topic, int index, Deletion deletion, List<Place> places) {
        Link link = broker.view().link(deletion.link());
        if (link != null && !places.isEmpty()) {
            Map<String, String> notes = new HashMap<>();
            Attachments.notes(places, some -> new Places(topic, deletion.heardMs(), some))
                    .forEach(json -> notes.put(PREFIX + topic + "." + index + "." + notes.size(), json));
            Attachments.store(broker, link, notes);
        }
    }

    /** A copy may be restored until its retention ends, and a group then has as long again. */
    private void tidy() {
        long oldest = System.currentTimeMillis()
                - 2 * Agent.settings().deletedTopicsRetention().toMillis();
        LinkView view = broker.view();
        for (Link link : broker.isDriver() ? view.links() : List.<Link>of()) {
            Map<String, String> removed = new HashMap<>();
            Attachments.all(view, link, PREFIX, Places.class).forEach((name, note) -> {
                if (note.deletedMs() < oldest) {
                    removed.put(name, "");
                }
            });
            Attachments.store(broker, link, removed);
        }
    }
}
