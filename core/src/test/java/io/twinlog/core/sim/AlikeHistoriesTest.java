package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.call.Operator;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.FlipReport.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A restored writer, or witness, that looks to all whom it reaches like one that was only away. Each known issue asserts
 * the bug, and so fails once that is mended.
 */
class AlikeHistoriesTest extends Stories {
    private static final long FOR_GOOD = 600_000;

    /** What a backup from before a change of witness cannot be told from. */
    @Test
    void aRestartedWriterResumesWhenOnlyItsLostWitnessReturns() {
        loseWitness();
        world.faults.kill(world.west);
        world.faults.kill(world.east);
        world.clock.runFor(60_000);

        world.faults.revive(world.east);
        world.network.cut("east", World.FIRST_WITNESS, 0);

        runUntil(() -> takesRecords(world.east));
    }

    @Test
    void aFormerWitnessKnowsABackupFromBeforeItWasLost() {
        Image backup = world.east.image;
        raiseStamps();
        loseWitness();
        changeWitnessAndFailOver();

        restoreBesideTheFirstWitness(backup);

        assertThat(world.east.brokers).allMatch(SimBroker::lacksStamp);
    }

    /** See journal/bugs/backups-older-than-the-link.md. */
    @Test
    void knownIssueAnImageFromAfterItsWitnessWasLostWritesBesideTheNewWriter() {
        loseWitness();
        Image backup = world.east.image;
        changeWitnessAndFailOver();

        restoreBesideTheFirstWitness(backup);

        assertThat(List.of(world.east, world.west)).allMatch(this::takesRecords);
    }

    /** See journal/bugs/restored-writer-writes-at-once.md. */
    @Test
    void knownIssueAnImageFromAfterItsWitnessWasLostIssuesOffsetsAgain() {
        loseWitness();
        Image backup = world.east.image;
        raiseStamps();

        restoreBesideTheFirstWitness(backup);

        assertThat(SimStamps.of(world.west.image)).isGreaterThan(SimStamps.of(world.east.image));
        assertThat(takesRecords(world.east)).isTrue();
    }

    /** See journal/bugs/witness-resumed-from-a-snapshot.md. */
    @Test
    void knownIssueAWitnessFromASnapshotGrantsToAnOldWriterThatHasRestarted() {
        Runnable resume = world.witnesses
                .get(World.FIRST_WITNESS)
                .snapshot(world.east.link().state().pin().boot());
        world.faults.kill(world.east);
        world.clock.runFor(5000);
        timeUntilOpen(Kind.FAILOVER);
        world.network.cut("west", World.FIRST_WITNESS, FOR_GOOD);
        cutLine();
        world.clock.runFor(1000);

        resume.run();
        world.faults.revive(world.east);
        world.clock.runFor(10_000);

        assertThat(List.of(world.east, world.west)).allMatch(this::takesRecords);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 20_000})
    void theWitnessGrantsNothingToABackupOfADeletedLink(long witnessAwayMs) {
        world.faults.kill(world.east);
        timeUntilOpen(Kind.FAILOVER);
        world.clock.runFor(10_000);
        Image backup = world.west.image;
        world.network.cut("west", World.FIRST_WITNESS, witnessAwayMs);
        ask(world.west, new Operator.DeleteLink(null, true));
        assertThat(world.west.link()).isNull();
        world.clock.runFor(30_000);

        world.forgetting.restore(world.west, backup);
        world.clock.runFor(20_000);

        assertThat(world.west.brokers).noneMatch(SimBroker::acceptsWrites);
        world.faults.revive(world.east);
        cutLine();
        world.clock.runFor(10_000);
        assertThat(world.east.link().phase()).isEqualTo(Phase.DEPOSED);
    }

    @Test
    void norToAWriterWhoseStandbyHasDeletedTheLinkOnTheOperatorsWord() {
        world.faults.kill(world.east);
        world.clock.runFor(5000);
        ask(world.west, new Operator.DeleteLink(null, true));
        assertThat(world.west.link()).isNull();

        world.faults.revive(world.east);
        world.clock.runFor(20_000);

        assertThat(world.east.brokers).noneMatch(SimBroker::acceptsWrites);
    }

    private void loseWitness() {
        List.of("east", "west").forEach(site -> world.network.cut(site, World.FIRST_WITNESS, FOR_GOOD));
        world.clock.runFor(1000);
    }

    private void changeWitnessAndFailOver() {
        ask(
                world.east,
                new Operator.AlterLink(null, null, null, null, null, null, World.SECOND_WITNESS, null, null, null));
        world.clock.runFor(15_000);
        world.faults.kill(world.east);
        world.clock.runFor(5000);
        timeUntilOpen(Kind.FAILOVER);
    }

    private void restoreBesideTheFirstWitness(Image backup) {
        cutLine();
        world.forgetting.restore(world.east, backup);
        world.network.cut("east", World.FIRST_WITNESS, 0);
        world.clock.runFor(10_000);
    }

    private void cutLine() {
        world.network.cut("east", "west", FOR_GOOD);
        world.network.cut("west", "east", FOR_GOOD);
    }

    private boolean takesRecords(SimCluster cluster) {
        return cluster.brokers.stream().allMatch(broker -> broker.acceptsWrites() && !broker.lacksStamp());
    }
}
