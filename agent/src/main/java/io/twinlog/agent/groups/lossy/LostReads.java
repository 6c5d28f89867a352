package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.GroupCoordinators;
import io.twinlog.agent.broker.Quarantine;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.agent.groups.coordinator.StoredOffsets;
import io.twinlog.agent.groups.share.ShareGroups;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Quarantined;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.report.Suffix;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.metadata.PartitionRegistration;
import org.jspecify.annotations.Nullable;

/** Notes which groups of an old writer had read beyond the cuts, before a rejoin replaces their offsets, and lowers those that it does not replace. */
public final class LostReads {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** To any broker of the new writer. */
    record ReadCuts(String link) implements Call<Found> {}

    record Found(@Nullable Cuts cuts) {}

    /** To each broker of an old writer that rejoins. */
    record NoteReadsOf(LinkVersion link, Set<String> topics) implements Call<Noted> {}

    record Noted(Set<Integer> coordinators) {}

    private LostReads() {}

    public static void serve(Broker broker) {
        broker.calls()
                .serve(
                        ReadCuts.class,
                        Access.NODE,
                        (call, caller) -> new Found(
                                Shard.cuts(broker.view(), broker.view().chosen(call.link()))));
        broker.calls()
                .serve(
                        NoteReadsOf.class,
                        Access.NODE,
                        (call, caller) -> noteLed(broker, broker.awaitLink(call.link()), call.topics()));
    }

    /** Blocks. For topics that a rejoin is about to remove, since Kafka removes their offsets with them. */
    public static void noteBeforeRemoval(Broker broker, Link link, Set<String> topics) {
        if (!link.state().hasRejoinOrder()) {
            return;
        }
        Set<Integer> missing =
                new HashSet<>(GroupCoordinators.all(broker.view()).keySet());
        NoteReadsOf call = new NoteReadsOf(link.at(), topics);
        Futures.await(Futures.all(broker.liveBrokers().stream()
                        .map(id -> broker.network().call(new Address.Broker(id), call, TIMEOUT.multipliedBy(3)))
                        .toList()))
                .forEach(noted -> missing.removeAll(noted.coordinators()));
        if (!missing.isEmpty()) {
            throw new NoAnswer(missing.size() + " partitions of " + Coordinator.TOPIC + " have no leader");
        }
    }

    private static Noted noteLed(Broker broker, Link link, Set<String> topics) {
        Map<Integer, PartitionRegistration> led = new HashMap<>(GroupCoordinators.all(broker.view()));
        led.values().removeIf(partition -> partition.leader != broker.brokerId());
        Cuts cuts = led.isEmpty() ? null : failoversCuts(broker, link);
        if (cuts != null) {
            led.keySet().forEach(index -> noteTopics(broker, link, index, cuts, topics));
        }
        return new Noted(led.keySet());
    }

    private static void noteTopics(Broker broker, Link link, int index, Cuts cuts, Set<String> topics) {
        Map<String, List<Suffix>> byGroup;
        try {
            byGroup = new Coordinator(broker, link.spec(), index)
                    .read(shard -> hasOwnOffsets(shard) ? beyond(shard, cuts, topics::contains) : Map.of());
        } catch (ApiException e) {
            throw new NoAnswer("group coordinator " + index + " is not loaded on broker " + broker.brokerId());
        }
        if (!byGroup.isEmpty()) {
            // A repetition may find some of the topics gone, and must not replace this note.
            UUID name = UUID.nameUUIDFromBytes(byGroup.toString().getBytes(StandardCharsets.UTF_8));
            broker.service(Quarantine.class)
                    .noteReads(index + "/" + name, new Quarantined.Reads(link.name(), link.generation(), byGroup));
        }
    }

    /** Blocks. Null unless a failover began the link's generation. */
    public static @Nullable Cuts failoversCuts(Broker broker, Link link) {
        Cuts cuts = broker.network()
                .await(Address.peer(link.spec()), new ReadCuts(link.name()), TIMEOUT)
                .cuts();
        return cuts != null && cuts.lossy() && cuts.generation() == link.generation() ? cuts : null;
    }

    public static void note(Broker broker, Link link, Coordinator coordinator, int index) {
        if (!link.state().hasRejoinOrder() || !coordinator.run((shard, records) -> hasOwnOffsets(shard))) {
            return;
        }
        Cuts cuts = failoversCuts(broker, link);
        if (cuts != null) {
            var byGroup = coordinator.run((shard, records) -> beyond(shard, cuts, topic -> true));
            broker.service(Quarantine.class)
                    .noteReads(String.valueOf(index), new Quarantined.Reads(link.name(), link.generation(), byGroup));
            coordinator.run((shard, records) -> {
                lowerOthers(shard, cuts, records);
                new Neighbours(broker.service(AwayMembers.class)).failedOver(shard, cuts.generation(), records);
                return Done.DONE;
            });
            broker.service(ShareGroups.class).lowerOwn(coordinator, cuts.positions());
        }
    }

    /** The groups of other links, of none, and this cluster's own get no offsets from the new writer. */
    private static void lowerOthers(Shard shard, Cuts cuts, List<CoordinatorRecord> records) {
        StoredOffsets.lowerAll(
                shard,
                (group, partition, commit) -> {
                    boolean spared = (shard.covers(group) && !shard.isLocal(group))
                            || cuts.pending().contains(partition)
                            || EpochBands.bandOf(commit.position().leaderEpoch()) >= cuts.generation();
                    return spared
                            ? null
                            : Objects.requireNonNullElse(cuts.positions().get(partition), new Position(0, -1));
                },
                records);
    }

    private static boolean hasOwnOffsets(Shard shard) {
        GroupMark mark = shard.mark();
        return mark != null && mark.writer();
    }

    private static Map<String, List<Suffix>> beyond(Shard shard, Cuts cuts, Predicate<String> topics) {
        Map<String, List<Suffix>> byGroup = new TreeMap<>();
        for (String group : shard.names()) {
            for (Slot slot : shard.slots(group)) {
                Commit commit = shard.offset(group, slot);
                PartitionId partition = commit == null ? null : shard.partition(slot, commit.topicId());
                if (commit == null || partition == null || !shard.covers(slot) || !topics.test(slot.topic())) {
                    continue;
                }
                // A partition without a cut never reached the new writer.
                Position cut = cuts.positions().get(partition);
                long start = cut == null ? 0 : cut.offset();
                if (commit.offset() > start) {
                    byGroup.computeIfAbsent(ShareOffsets.owner(group), same -> new ArrayList<>())
                            .add(new Suffix(slot.topic(), slot.partition(), start, commit.offset()));
                }
            }
        }
        return byGroup;
    }
}
