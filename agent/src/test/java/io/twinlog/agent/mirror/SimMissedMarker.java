package io.twinlog.agent.mirror;

import java.util.Optional;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.record.internal.ControlRecordType;

/** A new replica gets an aborted transaction's batch from one leader, and the next has compacted its marker away. */
final class SimMissedMarker {
    private SimMissedMarker() {}

    static void stage(SimSchedule steps, SimWorld world, RandomGenerator random, int hoursAhead) {
        SimCluster writer = world.writer;
        SimBroker cleaned = writer.brokers.get(1);
        SimBroker late = writer.brokers.get(2);
        if (!world.topic.compact) {
            return;
        }
        world.begin(SimWorld.KEYS + 1, SimEdges.currentTimeMillis() + hoursAhead * SimWorld.HOUR_MILLIS);
        world.end(ControlRecordType.ABORT);
        for (int pass = 0; pass < 4; pass++) {
            world.transact(0, ControlRecordType.COMMIT);
            steps.waitHours();
            steps.rounds(5);
            world.doAllChores();
            cleaned.run(() -> SimSchedule.roll(cleaned.log()));
            steps.clean(cleaned, random);
        }
        writer.crash(late, Optional.empty());
        late.run(late.kafka::wipe);
        writer.start(late);
        world.answerBytes = 1;
        for (int i = 0; i < 4 && late.log().logEndOffset() == 0; i++) {
            late.follow();
        }
        writer.elect(cleaned);
    }

    /** No marker can be missing: a replica restarts in a transaction whose records are stamped long ago, and meets a gap. */
    static void stageBackfill(SimSchedule steps, SimWorld world, RandomGenerator random) {
        SimCluster writer = world.writer;
        SimBroker leader = writer.leader();
        SimBroker restarted = writer.brokers.get(2);
        if (!world.topic.compact) {
            return;
        }
        world.answerBytes = Integer.MAX_VALUE;
        world.transact(0, ControlRecordType.COMMIT);
        world.begin(1, SimEdges.currentTimeMillis() - 3 * SimWorld.HOUR_MILLIS);
        steps.rounds(5);
        writer.crash(restarted, Optional.empty());
        world.put(2, false);
        world.put(2, false);
        world.end(ControlRecordType.COMMIT);
        steps.rounds(5);
        world.doAllChores();
        leader.run(() -> SimSchedule.roll(leader.log()));
        steps.clean(leader, random);
        writer.start(restarted);
        long held = restarted.log().logEndOffset();
        restarted.follow();
        // An unclean election would now lose all of it.
        SimPromises.require(
                "replica-keeps-log", restarted.log().logEndOffset() >= held, () -> restarted + " was emptied");
    }
}
