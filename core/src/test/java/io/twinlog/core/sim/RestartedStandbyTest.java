package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.call.Operator;
import io.twinlog.core.report.FlipReport.Kind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A standby restarts as a whole after its writer's death. The cure that is tried here, with a stand-in, is not in the
 * product: a standby whose writer is silent syncs, and leaves one mark on its disks and at the witness. See
 * journal/bugs/witness-restarts-after-the-writer.md.
 */
class RestartedStandbyTest extends SynchronousStories {
    private static final Operator.StartFlip UNLESS_LOSSY =
            new Operator.StartFlip(null, Kind.FAILOVER, false, 0, false, 0, 0, false, false, null, false, false);

    @BeforeEach
    void beLevel() {
        protect(1000);
    }

    @Test
    void knownIssueItHasEverythingAndItsFailoverIsNotLossless() {
        silenceWriter();

        restartStandby();

        assertThat(refusal(UNLESS_LOSSY)).contains("all of the standby's brokers have restarted");
    }

    @Test
    void aMarkWouldMakeThatFailoverLossless() {
        silenceWriter();
        world.west.markMatchesWitness = true;

        restartStandby();

        assertThat(failOver(UNLESS_LOSSY).lossless()).isTrue();
    }

    /** The writer must resume with the standby alone, so the witness cannot be told that the mark is void. */
    @Test
    void aMarkWouldAlsoPassAnImageThatLacksAcknowledgedRecords() {
        silenceWriter();
        Image marked = world.west.image;
        world.network.cut("east", World.FIRST_WITNESS, 60_000);
        world.network.cut("west", World.FIRST_WITNESS, 60_000);
        world.faults.revive(world.east);
        runUntil(() -> world.east.brokers.stream().allMatch(SimBroker::acceptsWrites));
        silenceWriter();

        world.forgetting.restore(world.west, marked);
        world.west.markMatchesWitness = true;
        world.network.heal();
        world.clock.runFor(15_000);
        failOver(UNLESS_LOSSY);

        world.receipts.checkVerdicts();
        expectBroken(Promises.Invariant.LOSSLESS_TAKES_NOTHING_BACK);
    }

    private void silenceWriter() {
        world.faults.kill(world.east);
        world.clock.runFor(6000);
    }

    private void restartStandby() {
        world.faults.kill(world.west);
        world.faults.revive(world.west);
        world.clock.runFor(10_000);
    }
}
