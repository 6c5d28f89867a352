package io.twinlog.agent.groups.standby;

import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.groups.coordinator.OpenOffsets;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.groups.GroupAccess;
import io.twinlog.core.groups.GroupLedger;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.WriterGroup;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Phase;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.jspecify.annotations.Nullable;

/** The standby's side of one coordinator: streams the writer's offsets into it for one generation. For one thread. */
public final class Following {
    private static final Duration POLL = Duration.ofSeconds(1);
    private static final Duration STALE_POLL = Duration.ofMillis(25);
    private static final long REVIEW_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Coordinator coordinator;
    private final ShadowReader reader;
    private final int generation;
    private final Consumer<Link> beforeFirstCopy;
    private final Unplaced unplaced;
    private final CopiedStarts starts;
    private final AtomicBoolean disturbed = new AtomicBoolean();
    private boolean dismissed;
    private @Nullable Basis replacedOn;
    private volatile @Nullable LinkSpec replacedFor;
    private Set<String> skipped = Set.of();
    private long wroteNanos;
    private volatile List<String> conflicts = List.of();
    private volatile List<String> taken = List.of();
    private volatile @Nullable Long currentNanos;

    /** When any part changes, changes alone no longer say how the local groups differ from the writer's. */
    private record Basis(GroupLedger<CoordinatorRecord> ledger, List<LinkSpec> links, boolean whole) {}

    /** @param skipped the groups that are live or were written here, and so must be looked at again */
    private record Outcome(Set<String> skipped, Set<String> live, List<String> taken) {}

    public Following(Coordinator coordinator, ShadowReader reader, int generation, Consumer<Link> beforeFirstCopy) {
        this.beforeFirstCopy = beforeFirstCopy;
        this.coordinator = coordinator;
        this.reader = reader;
        unplaced = new Unplaced(coordinator);
        starts = new CopiedStarts(generation);
        this.generation = generation;
    }

    public void step(Link link) {
        boolean atEnd = reader.read(link, reader.isStale(link) ? STALE_POLL : POLL);
        if (reader.describes(generation) && !reader.isStale(link)) {
            // Not before the new writer's mark: until it is promoted, it would mirror the dismissal.
            if (!dismissed) {
                beforeFirstCopy.accept(link);
                OpenOffsets.abortAll(coordinator, (shard, records) -> {
                    checkStillFollows(shard);
                    return shard.openProducers();
                });
                dismissed = coordinator.run(this::dismiss);
            }
            copy(link);
            unplaced.review(link.spec(), reader.ledger());
            if (atEnd) {
                currentNanos = System.nanoTime();
            }
        }
    }

    /** Whether all groups have been replaced by those of this generation's writer, under the link's present patterns. */
    public boolean hasReplaced(Link link) {
        return link.generation() == generation && link.spec().equals(replacedFor);
    }

    /** For any thread that has changed the copies. */
    public void copyAllAgain() {
        disturbed.set(true);
    }

    public int generation() {
        return generation;
    }

    public ShadowReader reader() {
        return reader;
    }

    /** When the local groups last equalled all of the shadow; null if they never have. */
    public @Nullable Long currentNanos() {
        return currentNanos;
    }

    /** The writer's groups that are not copied, because they have members here. */
    public List<String> conflicts() {
        return conflicts;
    }

    /** Those of them whose offsets even a promotion would not keep. */
    public List<String> taken() {
        return taken;
    }

    public Set<String> unplaced() {
        return unplaced.groups();
    }

    private boolean dismiss(Shard shard, List<CoordinatorRecord> records) {
        checkStillFollows(shard);
        if (shard.access() == GroupAccess.CLOSED) {
            // They have moved, and are not live on the standby.
            Copies.dismissMembers(shard, name -> !shard.stays(name) || mayCountLostRecords(shard, name), records);
        }
        return true;
    }

    /** Such a group's members must go back to its offsets, which the rejoin lowers. */
    private boolean mayCountLostRecords(Shard shard, String group) {
        GroupMark writers = reader.mark();
        GroupMark.Failover lossy = writers == null ? null : writers.failover();
        return lossy != null
                && lossy.generation() == generation
                && shard.isLive(group)
                && shard.slots(group).stream().anyMatch(shard::covers);
    }

    private void copy(Link link) {
        GroupLedger<CoordinatorRecord> ledger = reader.ledger();
        Basis basis = new Basis(ledger, coordinator.links(), reader.isWhole() || hasNoEarlierCopy(link.state()));
        boolean startOver = disturbed.getAndSet(false) || !basis.equals(replacedOn);
        Set<String> names = ledger.takeChanged();
        if (!startOver && names.isEmpty() && System.nanoTime() - wroteNanos < REVIEW_NANOS) {
            return;
        }
        names.addAll(startOver ? ledger.names() : skipped);
        Map<String, WriterGroup<CoordinatorRecord>> groups = ledger.copy(names);
        // A write that fails may have landed in part.
        replacedOn = null;
        Set<String> guests = startOver || !skipped.isEmpty() ? reader.guests() : Set.of();
        Outcome outcome = coordinator.run((shard, records) -> write(shard, basis, groups, guests, startOver, records));
        replacedOn = basis;
        replacedFor = link.spec();
        wroteNanos = System.nanoTime();
        skipped = outcome.skipped();
        taken = outcome.taken();
        conflicts = outcome.live().stream()
                .filter(ledger::has)
                .map(ShareOffsets::owner)
                .distinct()
                .sorted()
                .toList();
    }

    /** After a switchover its own offsets are one, and it may be failed over to. After a failover they count lost records. */
    private static boolean hasNoEarlierCopy(LinkState state) {
        return state.phase() == Phase.REJOINING && !state.justHandedOver() && !state.whole();
    }

    private Outcome write(
            Shard shard,
            Basis basis,
            Map<String, WriterGroup<CoordinatorRecord>> read,
            Set<String> guests,
            boolean startOver,
            List<CoordinatorRecord> records) {
        checkStillFollows(shard);
        starts.copy(shard, read.get(GroupMark.group(shard.link().spec())), basis.whole(), records);
        Set<String> again = new HashSet<>(shard.localGroups());
        Set<String> own = guests.stream().filter(again::contains).collect(Collectors.toSet());
        var groups = Copies.withoutOwn(shard, basis.whole() ? read : Copies.overEarlier(shard, read), own);
        if (startOver) {
            GroupMark last = shard.mark();
            String patterns = GroupMark.patternsOf(basis.links());
            boolean first = last == null || (!last.writer() && !patterns.equals(last.patterns()));
            Set<String> adopted = new HashSet<>(first ? Copies.adopt(shard, groups, records) : Set.of());
            adopted.addAll(InheritedOffsets.mark(shard, read, first, records));
            again.addAll(adopted);
            Copies.replaceAll(shard, groups, adopted, records);
            GroupMark mark = new GroupMark(false, generation, null, first && !basis.whole() ? null : patterns);
            if (mark.patterns() != null) {
                Selection.note(shard, basis.links(), records);
            }
            if (!mark.equals(last)) {
                records.add(shard.marking(mark));
            }
        } else {
            Copies.replace(shard, groups, records);
        }
        Set<String> live = shard.names().stream()
                .filter(name -> shard.isLive(name) && !own.contains(name))
                .collect(Collectors.toCollection(HashSet::new));
        again.addAll(live);
        live.removeIf(name -> shard.isUnlinked(name, Stream.empty())
                && (!read.containsKey(name) || shard.isUnlinked(read.get(name))));
        // The writer has a share group under its holder's name.
        live.addAll(live.stream()
                .filter(name -> coordinator.hasShareMembersOnStandby(shard, name))
                .map(ShareOffsets::holder)
                .toList());
        List<String> taken = groups.entrySet().stream()
                .filter(group -> Copies.isTaken(shard, group.getKey(), group.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        return new Outcome(again, live, taken);
    }

    /** Runs inside the write, so that nothing lands once a promotion has begun. */
    private void checkStillFollows(Shard shard) {
        if (!shard.link().phase().mirrors() || shard.link().generation() != generation) {
            throw new NoAnswer("the link no longer mirrors generation " + generation);
        }
    }
}
