package io.twinlog.agent.groups.promotion;

import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.groups.coordinator.GroupRecords;
import io.twinlog.agent.groups.coordinator.OpenOffsets;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.agent.groups.coordinator.StoredOffsets;
import io.twinlog.agent.groups.lossy.AwayMembers;
import io.twinlog.agent.groups.lossy.CarriedMembers;
import io.twinlog.agent.groups.lossy.HeldPipelines;
import io.twinlog.agent.groups.lossy.Neighbours;
import io.twinlog.agent.groups.lossy.UnprovenOffsets;
import io.twinlog.agent.groups.share.ExpectedMembers;
import io.twinlog.agent.groups.share.ShareGroups;
import io.twinlog.agent.groups.standby.CopiedStarts;
import io.twinlog.agent.groups.standby.Copies;
import io.twinlog.agent.groups.standby.ShadowReader;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Done;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupAccess;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.OpenOffset;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.groups.WriterGroup;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one coordinator's groups final at a promotion: offsets clamped to the cuts, then members, then the mark. Until
 * the mark is written the coordinator serves none of them, so whoever finds it missing may simply do it all again.
 */
public final class Settlement {
    private static final Logger LOG = LoggerFactory.getLogger(Settlement.class);
    private static final long HIGH_WATERMARK_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final Duration SHORT_POLL = Duration.ofMillis(50);

    private final Coordinator coordinator;
    private final ShadowReader reader;
    private final Cuts cuts;
    private final AwayMembers away;
    private final EndingOffsets ending;
    private final ShareGroups shares;
    private boolean lostNames;

    public Settlement(
            Coordinator coordinator,
            ShadowReader reader,
            Cuts cuts,
            AwayMembers away,
            EndingOffsets ending,
            ShareGroups shares) {
        this.shares = shares;
        this.ending = ending;
        this.coordinator = coordinator;
        this.reader = reader;
        this.cuts = cuts;
        this.away = away;
    }

    /** Returns the groups that had read lost records, or that a loss of power sets back or holds. */
    public Set<String> run(Link link) {
        if (!cuts.lossy()) {
            // Clients wait for this, and on a slow broker each of its five writes would wait seconds for the followers.
            Settlement quick = new Settlement(coordinator.pipelined(), reader, cuts, away, ending, shares);
            try {
                Set<String> rewound = quick.write(link);
                quick.coordinator.awaitReplicated();
                lostNames = quick.lostNames;
                return rewound;
            } catch (IllegalStateException | RecordTooLargeException e) {
                LOG.info("Kafka rejected a group of link {}, so the groups are settled step by step", link.name());
            }
        }
        return write(link);
    }

    private Set<String> write(Link link) {
        if (reader.readsAll(link) && !showsSuccessor(link) && !reader.hasShrunk()) {
            keepOwn();
            mark(null, coordinator.read(ExpectedMembers::present));
            return Set.of();
        }
        if (!reader.readsAll(link)) {
            readToEnd(link);
            reader.requireUsable(link);
        }
        boolean isShort = cuts.lossy() && reader.isShortOfPoint(link);
        if (isShort) {
            LOG.warn(
                    "An offsets shadow of link {} ends short of the recovery point, so its groups may repeat committed work",
                    link.name());
        }
        boolean holds = reader.mayLackOrdered(link) || reader.hasShrunk() || (isShort && reader.hasLostTail(link));
        // Before any loses its offsets.
        Set<String> known = holds ? coordinator.run((shard, records) -> Set.copyOf(shard.names())) : Set.of();
        Set<String> rewound = new ConcurrentSkipListSet<>();
        Set<String> guests = reader.guests();
        boolean described = reader.describes(cuts.generation() - 1);
        Set<String> moving = moving();
        if (described || cuts.ending().leadersAbort()) {
            clear(moving, guests);
        }
        if (described) {
            takeGroups(link, guests, moving, rewound);
        } else {
            LOG.warn(
                    "An offsets shadow of link {} is incomplete, so its groups keep the offsets last copied",
                    link.name());
        }
        if (reader.hasLostPower()) {
            rewound.addAll(coordinator.run(unlessOpen(
                    Set.of(), (shard, records) -> UnprovenOffsets.hold(shard, reader::provenOffset, records))));
        }
        if (holds) {
            coordinator.run(unlessOpen(Done.DONE, (shard, records) -> {
                HeldPipelines.hold(shard, known, records);
                return Done.DONE;
            }));
        }
        rewound.addAll(mark(reader.mark(), cuts.lossy() ? Set.of() : reader.shareMembers()));
        return rewound;
    }

    /** @param rewound gains the groups that had read lost records */
    private void takeGroups(Link link, Set<String> guests, Set<String> moving, Set<String> rewound) {
        if (reader.hasLostPower()) {
            CopiedStarts.recover(coordinator, reader, cuts.generation() - 1);
        }
        Map<String, WriterGroup<CoordinatorRecord>> groups =
                reader.ledger().copy(reader.ledger().names());
        displaceShareGroups(groups, guests);
        lostNames = coordinator.read(shard -> Copies.withoutOwn(shard, groups, guests).entrySet().stream()
                .anyMatch(group -> Copies.isTaken(shard, group.getKey(), group.getValue())));
        boolean whole = reader.isWhole();
        Map<String, WriterGroup.Cut<CoordinatorRecord>> cut = coordinator.run(unlessOpen(
                Map.of(),
                (shard, records) -> writeOffsets(
                        shard, Copies.withoutOwn(shard, toKeep(shard, groups, rewound), guests), records)));
        cut.entrySet().stream()
                .filter(group -> group.getValue().readLostRecords())
                .forEach(group -> rewound.add(ShareOffsets.owner(group.getKey())));
        if (cuts.lossy()) {
            coordinator.noteApplications(cuts.generation(), cut);
            cut.forEach((name, group) -> away.cut(name, group.kept().membership(), group.keepsMembers()));
        }
        // The members of a shadow that is not whole may be only some of a group's, so all of them rejoin.
        if (whole) {
            installMembers(link, cut, moving);
        } else {
            LOG.warn("An offsets shadow of link {} is not whole, so its groups' members will rejoin", link.name());
        }
        if (!cuts.ending().leadersAbort()) {
            installOpenOffsets(link);
        }
    }

    /** Whether a share group has kept a name, and so cost the old writer's group its offsets. */
    public boolean lostNames() {
        return lostNames;
    }

    /** Kafka has one group for each name, and the old writer's commits must stand. */
    private void displaceShareGroups(Map<String, WriterGroup<CoordinatorRecord>> groups, Set<String> guests) {
        Map<String, Set<PartitionId>> removed = Futures.await(coordinator.submitIfNeeded(unlessOpen(
                Map.of(),
                (shard, records) ->
                        Copies.displaceShareGroups(shard, Copies.withoutOwn(shard, groups, guests), records))));
        removed.forEach((name, partitions) -> {
            coordinator.awaitReplicated();
            LOG.warn("Removed share group {}, since a consumer group of the old writer has its name", name);
            shares.dropState(name, partitions);
        });
    }

    /** The old writer's groups, but for those that read no linked topic. */
    private Set<String> moving() {
        Map<String, WriterGroup<CoordinatorRecord>> groups =
                reader.ledger().copy(reader.ledger().names());
        return coordinator.read(shard -> {
            groups.values().removeIf(shard::isUnlinked);
            return groups.keySet();
        });
    }

    private boolean showsSuccessor(Link link) {
        if (reader.isStale(link)) {
            return false;
        }
        reader.readAll(link);
        return reader.describes(cuts.generation() - 1);
    }

    /** The other cluster's coordinator has told nobody anything since the handover, so this one's groups stand. */
    private void keepOwn() {
        Set<Long> producers = coordinator.run(unlessOpen(Set.of(), (shard, records) -> shard.openProducers()));
        int log = coordinator.log().topicPartition().partition();
        coordinator.log().activeProducers().stream()
                .filter(producer -> producers.contains(producer.producerId()))
                .forEach(producer -> ending.kept(log, producer.producerId(), (short) producer.producerEpoch()));
    }

    /** Returns the groups of the listener's other links that had read lost records. */
    private Set<String> mark(@Nullable GroupMark theirs, Set<Note> shareMembers) {
        return coordinator.run(unlessOpen(Set.of(), (shard, records) -> {
            Set<String> lowered = StoredOffsets.clampAll(shard, cuts, true, records);
            ShareGroups.arrive(shard, records);
            ExpectedMembers.note(shard, shareMembers, records);
            CarriedMembers.await(
                    shard, cuts.generation(), coordinator.lossMs(shard.link(), cuts.generation()), records);
            Neighbours neighbours = new Neighbours(away);
            neighbours.arrived(shard, records);
            if (cuts.lossy()) {
                neighbours.failedOver(shard, cuts.generation(), records);
            }
            records.add(shard.marking(GroupMark.settled(cuts, theirs, shard.mark(), System.currentTimeMillis())));
            shard.sessions().start();
            List<Shard> others = cuts.lossy() ? shard.neighbours() : List.of();
            lowered.removeIf(group -> others.stream().noneMatch(other -> other.covers(group)));
            return lowered;
        }));
    }

    /** The shadow's offsets, with those of the coordinator's earlier copies that may stand in for what it lacks. */
    private Map<String, WriterGroup<CoordinatorRecord>> toKeep(
            Shard shard, Map<String, WriterGroup<CoordinatorRecord>> groups, Set<String> rewound) {
        if (!reader.hasLostPower()) {
            return reader.isWhole() ? groups : Copies.overEarlier(shard, groups);
        }
        Map<String, WriterGroup<CoordinatorRecord>> all = new HashMap<>(groups);
        Set<String> copies = new HashSet<>(shard.names());
        copies.removeIf(name -> !shard.isCopy(name));
        Set<String> names = new HashSet<>(copies);
        names.addAll(reader.groupsWithUnsafeCommits());
        for (String name : names) {
            Map<Slot, Commit> copied = copies.contains(name) ? shard.offsets(name) : Map.of();
            WriterGroup<CoordinatorRecord> kept = reader.afterPowerLoss(
                    name, groups.getOrDefault(name, new WriterGroup<>(Map.of(), false, List.of())), copied);
            if (shard.covers(name) && (kept.isBelow(copied) || kept.isBelow(reader.lowestUnsafe(name)))) {
                rewound.add(ShareOffsets.owner(name));
            }
            if (kept.exists()) {
                all.put(name, kept);
            }
        }
        return all;
    }

    /** Ends what was going on here in the writer's groups: a stray consumer, or an earlier try at this. */
    private void clear(Set<String> writers, Set<String> guests) {
        OpenOffsets.abortAll(coordinator, unlessOpen(Set.of(), (shard, records) -> {
            GroupMark earlier = shard.mark();
            if (earlier != null && earlier.writes(cuts.generation())) {
                // Otherwise the link's opening would open the groups too, half undone.
                records.add(shard.marking(earlier.withdrawn()));
                LOG.info("Settling the groups of {} again", coordinator.log().topicPartition());
            }
            Copies.dismissMembers(
                    shard,
                    name -> shard.isCopy(name)
                            || (writers.contains(name) && !(guests.contains(name) && shard.isLocal(name))),
                    records);
            return shard.openProducers();
        }));
    }

    private void readToEnd(Link link) {
        long deadline = System.nanoTime() + HIGH_WATERMARK_WAIT_NANOS;
        boolean atEnd = reader.read(link, Duration.ZERO);
        while (!atEnd
                || (reader.isShortOfPoint(link) && deadline - System.nanoTime() > 0 && !reader.hasReadAll(link))) {
            atEnd = reader.read(link, SHORT_POLL);
        }
    }

    private Map<String, WriterGroup.Cut<CoordinatorRecord>> writeOffsets(
            Shard shard, Map<String, WriterGroup<CoordinatorRecord>> groups, List<CoordinatorRecord> records) {
        Map<String, WriterGroup.Cut<CoordinatorRecord>> all = new HashMap<>();
        Map<String, WriterGroup<CoordinatorRecord>> clamped = new HashMap<>();
        groups.forEach((name, group) -> {
            if (shard.covers(name)) {
                WriterGroup.Cut<CoordinatorRecord> cut = group.cut(
                        cuts, shard::covers, shard::partition, shard.members(group), System.currentTimeMillis());
                clamped.put(name, cut.kept());
                all.put(name, cut);
            }
        });
        Copies.replaceAll(shard, clamped, Set.of(), records);
        shard.notes().replace(cuts, groups.get(GroupMark.group(shard.link().spec())), all, records);
        return all;
    }

    private void installOpenOffsets(Link link) {
        List<OpenOffset> open = reader.ledger().openOffsets();
        if (!open.isEmpty()) {
            List<OpenOffset> linked = coordinator.run((shard, records) -> open.stream()
                    .filter(offset -> shard.covers(offset.group()) && shard.covers(offset.slot()))
                    .toList());
            OpenOffsets.install(coordinator, linked, write -> unlessOpen(Done.DONE, write));
            if (coordinator.endsByAborting(link)) {
                ending.installed(linked);
            }
        }
    }

    /** A group may be too large for one batch. Half of one is never served, since the mark comes later. */
    private void installMembers(Link link, Map<String, WriterGroup.Cut<CoordinatorRecord>> groups, Set<String> moving) {
        Set<String> staying = Set.copyOf(Shard.localGroups(reader.ledger().slots(GroupMark.group(link.spec()))));
        Map<String, CompletableFuture<Done>> writes = new HashMap<>();
        groups.forEach((name, group) -> {
            if (moving.contains(name)
                    && !staying.contains(name)
                    && !group.kept().membership().isEmpty()
                    && group.keepsMembers()) {
                writes.put(name, install(name, group.kept()));
            }
        });
        writes.forEach((name, write) -> {
            try {
                // One group that Kafka rejects fails all in its batch, so each gets a second try by itself.
                if (write.handle((done, failure) -> failure != null).join()) {
                    Futures.await(install(
                            name, Objects.requireNonNull(groups.get(name)).kept()));
                }
            } catch (IllegalStateException | RecordTooLargeException e) {
                coordinator.run(unlessOpen(Done.DONE, (shard, records) -> {
                    Copies.dismissMembers(shard, name::equals, records);
                    // Its tombstone may have gone in a batch of its own, and Kafka shows no offsets without a group.
                    if (shard.group(name) == null && !shard.slots(name).isEmpty()) {
                        records.add(GroupRecords.plainGroup(name));
                    }
                    return Done.DONE;
                }));
                LOG.warn("The members of group {} could not be carried over, and will rejoin", name, e);
            }
        });
    }

    private CompletableFuture<Done> install(String name, WriterGroup<CoordinatorRecord> group) {
        return coordinator.submit(unlessOpen(Done.DONE, (shard, records) -> {
            if (shard.covers(name) && !shard.isShareGroup(name)) {
                shard.remove(name, records);
                records.addAll(group.membership());
            }
            return Done.DONE;
        }));
    }

    /** Once clients may have committed, the old writer's state must not land on top. */
    private <T> Coordinator.Operation<T> unlessOpen(T nothing, Coordinator.Operation<T> operation) {
        return (shard, records) -> {
            if (shard.link().phase().mirrors() || shard.link().state().localBand() != cuts.generation()) {
                throw new NoAnswer("the link has moved past generation " + cuts.generation());
            }
            return shard.access() == GroupAccess.CLOSED ? operation.run(shard, records) : nothing;
        };
    }
}
