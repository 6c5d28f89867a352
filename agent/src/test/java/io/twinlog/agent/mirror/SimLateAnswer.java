package io.twinlog.agent.mirror;

import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.mirror.copy.Tap;
import java.util.random.RandomGenerator;

/** A new copy's connection outlives a cut line, behind which the writer compacts again. Its first answer is from before. */
final class SimLateAnswer {
    private SimLateAnswer() {}

    static void stage(SimSchedule steps, SimWorld world, RandomGenerator random) {
        if (!world.topic.compact) {
            return;
        }
        SimBroker copier = world.standby.leader();
        compactUnheard(steps, world, random, 2, 1, 0, 0);
        for (int i = 0; i < 20 && copier.copy().map(Copy::tap).isEmpty(); i++) {
            SimEdges.wallMillis += 1000;
            world.standby.brokers.forEach(SimBroker::follow);
            copier.tend();
        }
        Tap tap = copier.copy().map(Copy::tap).orElseThrow();
        world.answerBytes = 1;
        var late = SimFetcher.readForMirror(
                world.writer.leader(), copier.log(), tap.route().sourceEpoch());

        compactUnheard(steps, world, random, 3, 4, 1);
        copier.run(() -> tap.take(late));
        world.doAllChores();
        world.answerBytes = 1;
        copier.feed();
        world.beginFailover();
    }

    private static void compactUnheard(SimSchedule steps, SimWorld world, RandomGenerator random, int... keys) {
        SimBroker source = world.writer.leader();
        SimEdges.lineIsCut = true;
        for (int key : keys) {
            world.put(key, false);
        }
        for (int pass = 0; pass < 3; pass++) {
            steps.waitHours();
            source.run(() -> SimSchedule.roll(source.log()));
            steps.clean(source, random);
        }
        SimEdges.lineIsCut = false;
    }
}
