package io.twinlog.core.point;

import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.PointCalls.Commit;
import io.twinlog.core.point.PointCalls.Input;
import io.twinlog.core.point.Stretch.Entry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the most commits that a cut can keep of what the standby has replicated.
 *
 * <p>A commit is left out if one of its markers has not arrived, and a marker if its commit is not known to be complete.
 * So is everything that follows something left out: in a partition, since a cut keeps a prefix; in a producer's
 * {@link Lanes lane}; or by having read it.
 */
final class Selection {
    /** Names an entry from one pass to the next. */
    record Place(PartitionId partition, long offset) {}

    /** A commit with its markers, a marker of no known commit, or an input. */
    private static final class Item {
        final Place place;
        final List<Item> followers = new ArrayList<>();
        /** Whether it waits for something to arrive, rather than for another item. */
        boolean incomplete;

        boolean leftOut;

        Item(PartitionId partition, Entry entry) {
            place = new Place(partition, entry.before().offset());
        }
    }

    private static final class Slot {
        final Entry entry;
        Item owner;

        Slot(PartitionId partition, Entry entry) {
            this.entry = entry;
            this.owner = new Item(partition, entry);
        }
    }

    private record Writer(PartitionId partition, long producerId) {}

    private final Layout layout;
    private final Map<PartitionId, Stretch> stretches;
    private final InputEpochs epochs;
    /** By partition or lane, in the order of the log. */
    private final Map<PartitionId, List<Slot>> chains = new LinkedHashMap<>();

    private final Map<Writer, Deque<Slot>> unclaimed = new HashMap<>();
    private final Set<PartitionId> awaited = new HashSet<>();
    private final Set<PartitionId> doubtful = new HashSet<>();

    /** @param stretches from one point; of the coordinators' logs, without the entries that their lanes have passed */
    Selection(Layout layout, Map<PartitionId, Stretch> stretches, InputEpochs epochs) {
        this.layout = layout;
        this.epochs = epochs;
        this.stretches = stretches;
        List<Slot> commits = new ArrayList<>();
        List<Slot> inputs = new ArrayList<>();
        stretches.forEach((partition, stretch) -> stretch.entries().forEach(entry -> {
            Slot slot = new Slot(partition, entry);
            chain(Layout.isLog(partition) ? Lanes.of(partition, entry.producerId()) : partition, slot);
            Commit commit = entry.commit();
            if (commit != null) {
                commits.add(slot);
                if (commit.nextProducerId() != commit.producerId()) {
                    chain(Lanes.of(partition, commit.nextProducerId()), slot);
                }
            } else if (entry.input() != null) {
                inputs.add(slot);
            } else {
                slot.owner.incomplete = true;
                unclaimed
                        .computeIfAbsent(new Writer(partition, entry.producerId()), writer -> new ArrayDeque<>())
                        .add(slot);
            }
        }));
        commits.forEach(this::claimMarkers);
        inputs.forEach(this::followWhatItRead);
        spread();
    }

    /** The partitions of this link that the entries' commits wrote, or that their inputs name. */
    static Set<PartitionId> named(Layout layout, Iterable<Stretch> stretches) {
        Set<PartitionId> named = new HashSet<>();
        stretches.forEach(stretch -> stretch.entries().forEach(entry -> {
            Commit commit = entry.commit();
            Input input = entry.input();
            if (commit != null) {
                commit.partitionsIn(layout).forEach(named::add);
            } else if (input != null) {
                named.add(layout.find(input.topic(), input.partition()));
            }
        }));
        named.remove(null);
        return named;
    }

    /** How far each stretch is kept. In a coordinator's log, that does not hold for the lanes that are behind. */
    Map<PartitionId, Mark> marks() {
        Map<PartitionId, Mark> marks = new HashMap<>();
        stretches.forEach((partition, stretch) -> {
            Mark cut = null;
            long stable = stretch.end().stableOffset();
            for (Slot slot : chains.getOrDefault(partition, List.of())) {
                if (slot.owner.leftOut) {
                    cut = cut == null ? slot.entry.before() : cut;
                    stable = Math.min(stable, slot.entry.before().stableOffset());
                }
            }
            marks.put(partition, cut == null ? stretch.end() : new Mark(cut.offset(), cut.leaderEpoch(), stable));
        });
        return marks;
    }

    Map<PartitionId, Mark> behind() {
        Map<PartitionId, Mark> behind = new HashMap<>();
        chains.forEach((lane, slots) -> slots.stream()
                .filter(slot -> slot.owner.leftOut && Lanes.isLane(lane))
                .findFirst()
                .ifPresent(slot -> behind.put(lane, slot.entry.before())));
        return behind;
    }

    boolean keepsAny() {
        return chains.values().stream().flatMap(List::stream).anyMatch(slot -> !slot.owner.leftOut);
    }

    /** @param incomplete whether to name what waits for something to arrive, or what only follows that */
    Set<Place> leftOut(boolean incomplete) {
        Set<Place> places = new HashSet<>();
        chains.values()
                .forEach(slots -> slots.stream()
                        .filter(slot -> slot.owner.leftOut && slot.owner.incomplete == incomplete)
                        .forEach(slot -> places.add(slot.owner.place)));
        return places;
    }

    /** Where a marker or an input is waited for. */
    Set<PartitionId> awaited() {
        return awaited;
    }

    /** Where a marker is not of the commit that the count gives it, or an input is of an epoch that has not been read. */
    Set<PartitionId> doubtful() {
        return doubtful;
    }

    private void chain(PartitionId name, Slot slot) {
        chains.computeIfAbsent(name, any -> new ArrayList<>()).add(slot);
    }

    /** A producer's markers in a partition come in the order of its commits. */
    private void claimMarkers(Slot slot) {
        Commit commit = Objects.requireNonNull(slot.entry.commit());
        commit.partitions()
                .forEach((topic, indexes) -> indexes.forEach(index -> {
                    PartitionId partition = layout.find(topic, index);
                    Deque<Slot> markers =
                            partition == null ? null : unclaimed.get(new Writer(partition, commit.producerId()));
                    Slot marker = markers == null ? null : markers.poll();
                    if (marker == null) {
                        await(slot.owner, topic, partition);
                    } else if (marker.entry.producerEpoch() == slot.entry.producerEpoch()) {
                        marker.owner = slot.owner;
                    } else {
                        doubtful.add(partition);
                        await(slot.owner, topic, partition);
                    }
                }));
    }

    /** The reader may have seen any transaction that began below its offset. */
    private void followWhatItRead(Slot slot) {
        Input input = Objects.requireNonNull(slot.entry.input());
        PartitionId partition = layout.find(input.topic(), input.partition());
        Stretch read = partition == null ? null : stretches.get(partition);
        if (read == null
                || !isOfThisHistory(slot.owner.place, input, read)
                || read.end().stableOffset() < input.offset()) {
            await(slot.owner, input.topic(), partition);
            return;
        }
        chains.getOrDefault(partition, List.of()).stream()
                .filter(marker -> marker.entry.before().stableOffset() < input.offset())
                .reduce((earlier, later) -> later)
                .ifPresent(marker -> marker.owner.followers.add(slot.owner));
    }

    /** After an unclean election the offset may name other records than those that are here. */
    private boolean isOfThisHistory(Place place, Input input, Stretch read) {
        int here = read.end().leaderEpoch();
        // A consumer may also name the epoch of a leader that has written nothing.
        if (input.leaderEpoch() >= 0 && input.leaderEpoch() <= here) {
            return true;
        }
        Integer last = epochs.atMost(place, read.partition());
        if (last != null && last > here) {
            doubtful.add(read.partition());
        }
        return last != null && last <= here;
    }

    /** A linked topic that is not here may be too new to be. */
    private void await(Item item, String topic, @Nullable PartitionId partition) {
        if (partition != null) {
            awaited.add(partition);
        }
        item.incomplete |= layout.isLinked(topic) || topic.equals(Shadow.OFFSETS.sourceTopic());
    }

    private void spread() {
        Deque<Item> reached = new ArrayDeque<>();
        for (List<Slot> slots : chains.values()) {
            for (int i = 0; i < slots.size(); i++) {
                Item owner = slots.get(i).owner;
                if (i > 0) {
                    slots.get(i - 1).owner.followers.add(owner);
                }
                if (owner.incomplete) {
                    reached.add(owner);
                }
            }
        }
        while (!reached.isEmpty()) {
            Item item = reached.remove();
            if (!item.leftOut) {
                item.leftOut = true;
                reached.addAll(item.followers);
            }
        }
    }
}
