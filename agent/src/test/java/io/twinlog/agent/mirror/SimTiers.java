package io.twinlog.agent.mirror;

import static io.twinlog.agent.mirror.SimPromises.require;

import io.twinlog.agent.mirror.SimLedger.Entry;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Position;
import io.twinlog.core.report.FlipReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** A tiered topic: its steps, its faults and its promises. */
final class SimTiers {
    /** The steps that this class takes. */
    static final Set<SimStep> OWN = Set.of(
            SimStep.TIER,
            SimStep.UPLOAD,
            SimStep.SETTLE_AND_TIER,
            SimStep.STORE_FAILS,
            SimStep.FILL_DISKS,
            SimStep.LOSE_A_SEGMENT,
            SimStep.FAIL_OVER_AFTER_UPLOADS,
            SimStep.FAIL_OVER_WITH_FULL_DISKS,
            SimStep.UPLOAD_BEYOND_THE_POINT,
            SimStep.BRING_AN_UPLOAD_BACK,
            SimStep.UNDO_A_REMOTE_DELETION,
            SimStep.NO_TRANSACTIONS,
            SimStep.LOSE_A_SEGMENT_ON_EACH_SIDE);

    static final List<SimStep> STEPS = List.of(
            SimStep.TIER,
            SimStep.TIER,
            SimStep.TIER,
            SimStep.TIER,
            SimStep.SETTLE_AND_TIER,
            SimStep.SETTLE_AND_TIER,
            SimStep.SETTLE_AND_TIER,
            SimStep.SETTLE_AND_TIER,
            SimStep.SETTLE_AND_TIER,
            SimStep.UPLOAD,
            SimStep.UPLOAD);
    static final List<SimStep> FAULTS = List.of(
            SimStep.STORE_FAILS,
            SimStep.FILL_DISKS,
            SimStep.LOSE_A_SEGMENT,
            SimStep.FAIL_OVER_AFTER_UPLOADS,
            SimStep.FAIL_OVER_WITH_FULL_DISKS);

    private final SimWorld world;

    /** Whether something has happened that may cost a reset. */
    private boolean mayReset;

    SimTiers(SimWorld world) {
        this.world = world;
        SimDisk.nearlyFull = false;
    }

    void excuseReset() {
        mayReset = true;
    }

    void take(SimStep step, SimBroker broker, RandomGenerator random) {
        switch (step) {
            case UPLOAD -> broker.cluster.live().forEach(each -> each.run(each.kafka.remote::upload));
            case TIER -> tier(broker.cluster, random);
            case SETTLE_AND_TIER -> settle(random);
            case STORE_FAILS -> broker.cluster.store.failing ^= true;
            case FILL_DISKS -> fillDisks(!SimDisk.nearlyFull);
            case LOSE_A_SEGMENT -> loseASegment(random);
            case FAIL_OVER_AFTER_UPLOADS -> failOver(false, random);
            case FAIL_OVER_WITH_FULL_DISKS -> failOver(true, random);
            case UPLOAD_BEYOND_THE_POINT -> uploadBeyondThePoint(random);
            case BRING_AN_UPLOAD_BACK -> bringAnUploadBack(random);
            case UNDO_A_REMOTE_DELETION -> undoARemoteDeletion(random);
            case NO_TRANSACTIONS -> world.transactional = 0;
            case LOSE_A_SEGMENT_ON_EACH_SIDE -> loseASegmentOnEachSide();
            default -> throw new IllegalArgumentException(step.name());
        }
    }

    private void fillDisks(boolean full) {
        SimDisk.nearlyFull = full;
        mayReset |= full;
    }

    /** Most replicas roll, the leader uploads, and most free what they may. */
    private void tier(SimCluster cluster, RandomGenerator random) {
        for (SimBroker broker : cluster.live()) {
            broker.kafka.remote.loaded = true;
            if (random.nextInt(5) > 0) {
                broker.run(() -> SimSchedule.roll(broker.log()));
            }
        }
        Optional.ofNullable(cluster.leader()).ifPresent(leader -> leader.run(leader.kafka.remote::runTasks));
        for (SimBroker broker : cluster.live()) {
            if (random.nextInt(5) > 0) {
                broker.run(broker.kafka.remote::upload);
                broker.run(broker.kafka::flush);
                free(broker);
            }
        }
    }

    private void settle(RandomGenerator random) {
        rounds(5);
        world.doAllChores();
        tier(world.writer, random);
        tier(world.standby, random);
    }

    private void rounds(int count) {
        for (int i = 0; i < count; i++) {
            world.round();
        }
    }

    private void burst(RandomGenerator random) {
        for (int i = 0; i < 6; i++) {
            world.produce(random);
        }
    }

    /** Only the standby's, since a writer has nowhere to get it from. */
    private void loseASegment(RandomGenerator random) {
        SimCluster standby = world.standby;
        List<RemoteLogSegmentMetadata> all = standby.store.segments();
        if (!all.isEmpty() && !world.isFlipping() && !world.writerWasRestored) {
            mayReset = true;
            standby.store.lose(all.get(random.nextInt(all.size())));
            // It is found within one of Kafka's passes, and no flip is promised before the new copy.
            mend();
            world.startAll();
            for (int i = 0; i < 6; i++) {
                List.copyOf(standby.live()).stream().filter(standby::isInSync).forEach(each -> {
                    standby.elect(each);
                    rounds(3);
                    world.doAllChores();
                    rounds(3);
                });
            }
        }
    }

    /** The copy needs a reset, and has the only first records. In the end the operator gives them up. */
    private void loseASegmentOnEachSide() {
        checkAllInTheStores();
        mayReset = true;
        List<RemoteLogSegmentMetadata> copied = world.standby.store.segments();
        Entry first = world.promises.ledger.read(world.standby.leader().log()).get(0);
        if (copied.size() > 1) {
            world.writer.store.lose(world.writer.store.segments().get(0));
            world.standby.store.lose(copied.get(copied.size() - 1));
            for (int i = 0; i < 4; i++) {
                world.doAllChores();
                rounds(4);
            }
            require(
                    "last-copy-kept",
                    world.promises.ledger.read(world.standby.leader().log()).contains(first),
                    () -> "nobody has " + first);
            world.deleteRecords(0);
        }
    }

    /** The writer tiers what it may behind a cut line. */
    private void failOver(boolean fullDisks, RandomGenerator random) {
        boolean wasFull = SimDisk.nearlyFull;
        SimEdges.lineIsCut = true;
        burst(random);
        rounds(3);
        fillDisks(fullDisks || wasFull);
        tier(world.writer, random);
        fillDisks(wasFull);
        world.beginFailover();
        world.drive();
        burst(random);
    }

    /** The standby gets a commit that its point does not cover, and tiers what it may. */
    private void uploadBeyondThePoint(RandomGenerator random) {
        world.answerBytes = Integer.MAX_VALUE;
        world.transact(0, ControlRecordType.COMMIT);
        for (int i = 0; i < 4; i++) {
            world.brokers().forEach(SimBroker::follow);
            world.mirror();
        }
        tier(world.standby, random);
        SimEdges.lineIsCut = true;
        world.beginFailover();
        require("flip-needs-no-reset", SimDisk.nearlyFull || world.isFlipping(), () -> "no failover would open");
    }

    /**
     * The writer uploads a tail and loses it in an unclean election. The standby keeps it through a failover, so the rejoin
     * brings it back. Retention runs during each upload.
     */
    private void bringAnUploadBack(RandomGenerator random) {
        SimCluster old = world.writer;
        SimBroker behind = old.brokers.get(2);
        world.transactional = 0;
        world.answerBytes = Integer.MAX_VALUE;
        burst(random);
        settle(random);
        old.crash(behind, Optional.empty());
        for (int i = 0; i < 4; i++) {
            burst(random);
            settle(random);
        }
        SimEdges.lineIsCut = true;
        old.live().forEach(each -> old.crash(each, Optional.empty()));
        old.start(behind);
        old.elect(behind);
        // Any segment of that tail may be deleted meanwhile, or never have finished.
        old.store.segments().stream()
                .filter(each -> each.startOffset() >= behind.log().logEndOffset())
                .findFirst()
                .ifPresent(old.store::lose);
        for (int i = random.nextInt(8); i >= 0; i--) {
            burst(random);
        }
        world.beginFailover();
        world.drive();
        SimEdges.lineIsCut = false;
        world.answerBytes = 200;
        for (int i = 0; i < 40; i++) {
            behind.kafka.remote.loaded = true;
            world.writer.live().forEach(each -> each.kafka.remote.loaded = true);
            world.drive();
            world.round();
            behind.run(() -> SimSchedule.roll(behind.log()));
        }
        behind.run(behind.kafka::flush);
        old.store.duringUpload = () -> free(behind);
        behind.run(behind.kafka.remote::upload);
        old.store.duringUpload = () -> {};
        require("freed-is-stored", old.store.missedFiles == 0, () -> behind + " freed a segment during its upload");
    }

    /** The writer deletes records that its standby has yet to, and crashes before it has stored its start. A failover follows. */
    private void undoARemoteDeletion(RandomGenerator random) {
        SimCluster old = world.writer;
        SimEdges.lineIsCut = true;
        world.deleteRecords(random.nextInt(4));
        for (int i = 0; i < 3; i++) {
            rounds(2);
            tier(old, random);
        }
        old.live().forEach(each -> old.crash(each, Optional.empty()));
        world.beginFailover();
        world.drive();
        burst(random);
    }

    void mend() {
        world.writer.store.failing = false;
        world.standby.store.failing = false;
        SimEdges.lineIsCut = false;
    }

    /** Retention's pass over one replica's disk. */
    void free(SimBroker broker) {
        UnifiedLog log = broker.log();
        List<Entry> freed = new ArrayList<>(world.promises.ledger.read(log));
        broker.run(log::deleteOldSegments);
        freed.removeIf(entry -> entry.next <= log.logStartOffset());
        freed.removeAll(world.promises.ledger.read(log));
        require("freed-is-stored", freed.isEmpty(), () -> broker + " freed " + freed);
    }

    /** Around anything that may truncate the standby's leader. */
    <T> T watch(SimBroker leader, boolean flips, Supplier<T> change) {
        if (!world.tiered) {
            return change.get();
        }
        SimCluster cluster = leader.cluster;
        List<Entry> before = world.promises.ledger.read(leader.log());
        int calls = cluster.store.calls + cluster.peer.store.calls;
        T result = change.get();
        List<Entry> dropped = new ArrayList<>(before);
        dropped.removeIf(entry -> entry.next <= leader.log().logEndOffset());
        dropped.retainAll(world.promises.ledger.known(cluster.store.batches()));
        boolean resets = cluster.has("reset.");
        require("uploaded-is-kept", dropped.isEmpty() || resets, () -> leader + " truncated " + dropped);
        require("flip-needs-no-reset", mayReset || !resets, () -> leader + " is reset");
        require(
                "flip-calls-no-store",
                mayReset
                        || (!flips && cluster.link().phase() == Phase.FOLLOWING)
                        || calls == cluster.store.calls + cluster.peer.store.calls,
                () -> leader + " called a store: "
                        + Stream.of(cluster.store.lastCall.getStackTrace())
                                .map(StackTraceElement::toString)
                                .filter(frame -> frame.startsWith("io.twinlog"))
                                .limit(14)
                                .toList());
        return result;
    }

    Mark mark(SimCluster cluster) {
        Position mark = world.point.mark(cluster);
        return !world.tiered || mark == null ? Mark.START : new Mark(mark.offset(), mark.leaderEpoch(), mark.offset());
    }

    /** Here a lossy failover drops a commit beyond the point, and what follows it. */
    long keepBelow(SimCluster cluster, UnifiedLog log) {
        var order = cluster.link().state().order();
        boolean switches = cluster.peer.link().phase() == Phase.FENCED
                || (order != null && order.kind() == FlipReport.Kind.SWITCHOVER);
        Mark mark = mark(cluster);
        return world.synchronous || switches || mark.equals(Mark.START)
                ? log.logEndOffset()
                : world.promises.ledger.read(log).stream()
                        .filter(entry ->
                                entry.marker == ControlRecordType.COMMIT && !mark.covers(entry.base, entry.epoch))
                        .mapToLong(entry -> entry.base)
                        .findFirst()
                        .orElse(log.logEndOffset());
    }

    /** Whether a copy has uploaded what a failover would cut, and so rightly stays closed. */
    boolean isUploadedEarly(SimBroker copy) {
        return world.tiered
                && mayReset
                && copy.call(() -> copy.mirror.tiers.uploads.forbidCut(copy.log(), keepBelow(copy.cluster, copy.log())))
                        .isPresent();
    }

    /** A copy may lack what the writer's retention would free next, since only a read of the store could tell what has expired. */
    long excusedBelow(SimBroker writer) {
        return writer.cluster.store.segments().stream()
                .filter(segment -> segment.endOffset() >= writer.log().logStartOffset()
                        && SimEdges.wallMillis - segment.maxTimestampMs() <= SimWorld.HOUR_MILLIS)
                .mapToLong(segment -> segment.endOffset() + 1)
                .findFirst()
                .orElse(0);
    }

    /** Once all is calm, every replica can leave all of its log to its store, and shows the same from there. */
    void checkAllInTheStores() {
        for (int i = 0; i < 3; i++) {
            world.brokers().forEach(each -> each.run(() -> SimSchedule.roll(each.log())));
            world.doAllChores();
            world.brokers().forEach(each -> each.run(each.kafka::flush));
            world.brokers().forEach(this::free);
            world.round();
        }
        for (SimBroker replica : world.brokers()) {
            require(
                    "uploads-go-on",
                    replica.log().size() == 0,
                    () -> replica + " keeps records from " + replica.log().localLogStartOffset());
            checkRead(replica);
            world.promises.checkConverged(world.writer.leader(), replica);
        }
    }

    /** Kafka's own reads give a replica's readers its whole history, from its first offset. */
    private void checkRead(SimBroker replica) {
        UnifiedLog log = replica.log();
        List<RecordBatch> read = new ArrayList<>();
        for (long offset = log.logStartOffset(); offset < log.localLogStartOffset(); ) {
            long from = offset;
            int before = read.size();
            if (!replica.cluster.store.below(log, from + 1).isEmpty()) {
                replica.call(() -> SimFetcher.readRemote(replica, from, 4096))
                        .batches()
                        .forEach(read::add);
            }
            require("read-whole", read.size() > before, () -> replica + " cannot be read at " + from);
            offset = read.get(read.size() - 1).nextOffset();
        }
        List<Entry> wrong = new ArrayList<>(world.promises.ledger.known(read));
        wrong.removeAll(world.promises.ledger.read(log));
        require("read-whole", wrong.isEmpty(), () -> replica + " serves " + wrong);
    }
}
