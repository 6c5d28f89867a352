package io.twinlog.core.beat;

import io.twinlog.core.beat.BeatCalls.Changes;
import io.twinlog.core.link.PartitionId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Puts the reports of the writer's brokers together again. Leaders may be in doubt between two complete beats. */
final class Received {
    private final Map<Integer, Long> numbers = new HashMap<>();
    private final Map<Integer, Map<PartitionId, Extent>> byBroker = new HashMap<>();
    private final Map<PartitionId, Integer> lastReporter = new HashMap<>();
    private final Set<PartitionId> changed = new HashSet<>();

    Map<Integer, Long> numbers() {
        return Map.copyOf(numbers);
    }

    void add(int broker, Changes changes) {
        Map<PartitionId, Extent> led = byBroker.computeIfAbsent(broker, absent -> new HashMap<>());
        if (changes.whole()) {
            changed.addAll(led.keySet());
            led.clear();
        }
        changes.gone().forEach(led::remove);
        changed.addAll(changes.gone());
        changes.changed().byPartition().forEach((partition, extent) -> {
            led.put(partition, extent);
            lastReporter.put(partition, broker);
            changed.add(partition);
        });
        numbers.put(broker, changes.number());
    }

    /**
     * What has changed since the last complete beat.
     *
     * @param brokers those of this one, in which each partition has one reporter
     * @param gone gets the partitions that the writer no longer has
     */
    Map<PartitionId, Extent> take(Set<Integer> brokers, Set<PartitionId> gone) {
        byBroker.forEach((broker, led) -> changed.addAll(brokers.contains(broker) ? Set.of() : led.keySet()));
        byBroker.keySet().retainAll(brokers);
        numbers.keySet().retainAll(brokers);
        Map<PartitionId, Extent> extents = new HashMap<>();
        for (PartitionId partition : changed) {
            Extent extent = find(partition);
            if (extent == null) {
                gone.add(partition);
                lastReporter.remove(partition);
            } else {
                extents.put(partition, extent);
            }
        }
        changed.clear();
        return extents;
    }

    private @Nullable Extent find(PartitionId partition) {
        Extent likely =
                byBroker.getOrDefault(lastReporter.get(partition), Map.of()).get(partition);
        return likely != null
                ? likely
                : byBroker.values().stream()
                        .filter(led -> led.containsKey(partition))
                        .map(led -> led.get(partition))
                        .findAny()
                        .orElse(null);
    }
}
