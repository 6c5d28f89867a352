package io.twinlog.agent.groups;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Quarantine;
import io.twinlog.agent.call.Access;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Call;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Quarantined;
import io.twinlog.core.call.Unsupported;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.report.Suffix;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.jspecify.annotations.Nullable;

/** Notes which groups of an old writer had read beyond the cuts, before a rejoin replaces their offsets, and lowers those that it does not replace. */
final class LostReads {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** To any broker of the new writer. */
    record ReadCuts(String link) implements Call<Found> {}

    record Found(@Nullable Cuts cuts) {}

    private LostReads() {}

    static void serve(Broker broker) {
        broker.calls()
                .serve(
                        ReadCuts.class,
                        Access.NODE,
                        (call, caller) -> new Found(
                                Shard.cuts(broker.view(), broker.view().chosen(call.link()))));
    }

    static void note(Broker broker, Link link, Coordinator coordinator, int index) {
        Order order = link.state().order();
        if (order == null
                || order.kind() != FlipReport.Kind.REJOIN
                || !coordinator.run((shard, records) -> hasOwnOffsets(shard))) {
            return;
        }
        Cuts cuts;
        try {
            cuts = broker.network()
                    .await(Address.peer(link.spec()), new ReadCuts(link.name()), TIMEOUT)
                    .cuts();
        } catch (Unsupported earlierRelease) {
            return;
        }
        if (cuts != null && cuts.lossy() && cuts.generation() == link.generation()) {
            var byGroup = coordinator.run((shard, records) -> beyond(shard, cuts));
            broker.service(Quarantine.class)
                    .noteReads(index, new Quarantined.Reads(link.name(), link.generation(), byGroup));
            coordinator.run((shard, records) -> {
                lowerOthers(shard, cuts, records);
                return Done.DONE;
            });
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

    private static Map<String, List<Suffix>> beyond(Shard shard, Cuts cuts) {
        Map<String, List<Suffix>> byGroup = new TreeMap<>();
        for (String group : shard.names()) {
            for (Slot slot : shard.slots(group)) {
                Commit commit = shard.offset(group, slot);
                PartitionId partition = commit == null ? null : shard.partition(slot, commit.topicId());
                if (commit == null || partition == null || !shard.covers(slot)) {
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
