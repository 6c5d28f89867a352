package io.twinlog.agent.mirror;

import static io.twinlog.agent.broker.TestBroker.TOPIC_ID;

import io.twinlog.core.gray.Bypasses;
import io.twinlog.core.store.Json;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.metadata.Replicas;
import scala.Option;

/** The standby goes round a follower that has stopped fetching, and its leader dies before or after that has left the ISR. */
final class SimBypass {
    private SimBypass() {}

    static void stage(SimWorld world, RandomGenerator random) {
        SimCluster standby = world.standby;
        SimBroker leader = standby.leader();
        SimBroker slow = standby.brokers.stream()
                .filter(each -> each != leader)
                .findFirst()
                .orElseThrow();
        Bypasses note = new Bypasses(List.of(new Bypasses.Bypass(slow.id, Bypasses.Cause.FOLLOWER, 0, 10_000)));
        // The controller takes one broker out in each batch, so another's note comes first.
        standby.commit(standby.link(), Map.of(Bypasses.KEY, Json.write(note)));
        if (random.nextBoolean()) {
            standby.shrinkIsr(slow);
        } else if (leaderActsOnTheNote()) {
            dropUnheard(leader, slow);
        }
        world.answerBytes = Integer.MAX_VALUE;
        for (int i = 0; i < 8; i++) {
            world.produce(random);
            world.brokers().stream().filter(each -> each != slow).forEach(SimBroker::follow);
            world.mirror();
            world.lossless.round();
        }
        standby.crash(leader, Optional.empty());
    }

    /** See {@link SimWeakening#RECEIPT_RISES_BEFORE_THE_SHRINK}. */
    private static boolean leaderActsOnTheNote() {
        return false;
    }

    private static void dropUnheard(SimBroker leader, SimBroker slow) {
        PartitionRegistration stored = leader.cluster.state();
        PartitionRegistration own = stored.merge(
                new PartitionChangeRecord().setIsr(Replicas.toList(Replicas.copyWithout(stored.isr, slow.id))));
        leader.run(() -> leader.partition.makeLeader(
                own, false, (folder, name) -> Optional.empty(), Option.apply(TOPIC_ID), Option.empty()));
    }
}
