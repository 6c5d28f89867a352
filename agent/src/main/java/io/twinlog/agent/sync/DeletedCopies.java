package io.twinlog.agent.sync;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.History;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.controller.ControllerCalls;
import io.twinlog.agent.fence.StoredDeletions;
import io.twinlog.agent.records.KeptTopics;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.DeletedTopics;
import io.twinlog.core.call.DeletedTopics.Kept;
import io.twinlog.core.call.Outlasting;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.point.Marks;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.Suffix;
import io.twinlog.core.sync.Digest;
import io.twinlog.core.sync.Names;
import io.twinlog.core.sync.Successors;
import io.twinlog.core.sync.TopicSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.image.TopicImage;

/** Takes the copies of deleted topics out of their link, under names of Twinlog's own. */
final class DeletedCopies {
    private static final Duration LEASE_PATIENCE = Duration.ofSeconds(5);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

    private static final Duration LOOK_TIMEOUT = Duration.ofSeconds(1);

    /** Nothing in a kept copy expires or is compacted. */
    private static final Map<String, String> FROZEN = Map.of(
            TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_DELETE,
            TopicConfig.RETENTION_MS_CONFIG, "-1",
            TopicConfig.RETENTION_BYTES_CONFIG, "-1",
            TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false");

    private final Broker broker;
    private final LocalMetadata metadata;
    private final KeptTopics notes;

    DeletedCopies(Broker broker, LocalMetadata metadata, KeptTopics notes) {
        this.broker = broker;
        this.metadata = metadata;
        this.notes = notes;
    }

    /** Blocks. A copy that is known never to have had a record is dropped. One that the controller refuses stays where it is. */
    void setAside(Link link, List<TopicSpec> copies, WriterCatalog.Offer writer, long offeredMs) {
        Steps.Reconciled contents = look(link, copies);
        Map<String, List<Suffix>> ranges = contents.suffixes().stream().collect(Collectors.groupingBy(Suffix::topic));
        List<UUID> empty = new ArrayList<>();
        List<Kept> kept = new ArrayList<>();
        long now = System.currentTimeMillis();
        for (TopicSpec copy : copies) {
            List<Suffix> held = ranges.getOrDefault(copy.name(), List.of());
            Map<Integer, Mark> marks = marks(link, copy);
            if (held.isEmpty()
                    && contents.done().containsAll(TopicSpec.partitionsOf(List.of(copy)))
                    && marks.values().stream().allMatch(mark -> mark.position().offset() == 0)) {
                empty.add(copy.id());
            } else {
                successor(metadata, copy.id())
                        .ifPresent(id -> kept.add(new Kept(
                                id,
                                link.name(),
                                copy.name(),
                                copy.id(),
                                now,
                                copy.settings(),
                                held,
                                null,
                                marks,
                                false,
                                false,
                                writer.outlasting().get(copy.id()),
                                writer.leaving().contains(copy.id()) ? offeredMs : 0,
                                null,
                                new DeletedTopics.Era(link.spec().id(), link.generation()))));
            }
        }
        if (!empty.isEmpty()) {
            metadata.change(new ControllerCalls.DropTopics(link.at(), empty));
        }
        if (!kept.isEmpty()) {
            keep(link, kept, now);
        }
    }

    /** Blocks. On the writer, in place of a deletion. Returns the topics that are gone from the link. */
    List<TopicSpec> keepOwn(Link link, List<TopicSpec> topics, Marks allEnds) {
        Steps.Reconciled contents = look(link, topics);
        Map<UUID, Outlasting> outlasting =
                StoredDeletions.outlasting(metadata.seen().view(), link);
        long now = System.currentTimeMillis();
        List<Kept> kept = new ArrayList<>();
        for (TopicSpec topic : topics) {
            List<Suffix> held = contents.suffixes().stream()
                    .filter(range -> range.topic().equals(topic.name()))
                    .toList();
            if (held.isEmpty() && contents.done().containsAll(TopicSpec.partitionsOf(List.of(topic)))) {
                continue;
            }
            Map<Integer, Mark> ends = new HashMap<>();

            allEnds.byPartition().forEach((partition, end) -> {
                if (partition.topic().equals(topic.id())) {
                    ends.put(partition.index(), end);
                }
            });
            // The standby's copy takes the first, and a restore of one must not pass for the other's.
            UUID id = Successors.of(topic.id()).stream()
                    .filter(successor -> metadata.topic(successor).isEmpty())
                    .reduce((one, later) -> later)
                    .orElseThrow(() -> new Refusal("it has been set aside too often"));
            kept.add(new Kept(
                    id,
                    link.name(),
                    topic.name(),
                    topic.id(),
                    now,
                    topic.settings(),
                    held,
                    null,
                    ends,
                    true,
                    false,
                    outlasting.get(topic.id()),
                    now,
                    null,
                    null));
        }
        Map<String, String> refused = kept.isEmpty() ? Map.of() : keep(link, kept, now);
        if (!refused.isEmpty()) {
            throw new Refusal(refused.values().iterator().next());
        }
        return topics.stream()
                .filter(topic -> metadata.topic(topic.id()).isEmpty())
                .toList();
    }

    private Map<String, String> keep(Link link, List<Kept> kept, long nowMs) {
        notes.put(kept);
        record(link, kept, nowMs);
        long deadline = System.nanoTime() + LEASE_PATIENCE.toNanos();
        while (true) {
            try {
                return rename(link, kept);
            } catch (Refusal e) {
                // Just after a failover, the controller has yet to hear of the lease that a writer's broker holds.
                if (!link.phase().takesWrites() || System.nanoTime() - deadline > 0) {
                    throw e;
                }
                LockSupport.parkNanos(RETRY_PAUSE.toNanos());
            }
        }
    }

    private Map<Integer, Mark> marks(Link link, TopicSpec copy) {
        Coverage coverage = broker.service(Coverage.class);
        return TopicSpec.partitionsOf(List.of(copy)).stream()
                .filter(partition -> coverage.marked(link, partition) != null)
                .collect(Collectors.toMap(PartitionId::index, partition -> coverage.mark(link, partition)));
    }

    static Optional<UUID> successor(LocalMetadata metadata, UUID topic) {
        return Successors.of(topic).stream()
                .filter(id -> metadata.topic(id).isEmpty())
                .findFirst();
    }

    /** A broker that is silent holds up nothing: its partitions count as not empty. */
    private Steps.Reconciled look(Link link, List<TopicSpec> copies) {
        var call = new Orphans.QuarantinePartitions(link.at(), TopicSpec.partitionsOf(copies), true);
        Set<PartitionId> seen = new HashSet<>();
        List<Suffix> ranges = new ArrayList<>();
        Futures.await(Futures.all(broker.liveBrokers().stream()
                        .map(id -> broker.network()
                                .call(new Address.Broker(id), call, LOOK_TIMEOUT)
                                .exceptionally(failure -> new Steps.Reconciled(Set.of(), List.of())))
                        .toList()))
                .forEach(answer -> {
                    seen.addAll(answer.done());
                    ranges.addAll(answer.suffixes());
                });
        return new Steps.Reconciled(seen, ranges);
    }

    private void record(Link link, List<Kept> kept, long nowMs) {
        String id = "deletion/" + Digest.of(kept.stream().map(Kept::id).toList().toString());
        String summary = "The writer deleted "
                + Names.some(kept.stream().map(Kept::topic).toList())
                + (kept.get(0).own() ? " before the standby had all of it" : "")
                + "; this cluster has set its copy aside, and 'twinlog link deleted-topics' says until when.";
        List<Suffix> ranges =
                kept.stream().flatMap(each -> each.ranges().stream()).toList();
        Futures.await(broker.service(History.class)
                .record(new Event(id, nowMs, link.name(), link.generation(), "deletion", summary, ranges, null)));
    }

    /** Returns the reason for each that the controller refused. */
    private Map<String, String> rename(Link link, List<Kept> kept) {
        Map<String, String> refused = new HashMap<>();
        List<Kept> left = new ArrayList<>(kept);
        while (!left.isEmpty()) {
            List<ControllerCalls.Rename> renames = left.stream()
                    .map(each -> new ControllerCalls.Rename(
                            each.topicId(), each.id(), DeletedTopics.PREFIX + LinkView.kafkaId(each.id()), FROZEN))
                    .toList();
            refused.putAll(metadata.change(new ControllerCalls.SetTopicsAside(link.at(), renames))
                    .refused());
            if (!left.removeIf(each -> metadata.topic(each.topicId())
                    .map(TopicImage::name)
                    .map(refused::containsKey)
                    .orElse(true))) {
                throw new NoAnswer("the controller did not set " + left.get(0).topic() + " aside");
            }
        }
        return refused;
    }
}
