package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import io.twinlog.core.point.Bases;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.metadata.PartitionRegistration;

/**
 * A fenced broker can go on fetching, and show its readers all that it gets, as if the order lasted. So a copy with a replica there
 * gets its base only under a new leader epoch, which that broker cannot learn without the order's end.
 */
final class UnheardFollowers {
    private static final Duration BUMP_LIMIT = Duration.ofSeconds(3);

    private final Broker broker;
    private final Map<UUID, Absent> byLink = new HashMap<>();

    /** @param since see {@link Bases#since} */
    private record Absent(long since, Set<Integer> brokers, Set<Leader> leaders) {}

    UnheardFollowers(Broker broker) {
        this.broker = broker;
    }

    /** Once for each absent broker and order, however often the copies are told to stand still. */
    synchronized void cutOff(Link link, Bases bases, List<Leader> leaders, Set<Integer> asked) {
        Absent absent = byLink.compute(
                link.spec().id(),
                (id, last) -> last != null && last.since() == bases.since()
                        ? last
                        : new Absent(bases.since(), new HashSet<>(), new HashSet<>()));
        Set<Integer> found = new HashSet<>();
        for (Leader leader : leaders) {
            PartitionRegistration state = Logs.registration(broker, leader.name());
            Arrays.stream(state == null ? new int[0] : state.replicas)
                    .filter(replica ->
                            !asked.contains(replica) && !absent.brokers().contains(replica))
                    .forEach(replica -> {
                        found.add(replica);
                        absent.leaders().add(leader);
                    });
        }
        absent.brokers().addAll(found);
        following(link);
    }

    /** The leaders that such a broker can still follow. It asks for their new epochs. */
    synchronized Set<Leader> following(Link link) {
        Absent absent = byLink.get(link.spec().id());
        if (absent == null || !link.phase().mirrors()) {
            return Set.of();
        }
        absent.leaders().removeIf(leader -> !leader.leads());
        List<Store.Bump> bumps = absent.leaders().stream()
                .map(leader -> new Store.Bump(leader.id(), leader.localEpoch()))
                .toList();
        if (!bumps.isEmpty()) {
            broker.network().call(Address.CONTROLLER, new Store.BumpEpochs(bumps), BUMP_LIMIT);
        }
        return Set.copyOf(absent.leaders());
    }
}
