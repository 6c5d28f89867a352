package io.twinlog.agent.mirror;

import java.util.Optional;
import java.util.random.RandomGenerator;

/** The two faults of Kafka's own replication that {@link SimPromises} excuses. Each scene shows its fault without any hook too. */
final class SimKafkasFaults {
    private final SimSchedule steps;
    private final SimWorld world;
    private final RandomGenerator random;
    private final SimCluster writer;

    SimKafkasFaults(SimSchedule steps, SimWorld world, RandomGenerator random) {
        this.steps = steps;
        this.world = world;
        this.random = random;
        writer = world.writer;
        world.answerBytes = Integer.MAX_VALUE;
    }

    /** A leader dies with a batch that no other got. It returns to one that was copied after compaction had taken that offset. */
    void fileAnEpochLate() {
        SimBroker first = writer.leader();
        SimBroker copied = writer.brokers.get(2);
        if (!world.topic.compact) {
            return;
        }
        world.put(0, false);
        steps.rounds(5);
        world.put(1, false);
        writer.crash(first, Optional.empty());
        for (int i = 0; i < 3; i++) {
            world.put(2, false);
        }
        compact(writer.leader());
        wipe(copied);
        steps.rounds(5);
        writer.elect(copied);
        writer.start(first);
        steps.rounds(5);
        world.promises.checkOneHistory(first);
    }

    /** A new replica gets a value from one leader, and the next has removed its tombstone. */
    void missATombstone() {
        SimBroker cleaned = writer.brokers.get(1);
        SimBroker late = writer.brokers.get(2);
        if (!world.topic.compact) {
            return;
        }
        world.put(0, false);
        world.put(0, true);
        for (int pass = 0; pass < 4; pass++) {
            world.put(1, false);
            steps.waitHours();
            compact(cleaned);
        }
        wipe(late);
        world.answerBytes = 1;
        for (int i = 0; i < 4 && late.log().logEndOffset() == 0; i++) {
            late.follow();
        }
        writer.elect(cleaned);
        world.answerBytes = Integer.MAX_VALUE;
        steps.rounds(5);
        world.promises.checkValues(cleaned, late);
    }

    private void compact(SimBroker broker) {
        steps.rounds(5);
        world.doAllChores();
        broker.run(() -> SimSchedule.roll(broker.log()));
        steps.clean(broker, random);
    }

    private void wipe(SimBroker broker) {
        writer.crash(broker, Optional.empty());
        broker.run(broker.kafka::wipe);
        writer.start(broker);
    }
}
