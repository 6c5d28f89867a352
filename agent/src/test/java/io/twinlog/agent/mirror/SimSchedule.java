package io.twinlog.agent.mirror;

import io.twinlog.agent.Agent;
import io.twinlog.agent.NodeSettings;
import io.twinlog.agent.broker.Private;
import io.twinlog.agent.broker.TestBroker;
import io.twinlog.agent.mirror.writer.Acceptance;
import io.twinlog.core.Futures;
import io.twinlog.core.link.Phase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Runs a seed's steps, less those that are skipped, and returns the broken promise and the steps' story; an empty list if all
 * held. Each step has a random generator of its own, so that leaving one out changes no other.
 */
public final class SimSchedule implements BiFunction<Long, BitSet, List<String>> {
    static final int STEPS = 128;
    /** Seeds from here on have unclean elections turned off, and more losses of power. */
    static final long UNCLEAN_OFF = 1_000_000_000;
    /** And from here on a synchronous link too, whose writer is never restored. */
    static final long SYNCHRONOUS = 2_000_000_000;
    /** Added to any of those, leaders push to their followers. */
    static final long PUSHED = 10_000_000_000L;

    /** Added to any of the first three, the topic is tiered. */
    static final long TIERED = 20_000_000_000L;

    private final List<SimKafka> kafkas = new ArrayList<>();
    /** Brokers that only {@link SimStep#RETURN} starts. */
    private final Queue<SimBroker> away = new ArrayDeque<>();

    private SimWorld world;
    private SimCluster.Backup backup;
    private boolean tellsStory;
    private boolean standbyCompacts;

    public SimSchedule() throws IOException, ReflectiveOperationException {
        Object defaults = Private.method(NodeSettings.class, "of", String.class).invoke(null, (Object) null);
        Private.field(Agent.class, "settings").set(null, defaults);
        for (int i = 0; i < 6; i++) {
            kafkas.add(new SimKafka(i % 3 + 1, Path.of("/broker-" + i)));
        }
    }

    @Override
    public List<String> apply(Long seed, BitSet skipped) {
        return run(seed, skipped, List.of());
    }

    /** @param scene the steps to take, by name; empty for the seed's own */
    List<String> run(long seed, BitSet skipped, List<String> scene) {
        SimFile.unmapAll();
        SplittableRandom random = new SplittableRandom(seed);
        standbyCompacts = random.nextBoolean();
        world = new SimWorld(kafkas, random.nextInt(3) > 0, standbyCompacts, random.nextBoolean() ? "256" : "1", seed);
        world.transactional = List.of(3, 3, 8).get(random.nextInt(3));
        world.tombstones = List.of(2, 2, 5).get(random.nextInt(3));
        backup = null;
        away.clear();
        tellsStory = !skipped.isEmpty() || !scene.isEmpty();
        List<SimStep> bag = bag(random);
        if (!world.uncleanEnabled) {
            bag.addAll(List.of(SimStep.LOSE_REGIONS_POWER, SimStep.LOSE_REGIONS_POWER, SimStep.HAND_A_DOUBT_ON));
            bag.addAll(Collections.nCopies(4, SimStep.GIVE_WORD));
        }
        if (world.synchronous) {
            bag.replaceAll(step -> step == SimStep.BACK_UP || step == SimStep.RESTORE ? SimStep.FAIL_OVER : step);
            bag.addAll(Collections.nCopies(6, SimStep.RECEIPT));
            bag.addAll(Collections.nCopies(4, SimStep.TURN_ROUND));
        }
        if (world.tiered) {
            bag.replaceAll(step -> step == SimStep.SETTLE_AND_COMPACT ? SimStep.SETTLE_AND_TIER : step);
            bag.addAll(SimTiers.STEPS);
            SimTiers.FAULTS.forEach(fault -> bag.addAll(Collections.nCopies(random.nextInt(3), fault)));
        }
        List<String> story = new ArrayList<>();
        try {
            world.startAll();
            for (int i = 0; i < (scene.isEmpty() ? STEPS : scene.size()); i++) {
                RandomGenerator own = random.split();
                if (!skipped.get(i)) {
                    take(
                            scene.isEmpty() ? bag.get(own.nextInt(bag.size())) : SimStep.valueOf(scene.get(i)),
                            own,
                            story);
                }
            }
            world.converge();
            return List.of();
        } catch (SimPromises.Broken broken) {
            story.add(0, broken.getMessage());
        } catch (RuntimeException e) {
            story.add(
                    0,
                    "no-failure: " + e + " at "
                            + Stream.of(Futures.cause(e).getStackTrace())
                                    .limit(6)
                                    .toList());
        } finally {
            story.add(tellsStory ? world.describe() : "");
            world.close();
        }
        return story;
    }

    /** Each seed leaves some faults out and has more of others, which reaches states that an even mix never would. */
    private static List<SimStep> bag(RandomGenerator random) {
        List<SimStep> bag = new ArrayList<>();
        for (SimStep step : SimStep.values()) {
            if (step.weight == 0) {
                continue;
            }
            int factor = step.weight > 5
                    ? 1 + random.nextInt(2)
                    : List.of(0, 1, 1, 3).get(random.nextInt(4));
            for (int i = 0; i < step.weight * factor; i++) {
                bag.add(step);
            }
        }
        return bag;
    }

    private void take(SimStep step, RandomGenerator random, List<String> story) {
        SimBroker broker = world.brokers().get(random.nextInt(6));
        world.answerBytes = random.nextInt(3) == 0 ? 1 + random.nextInt(300) : Integer.MAX_VALUE;
        SimEdges.wallMillis += 300;
        story.add(step + " " + broker);
        switch (step) {
            case PRODUCE -> world.produce(random);
            case FOLLOW -> broker.followOnce();
            case MIRROR -> world.mirror();
            case ROUND -> world.round();
            case CHORES -> doChores();
            case LINE -> SimEdges.lineIsCut = !SimEdges.lineIsCut;
            case FAIL_OVER -> world.beginFailover();
            case FENCE -> world.beginSwitchover();
            case SWITCH_OVER -> switchOver();
            case TURN_ROUND -> turnRound(random);
            case ANSWER_BEFORE_THE_RAISE -> world.lossless.checkAnsweredBeforeTheRaise();
            case BYPASS_A_FOLLOWER -> SimBypass.stage(world, random);
            case LOSE_WHAT_WAS_DELETED -> loseWhatWasDeleted(random);
            case DELETE_A_TRANSACTION_AND_CUT_ITS_MARKER -> deleteATransactionAndCutItsMarker(random);
            case DELETE_UNHEARD -> deleteUnheard(random);
            case MISS_A_FLIP_AND_LEAD -> missAFlipAndLead(random);
            case FALL_BEHIND_AND_LEAD -> fallBehindAndLead(random);
            case DRIVE -> world.drive();
            case ACCEPT_RESTORE -> world.acceptRestore();
            case LOSE_REGIONS_POWER -> world.choices.losePower(random);
            case RECEIPT -> {
                world.lossless.send();
                world.lossless.deliverOne(random);
            }
            case LOSE_A_RECEIPTED_TAIL -> world.lossless.loseAReceiptedTail(random);
            case GIVE_WORD -> world.choices.giveWord();
            case WAKE_A_DEPOSED_LEADER -> world.choices.wakeADeposedLeader(random);
            case HAND_A_DOUBT_ON -> world.choices.handADoubtOn(random);
            case ACCEPT_RESTORE_AND_UPGRADE -> acceptRestoreAndUpgrade();
            case ELECT_A_HALF_COPIED_WRITER -> electAHalfCopiedWriter(random);
            case CHANGE_LEADER_IN_A_COPY -> SimMissedMarker.stage(this, world, random, 0);
            case CHANGE_LEADER_UNDER_A_FAST_CLOCK -> SimMissedMarker.stage(this, world, random, 1000);
            case RESTART_IN_A_BACKFILL -> SimMissedMarker.stageBackfill(this, world, random);
            case ANSWER_A_COPY_LATE -> SimLateAnswer.stage(this, world, random);
            case FILE_AN_EPOCH_LATE -> new SimKafkasFaults(this, world, random).fileAnEpochLate();
            case MISS_A_TOMBSTONE -> new SimKafkasFaults(this, world, random).missATombstone();
            case WAIT_HOURS -> waitHours();
            case BACK_UP -> backup = world.isFlipping() || world.writerWasRestored ? backup : world.writer.backup();
            case RESTORE -> restore(random);
            case FLIP_BIT -> SimDamage.flipBit(world, random);
            case BURST -> burst(random);
            case SETTLE_AND_COMPACT -> settleAndCompact(random);
            case FLIP_AND_REJOIN -> flipAndRejoin();
            case LOSE_FOR_LONG -> loseForLong(broker);
            case RETURN -> bringBack(random);
            case REPLACE_DISK -> replaceDisk(broker, random);
            case LONG_OUTAGE -> longOutage(random);
            case CRASH_ALL -> broker.cluster.live().forEach(each -> each.cluster.crash(each, powerLoss(random)));
            case START, WIPE -> start(broker.cluster, step == SimStep.WIPE, random);
            default -> {
                if (SimTiers.OWN.contains(step)) {
                    world.tiers.take(step, broker, random);
                } else if (broker.up) {
                    take(step, broker, random);
                }
            }
        }
        world.brokers().forEach(each -> each.bePushedTo(random));
        world.lossless.noteTold();
        if (tellsStory) {
            story.add(world.describe());
        }
    }

    private void take(SimStep step, SimBroker broker, RandomGenerator random) {
        SimCluster cluster = broker.cluster;
        switch (step) {
            case ROLL -> cluster.live().forEach(each -> each.run(() -> roll(each.log())));
            case CLEAN -> clean(broker, random);
            case FLUSH ->
                broker.run(() -> {
                    broker.kafka.flush();
                    broker.kafka.checkpoint();
                });
            case DELETE -> world.deleteRecords(random.nextInt(6));
            case CRASH ->
                cluster.crash(
                        random.nextBoolean() || cluster.leader() == null ? broker : cluster.leader(),
                        powerLoss(random));
            case SHRINK_ISR -> cluster.shrinkIsr(broker);
            case ELECT -> {
                if (cluster.isInSync(broker)) {
                    cluster.elect(broker);
                }
            }
            case ELECT_UNCLEANLY -> electUncleanly(broker);
            default -> throw new IllegalArgumentException(step.name());
        }
    }

    private void doChores() {
        world.doAllChores();
        world.noteDoubt();
    }

    private void burst(RandomGenerator random) {
        for (int i = 0; i < 5; i++) {
            world.produce(random);
        }
    }

    void rounds(int count) {
        for (int i = 0; i < count; i++) {
            world.round();
        }
    }

    private void settleAndCompact(RandomGenerator random) {
        rounds(4);
        world.doAllChores();
        for (SimBroker broker : world.brokers()) {
            if (broker.up && random.nextInt(4) > 0) {
                broker.run(() -> roll(broker.log()));
                clean(broker, random);
            }
        }
    }

    private void flipAndRejoin() {
        SimEdges.lineIsCut = false;
        world.beginFailover();
        finishFlip();
    }

    private void switchOver() {
        SimEdges.lineIsCut = false;
        world.beginSwitchover();
        rounds(4);
        finishFlip();
    }

    /** Stops where the old writer has copied at its old epochs, so that the next steps strike before the raise. */
    private void turnRound(RandomGenerator random) {
        SimEdges.lineIsCut = false;
        world.beginSwitchover();
        rounds(4);
        if (world.writer.link().phase() == Phase.FENCED) {
            world.drive();
            world.drive();
            burst(random);
            rounds(1 + random.nextInt(6));
        }
    }

    /** The writer's application deletes what it has consumed, and a failover undoes that. */
    private void deleteUnheard(RandomGenerator random) {
        SimEdges.lineIsCut = true;
        burst(random);
        rounds(3);
        world.deleteRecords(random.nextInt(3) * 8);
        rounds(1);
        world.beginFailover();
        world.drive();
        burst(random);
        burst(random);
    }

    /** A replica returns with a note, follows a log whose records are all deleted, and is elected cleanly. */
    private void missAFlipAndLead(RandomGenerator random) {
        SimCluster cluster = world.standby;
        SimBroker absent = cluster.brokers.get(random.nextInt(3));
        if (!absent.up || cluster.state().isr.length < 2) {
            return;
        }
        cluster.crash(absent, Optional.empty());
        switchOver();
        burst(random);
        rounds(3);
        world.deleteRecords(0);
        cluster.start(absent);
        rounds(4);
        if (cluster.isInSync(absent)) {
            cluster.elect(absent);
        }
    }

    /** The writer loses records that both sides had deleted, and a standby replica that still has them leads a failover. */
    private void loseWhatWasDeleted(RandomGenerator random) {
        SimBroker behind = world.writer.brokers.get(random.nextInt(3));
        SimBroker absent = world.standby.brokers.get(random.nextInt(3));
        loseForLong(behind);
        burst(random);
        rounds(5);
        loseForLong(absent);
        world.deleteRecords(0);
        rounds(3);
        if (away.remove(behind) && !behind.up) {
            behind.cluster.start(behind);
            electUncleanly(behind);
        }
        burst(random);
        rounds(8);
        world.doAllChores();
        world.noteDoubt();
        world.beginFailover();
        if (away.remove(absent) && !absent.up) {
            absent.cluster.start(absent);
            electUncleanly(absent);
        }
    }

    /** The replica that leads the failover began after a transaction's records, which the others still count as open. */
    private void deleteATransactionAndCutItsMarker(RandomGenerator random) {
        SimBroker late = world.standby.brokers.get(2);
        loseForLong(late);
        world.answerBytes = Integer.MAX_VALUE;
        world.transactional = 10;
        world.produce(random);
        world.transactional = 0;
        burst(random);
        rounds(5);
        burst(random);
        world.endTransactions();
        for (int i = 0; i < 3; i++) {
            world.writer.brokers.forEach(SimBroker::follow);
        }
        world.deleteRecords((int) (world.writer.leader().log().logEndOffset()
                - world.standby.leader().log().logEndOffset()));
        world.answerBytes = 1;
        world.mirror();
        SimEdges.lineIsCut = true;
        world.startAll();
        rounds(8);
        if (world.standby.isInSync(late)) {
            world.standby.elect(late);
        }
        world.beginFailover();
    }

    private void finishFlip() {
        for (int i = 0; i < 8 && world.isFlipping(); i++) {
            world.drive();
            rounds(2);
        }
    }

    private void loseForLong(SimBroker broker) {
        if (broker.up && broker.cluster.live().size() > 1 && broker.cluster.state().isr.length > 1) {
            broker.cluster.crash(broker, Optional.empty());
            away.add(broker);
        }
    }

    /** The others go on and compact with what a replica of the writer never gets, and then it is elected. */
    private void fallBehindAndLead(RandomGenerator random) {
        SimCluster writer = world.writer;
        SimBroker behind = writer.brokers.get(random.nextInt(3));
        burst(random);
        rounds(3);
        writer.live().forEach(each -> each.run(() -> roll(each.log())));
        if (!behind.up || writer.state().isr.length < 2) {
            return;
        }
        writer.crash(behind, Optional.empty());
        burst(random);
        rounds(4);
        world.doAllChores();
        writer.live().forEach(each -> clean(each, random));
        writer.start(behind);
        electUncleanly(behind);
    }

    private void bringBack(RandomGenerator random) {
        SimBroker broker = away.poll();
        if (broker != null && !broker.up) {
            if (random.nextBoolean()) {
                world.beginFailover();
            }
            broker.cluster.start(broker);
            if (random.nextBoolean()) {
                electUncleanly(broker);
            }
        }
    }

    private void replaceDisk(SimBroker broker, RandomGenerator random) {
        if (broker.up && broker.cluster.state().isr.length > 1) {
            broker.cluster.crash(broker, Optional.empty());
            broker.wipe();
            broker.cluster.start(broker);
            for (int i = random.nextInt(6); i > 0; i--) {
                broker.follow();
            }
        }
    }

    /** The writer compacts without its standby, and its tombstones expire. */
    private void longOutage(RandomGenerator random) {
        SimEdges.lineIsCut = true;
        burst(random);
        for (int pass = 0; pass < 3; pass++) {
            waitHours();
            world.produce(random);
            settleAndCompact(random);
        }
        SimEdges.lineIsCut = false;
        // The writer may be lost while the standby copies the log again.
        if (random.nextBoolean()) {
            world.answerBytes = 1;
            rounds(random.nextInt(8));
            world.beginFailover();
        }
    }

    private static Optional<RandomGenerator> powerLoss(RandomGenerator random) {
        return Optional.of(random).filter(RandomGenerator::nextBoolean);
    }

    static void roll(UnifiedLog log) throws IOException {
        if (log.activeSegment().size() > 0) {
            log.roll();
        }
    }

    void clean(SimBroker broker, RandomGenerator random) {
        List<SimLedger.Entry> before = world.promises.ledger.read(broker.log());
        broker.run(() -> {
            if (world.topic.compact) {
                var records = SimLedger.records(broker.log());
                Set<Long> expired = SimLedger.expired(broker.log());
                broker.kafka.compact(random.nextInt(3) == 0 ? 3 + random.nextInt(3) : 64, random.nextInt(4) > 0);
                world.promises.compacted(broker, records, expired);
            } else if (world.tiered) {
                world.tiers.free(broker);
            } else if (!broker.cluster.holdsLease
                    || broker.cluster.live().stream().noneMatch(SimSchedule::hasOpenTransaction)) {
                broker.log().deleteOldSegments();
            }
        });
        if (broker.cluster == world.standby && broker.cluster.link().phase() == Phase.WRITING) {
            world.promises.checkSuffixKept(broker, before);
        }
    }

    /** A transaction's timeout is far shorter than any retention. */
    private static boolean hasOpenTransaction(SimBroker broker) {
        return broker.log().firstUnstableOffset().isPresent();
    }

    /** Never the last replica of the ISR, whose empty disk Kafka would refuse to elect. */
    private void start(SimCluster cluster, boolean wiped, RandomGenerator random) {
        List<SimBroker> down = cluster.brokers.stream()
                .filter(broker -> !broker.up && !away.contains(broker))
                .toList();
        if (!down.isEmpty()) {
            SimBroker broker = down.get(random.nextInt(down.size()));
            if (wiped && !cluster.isInSync(broker)) {
                broker.wipe();
            }
            cluster.start(broker);
            world.promises.checkOneHistory(broker);
        }
    }

    /** Only the writer does, or a standby that is being promoted. Its replicas that are in sync die first. */
    private static void electUncleanly(SimBroker broker) {
        SimCluster cluster = broker.cluster;
        if (!cluster.isInSync(broker) && (cluster.holdsLease || cluster.link().phase() == Phase.PROMOTING)) {
            cluster.live().stream().filter(cluster::isInSync).forEach(each -> cluster.crash(each, Optional.empty()));
            cluster.elect(broker);
        }
    }

    /** A cluster that compacts is level first: in any Kafka, one that is away for so long misses tombstones. */
    void waitHours() {
        if (world.topic.compact) {
            world.brokers().stream()
                    .filter(broker -> !broker.up && (standbyCompacts || broker.cluster == world.writer))
                    .forEach(broker -> broker.cluster.start(broker));
            world.answerBytes = Integer.MAX_VALUE;
            for (int i = 0; i < 30; i++) {
                world.brokers().forEach(SimBroker::follow);
            }
            world.writer.expandIsr();
            world.standby.expandIsr();
        }
        // The kernel has long written it all by then.
        world.brokers().stream()
                .filter(broker -> broker.up)
                .forEach(broker ->
                        broker.run(() -> broker.log().activeSegment().log().flush()));
        SimEdges.wallMillis += 2 * SimWorld.HOUR_MILLIS;
    }

    /** A backup that has the standby's stamp is of the last second, and counts as a loss of power. */
    private void restore(RandomGenerator random) {
        if (backup == null
                || world.isFlipping()
                || backup.link().generation() != world.writer.link().generation()) {
            return;
        }
        SimEdges.lineIsCut = false;
        world.startAll();
        int epoch = backup.image().topics().getPartition(TestBroker.TOPIC_ID, 0).leaderEpoch;
        boolean old = epoch < world.writer.state().leaderEpoch || random.nextBoolean();
        if (old) {
            world.doAllChores();
            world.doAllChores();
        }
        world.writer.restore(backup);
        // Only in this way do its connections end.
        world.standby.leader().feed();
        world.writerWasRestored = old || world.writer.stamp() < world.standby.stamp();
        world.promises.writerRestored(backup.millis(), world.writerWasRestored);

        // Its clients come back first, and write under epochs that the standby may hold too.
        if (random.nextBoolean()) {
            world.startAll();
            burst(random);
            burst(random);
            if (random.nextInt(3) == 0) {
                // It compacts or expires before its standby has looked.
                longOutage(random);
            }
            rounds(3);
        }
    }

    /** It has a key's gap, and not the later value that caused it. */
    private void electAHalfCopiedWriter(RandomGenerator random) {
        SimBroker late = world.writer.brokers.get(2);
        loseForLong(late);
        for (int i = 0; i < 4; i++) {
            burst(random);
        }
        rounds(5);
        world.doAllChores();
        world.writer.live().forEach(each -> {
            each.run(() -> roll(each.log()));
            clean(each, random);
        });
        world.writer.start(late);
        world.answerBytes = 1;
        for (int i = 0; i < 4; i++) {
            late.follow();
        }
        electUncleanly(late);
    }

    /** Release 0.3.0 stored no {@link Acceptance}. */
    private void acceptRestoreAndUpgrade() {
        world.choices.answersAlways = true;
        world.acceptRestore();
        world.writer.commit(world.writer.link(), Map.of(Acceptance.KEY, ""));
        rounds(8);
        world.writer.live().forEach(broker -> world.writer.crash(broker, Optional.empty()));
        world.startAll();
    }
}
