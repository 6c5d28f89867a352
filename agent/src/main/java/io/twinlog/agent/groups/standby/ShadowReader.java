package io.twinlog.agent.groups.standby;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.Effects;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.groups.coordinator.GroupRecords;
import io.twinlog.agent.log.OwedParts;
import io.twinlog.agent.log.ShortShadows;
import io.twinlog.agent.mirror.copy.LostMarks;
import io.twinlog.agent.mirror.replicas.Refills;
import io.twinlog.agent.records.LogTail;
import io.twinlog.agent.records.ShadowEnds;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupLedger;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.ShadowExtent;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.groups.WaitingCommits;
import io.twinlog.core.groups.WriterGroup;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.mirror.StaleShadows;
import io.twinlog.core.point.Bases;
import io.twinlog.core.report.AbortedTransaction;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.coordinator.group.generated.ShareGroupMemberMetadataKey;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.jspecify.annotations.Nullable;

/** Keeps a ledger of the writer's groups up to date from one partition of the offsets shadow. For one thread. */
public final class ShadowReader {
    /** How soon a commit that waits for the recovery point, or for its causes, notices that it may count. */
    private static final Duration LOOK_AGAIN = Duration.ofMillis(25);

    private static final Comparator<Commit> BY_OFFSET = Comparator.comparingLong(Commit::offset);

    private final Broker broker;
    private final Supplier<Coverage> point;
    private final PartitionId inPoint;
    private final Supplier<LogTail> fromStart;
    private final String marks;
    private GroupLedger<CoordinatorRecord> ledger = new GroupLedger<>();
    private WaitingCommits waiting = new WaitingCommits();
    private ShadowExtent extent = new ShadowExtent();

    /** The starts that the writer has deleted for a first commit, which does not count here yet. */
    private final Set<Note> superseded = new HashSet<>();

    /** No flip installs these, so the ledger lacks them. */
    private final Set<Note> shareMembers = new HashSet<>();

    /** The groups that have committed in a transaction. */
    private final Set<String> pipelines = new HashSet<>();

    /** After a loss of power: by group, the lowest of each offset's plain commits that do not count. */
    private final Map<String, Map<Slot, Commit>> lowestUnsafe = new HashMap<>();

    private Predicate<Position> marked = record -> true;
    private ShadowExtent belowTail = new ShadowExtent();
    private boolean lacksOnlyTail;
    private boolean powerLost;

    private volatile LogTail tail;
    private long nextOffset;
    private int lastEpoch = -1;
    private boolean reachedEnd;
    private boolean whole;
    private boolean shrunk;
    private boolean countsAll;

    public ShadowReader(Broker broker, LinkSpec link, int index) {
        this(broker, link, index, () -> broker.service(Coverage.class));
    }

    public ShadowReader(Broker broker, LinkSpec link, int index, Supplier<Coverage> point) {
        this.point = point;
        this.broker = broker;
        inPoint = new PartitionId(Shadow.OFFSETS.pointId(), index);
        fromStart = () -> new LogTail(broker, Shadow.OFFSETS.topic(link), index);
        tail = fromStart.get();
        marks = GroupMark.group(link);
    }

    /** Reads the next chunk, and returns whether that was all there is. A truncated shadow begins a new ledger. */
    public boolean read(Link link, Duration wait) {
        boolean refilling = !whole && isRefilling(link);
        LogTail.Chunk chunk = tail.next(!reachedEnd || wait.isZero() ? Duration.ZERO : isAtRest() ? wait : LOOK_AGAIN);
        if (powerLost) {
            marked = broker.service(Effects.class).safeOffsets(link, inPoint);
        }
        chunk.batches().forEach(this::apply);
        Coverage coverage = point.get();
        boolean all = countsAll || coverage.keepsAll(link);
        Predicate<Position> safe =
                countsAll ? record -> true : broker.service(Effects.class).safeOffsets(link, inPoint);
        boolean lostPower = broker.service(Effects.class).hasLostPower(link);
        LongPredicate settled = offset ->
                all || (coverage.coversEveryCommit(link, inPoint, offset, 0) && safe.test(new Position(offset, 0)));
        waiting.release(safe, ledger);
        // Before the release, so that the ledger has every commit of the point that this was judged by.
        whole = extent.isWhole(!isBelowPoint(link, chunk.nextOffset()), !refilling && chunk.atEnd(), settled);
        lacksOnlyTail = belowTail.isWhole(true, !refilling && chunk.atEnd(), settled);
        ledger.release(
                marker -> all || covers(link, marker),
                (producerId, marker) ->
                        all || coverage.coversCommit(link, inPoint, producerId, marker.offset(), marker.leaderEpoch()));
        finishOwed(link);
        List.copyOf(superseded).stream()
                .filter(start -> !awaitsFirstCommit(start))
                .forEach(this::drop);
        if (chunk.restarted() || ledger.isOutdated() || lostPower != powerLost) {
            powerLost = lostPower;
            belowTail = new ShadowExtent();
            lowestUnsafe.clear();
            tail = fromStart.get();
            ledger = new GroupLedger<>();
            waiting = new WaitingCommits();
            extent = new ShadowExtent();
            superseded.clear();
            shareMembers.clear();
            lastEpoch = -1;
            reachedEnd = false;
            whole = false;
            return false;
        }
        nextOffset = chunk.nextOffset();
        reachedEnd |= chunk.atEnd();
        return chunk.atEnd();
    }

    /** For the rehearsal of a lossless failover. */
    public void countAll() {
        countsAll = true;
    }

    /** Whether every commit counts, as at a lossless failover. */
    public boolean readsAll(Link link) {
        return point.get().keepsAll(link);
    }

    /** Blocks, and fails while the operator has to choose; see {@link ShortShadows}. */
    public void requireUsable(Link link) {
        ShortShadows.check(broker, link, Shadow.OFFSETS, inPoint.index(), !isShortOfPoint(link));
    }

    /** See {@link StaleShadows}. */
    public boolean isStale(Link link) {
        return StaleShadows.include(broker, link, Shadow.OFFSETS, inPoint.index());
    }

    /** For such a failover. Fails until the shadow's end is known and can be read. */
    public void readAll(Link link) {
        ShadowEnds.ShadowEnd end = ShadowEnds.describe(broker, link, Shadow.OFFSETS, inPoint.index());
        shrunk = end.shrunk();
        boolean atEnd = false;
        while (!atEnd) {
            atEnd = read(link, Duration.ZERO);
        }
        if (nextOffset < end.offset()) {
            throw new NoAnswer("offsets shadow " + inPoint.index() + " is not read to its end");
        }
    }

    /** Whether {@link #readAll} found that the shadow may have lost commits since the failover's verdict. */
    public boolean hasShrunk() {
        return shrunk;
    }

    /** Whether the shadow is known to have nothing more, so that one which is short of the point will stay so. */
    public boolean hasReadAll(Link link) {
        try {
            return nextOffset >= ShadowEnds.find(broker, link, Shadow.OFFSETS, inPoint.index());
        } catch (NoAnswer e) {
            return false;
        }
    }

    /** A flip that loses nothing has found the copy complete. The note of its refill ends only while it is mirrored. */
    private boolean isRefilling(Link link) {
        LinkView view = broker.view();
        TopicImage shadow = view.image().topics().getTopic(Shadow.OFFSETS.topic(link.spec()));
        return shadow != null
                && !view.losesNothing(link)
                && Refills.isUnderWay(view, link, new PartitionId(LinkView.id(shadow.id()), inPoint.index()));
    }

    /** Ends the wait of a read. Safe on any thread. */
    public void wake() {
        tail.wake();
    }

    private boolean isAtRest() {
        return whole && !ledger.hasWaiting();
    }

    public GroupLedger<CoordinatorRecord> ledger() {
        return ledger;
    }

    /** The members of the writer's share groups. */
    public Set<Note> shareMembers() {
        return Set.copyOf(shareMembers);
    }

    /** The mark of the writer's coordinator. */
    public @Nullable GroupMark mark() {
        return GroupMark.of(ledger.offset(marks, GroupMark.SLOT));
    }

    /** The groups that the writer has only because they crossed from here. */
    public Set<String> guests() {
        return ledger.slots(marks).stream()
                .map(Note::of)
                .filter(note -> note != null && note.kind() == Note.Kind.GUEST)
                .map(Note::group)
                .collect(Collectors.toSet());
    }

    /** Until the writer's mark of this generation has been read, the ledger holds what that cluster had long ago. */
    public boolean describes(int generation) {
        GroupMark mark = mark();
        return reachedEnd && mark != null && mark.writes(generation);
    }

    /** Whether an offset that the ledger lacks is one that the writer lacks.  */
    public boolean isWhole() {
        return whole;
    }

    /** Whether the ledger has gone back to the offsets that survive a loss of power. */
    public boolean hasLostPower() {
        return powerLost;
    }

    @Nullable
    Commit lowestUnsafe(String group, Slot slot) {
        return lowestUnsafe.getOrDefault(group, Map.of()).get(slot);
    }

    public Map<Slot, Commit> lowestUnsafe(String group) {
        return lowestUnsafe.getOrDefault(group, Map.of());
    }

    /** After a loss of power: the highest offset that is known to have its results. The point covers a transaction's. */
    public long provenOffset(String group, Slot slot) {
        Commit marked = ledger.offset(group, slot);
        return pipelines.contains(group) ? Long.MAX_VALUE : marked == null ? 0 : marked.offset();
    }

    public Set<String> groupsWithUnsafeCommits() {
        return lowestUnsafe.keySet();
    }

    /**
     * A group after a loss of power. Of the ledger's offset and those committed since, the lowest counts: a later one may
     * have lost its results, or be a reset. A group with no earlier offset keeps none only if its members are led back.
     *
     * @param copied what the coordinator has
     */
    public WriterGroup<CoordinatorRecord> afterPowerLoss(
            String name, WriterGroup<CoordinatorRecord> read, Map<Slot, Commit> copied) {
        // The point has covered a transaction's results. And a gap may hide an offset whose successor was in the tail.
        if (!whole && (!lacksOnlyTail || name.equals(marks) || pipelines.contains(name))) {
            return read.over(copied);
        }
        Map<Slot, Commit> offsets = new HashMap<>(read.offsets());
        for (Map<Slot, Commit> later :
                List.of(lowestUnsafe.getOrDefault(name, Map.of()), whole ? Map.<Slot, Commit>of() : copied)) {
            later.forEach((slot, commit) -> {
                if (read.offsets().containsKey(slot)
                        || ShareOffsets.isHolder(name)
                        || ledger.offset(marks, Note.start(name, slot).stored()) == null) {
                    offsets.merge(slot, commit, BinaryOperator.minBy(BY_OFFSET));
                }
            });
        }
        return new WriterGroup<>(offsets, read.transactional(), read.membership());
    }

    /** True while a new leader of the shadow has yet to learn its high watermark. */
    public boolean isShortOfPoint(Link link) {
        return isBelowPoint(link, nextOffset);
    }

    /** In order there is none to reach. */
    private boolean isBelowPoint(Link link, long offset) {
        return covers(link, new Position(offset, 0))
                && !point.get().mark(link, inPoint).equals(Bases.EVERYTHING);
    }

    /**
     * Lets the offsets count of the commits that were decided when the standby's order ended. Returns whether other
     * transactions had offsets open then.
     */
    private boolean finishOwed(Link link) {
        Bases bases = broker.view()
                .basesInForce(link)
                .filter(some -> !some.lack(inPoint))
                .orElse(null);
        if (bases == null) {
            return false;
        }
        String topic = Shadow.OFFSETS.sourceTopic();
        return ledger
                .finish(open -> bases.commit(
                        inPoint,
                        new AbortedTransaction(
                                open.producerId(), open.producerEpoch(), topic, inPoint.index(), open.logOffset()),
                        -1))
                .stream()
                .anyMatch(open -> bases.mark(inPoint).covers(open.logOffset(), -1));
    }

    /**
     * For a lossy failover by {@link Bases}: whether the ledger may lack offsets of a commit that the cuts keep. Fails while
     * that may yet be told.
     */
    public boolean mayLackOrdered(Link link) {
        LinkView view = broker.view();
        Bases bases = view.basesInForce(link).orElse(null);
        if (bases == null) {
            return false;
        }
        // A shadow that was stale since a switchover has no record of the offsets that a transaction brought with it.
        boolean stale = bases.mark(inPoint).equals(Mark.START);
        boolean open = finishOwed(link) || stale;
        if (bases.lack(inPoint) || (open && !bases.judged())) {
            throw new NoAnswer("it is not stored yet where the shadows ended when the standby stopped being level");
        }
        return view.mayLackOrdered(link, Shadow.OFFSETS.topic(link.spec()), inPoint.index())
                || (stale && bases.oweMarkerTo(Shadow.OFFSETS.sourceTopic(), inPoint.index()))
                || (open && OwedParts.doubtOfDecisions(view, link).isPresent());
    }

    /** Whether it lacks commits that the point covers. During a refill the coordinator still has those. */
    public boolean hasLostTail(Link link) {
        TopicImage shadow = broker.view().image().topics().getTopic(Shadow.OFFSETS.topic(link.spec()));
        return shadow != null
                && !isRefilling(link)
                && !new LostMarks(broker)
                        .isHeld(
                                link,
                                shadow.name(),
                                new PartitionId(LinkView.id(shadow.id()), inPoint.index()),
                                0,
                                new Position(nextOffset, lastEpoch));
    }

    private boolean covers(Link link, Position batch) {
        return point.get().covers(link, inPoint, batch.offset(), batch.leaderEpoch());
    }

    private void apply(RecordBatch batch) {
        lastEpoch = batch.partitionLeaderEpoch();
        for (Record record : batch) {
            extent.read(record.offset());
            belowTail.read(record.offset());
            if (batch.isControlBatch()) {
                ControlRecordType type = ControlRecordType.parse(record.key());
                ledger.endTransaction(
                        batch.producerId(),
                        type == ControlRecordType.COMMIT,
                        new Position(record.offset(), batch.partitionLeaderEpoch()));
            } else {
                CoordinatorRecord decoded = GroupRecords.decode(record);
                if (decoded != null) {
                    apply(batch, record.offset(), decoded);
                }
            }
        }
    }

    private void apply(RecordBatch batch, long logOffset, CoordinatorRecord record) {
        if (record.key() instanceof OffsetCommitKey key) {
            applyOffset(batch, logOffset, key, record.value());
        } else if (record.key() instanceof ShareGroupMemberMetadataKey member) {
            Note expected = Note.expected(member.groupId(), member.memberId());
            if (record.value() == null) {
                shareMembers.remove(expected);
            } else {
                shareMembers.add(expected);
            }
        } else if (!GroupRecords.isShare(record)) {
            ledger.membership(
                    GroupRecords.groupOf(record),
                    record.key(),
                    record.value() == null ? null : GroupRecords.portable(record));
        }
    }

    private void forgetUnsafe(String group, Slot slot) {
        Map<Slot, Commit> commits = lowestUnsafe.get(group);
        if (commits != null) {
            commits.remove(slot);
        }
    }

    private boolean awaitsFirstCommit(Note start) {
        return ledger.offset(start.group(), start.subject()) == null
                && (waiting.has(start.group(), start.subject()) || ledger.hasWaiting(start.group(), start.subject()));
    }

    private void drop(Note start) {
        superseded.remove(start);
        ledger.delete(marks, start.stored());
    }

    private void applyOffset(
            RecordBatch batch, long logOffset, OffsetCommitKey key, @Nullable ApiMessageAndVersion value) {
        Slot slot = GroupRecords.slot(key);
        Note note = key.group().equals(marks) ? Note.of(slot) : null;
        if (value == null && note != null && note.kind() == Note.Kind.START && awaitsFirstCommit(note)) {
            superseded.add(note);
            return;
        }
        superseded.remove(note);
        if (value == null) {
            waiting.delete(key.group(), slot);
            forgetUnsafe(key.group(), slot);
            ledger.delete(key.group(), slot);
            return;
        }
        Commit commit = GroupRecords.commit((OffsetCommitValue) value.message());
        if (key.group().equals(marks) && Departures.isTold(slot)) {
            Departures.apply(slot, commit, ledger);
        } else if (batch.isTransactional()) {
            pipelines.add(key.group());
            forgetUnsafe(key.group(), slot);
            ledger.commitInTransaction(batch.producerId(), batch.producerEpoch(), key.group(), slot, commit, logOffset);
        } else if (note != null) {
            // It vouches for no result, and without it a member would resume further on.
            ledger.commit(marks, slot, commit, logOffset);
        } else {
            Position inLog = new Position(logOffset, batch.partitionLeaderEpoch());
            waiting.add(key.group(), slot, commit, inLog);
            if (powerLost && !marked.test(inLog)) {
                lowestUnsafe
                        .computeIfAbsent(key.group(), name -> new HashMap<>())
                        .merge(slot, commit, BinaryOperator.minBy(BY_OFFSET));
            }
        }
        // What lies before a generation's mark is what that generation began with.
        if (key.group().equals(marks) && slot.equals(GroupMark.SLOT)) {
            waiting.release(record -> true, ledger);
            lowestUnsafe.clear();
        }
    }
}
