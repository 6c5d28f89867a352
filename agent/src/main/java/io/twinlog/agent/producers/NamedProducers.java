package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.ProducerNames;
import io.twinlog.agent.call.Access;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.producers.Settled;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Asks this cluster's coordinators which transactional ID has, or had, a producer ID. */
final class NamedProducers {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** To each broker. */
    record NameProducers(Set<Long> producerIds) implements Call<Named> {}

    /** @param coordinators those that this answer speaks for */
    record Named(Set<Integer> coordinators, Map<Long, String> names) {}

    private NamedProducers() {}

    static void serve(Broker broker) {
        broker.calls().serve(NameProducers.class, Access.NODE, (call, caller) -> name(broker, call.producerIds()));
        broker.provide(ProducerNames.class, producerIds -> find(broker, producerIds));
    }

    private static Map<Long, String> find(Broker broker, Set<Long> producerIds) {
        var call = new NameProducers(Set.copyOf(producerIds));
        Named all = new Named(new HashSet<>(), new HashMap<>());
        for (Named one : Futures.await(Futures.all(broker.liveBrokers().stream()
                .map(id -> broker.network()
                        .call(new Address.Broker(id), call, TIMEOUT)
                        .exceptionally(silence -> new Named(Set.of(), Map.of())))
                .toList()))) {
            all.coordinators().addAll(one.coordinators());
            all.names().putAll(one.names());
        }
        if (all.names().size() < producerIds.size()
                && all.coordinators().size() < Shard.partitions(broker).size()) {
            throw new NoAnswer("a transaction coordinator is silent");
        }
        return all.names();
    }

    private static Named name(Broker broker, Set<Long> producerIds) {
        Named named = new Named(new HashSet<>(), new HashMap<>());
        for (int partition : Shard.led(broker).keySet()) {
            if (broker.links().stream().noneMatch(link -> Settled.isOwed(broker, link, partition))) {
                named.coordinators().add(partition);
            }
            for (Entry entry : Shard.loaded(broker, partition).entries()) {
                producerIds.stream()
                        .filter(id -> entry.id().knows(id) || StoredLineages.ALL.hasFenced(entry.id(), id))
                        .forEach(id -> named.names().put(id, entry.name()));
            }
        }
        return named;
    }
}
