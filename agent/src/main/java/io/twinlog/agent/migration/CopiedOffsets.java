package io.twinlog.agent.migration;

import io.twinlog.core.migration.Migration;
import io.twinlog.core.sync.Names;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * On the driver: the offsets that it has copied. Only those go when the source has none, since this cluster's own groups may
 * read a copy too. A new driver cannot tell the rest apart, so it keeps and names them.
 */
final class CopiedOffsets {
    private final LocalOffsets local;
    private final Map<String, Map<TopicPartition, GroupOffset>> copied = new HashMap<>();
    private volatile List<String> onlyHere = List.of();

    CopiedOffsets(LocalOffsets local) {
        this.local = local;
    }

    /** Blocks. The chosen groups that have an offset for a copy, whoever committed it. */
    Set<String> groups(Migration migration) {
        return local.groups(migration.topics().keySet()).migrated().stream()
                .filter(migration.spec().choice().groups()::matches)
                .collect(Collectors.toSet());
    }

    /** Blocks, and returns the source's groups that were left alone, since they have members here. */
    Set<String> spread(Migration migration, Map<String, List<GroupOffset>> source, boolean renew) {
        Map<String, List<GroupOffset>> gone = new HashMap<>();
        Map<String, List<GroupOffset>> concerned = new HashMap<>();
        source.forEach((group, offsets) -> {
            if (!offsets.isEmpty() || copied.containsKey(group)) {
                Map<TopicPartition, GroupOffset> known = copied.computeIfAbsent(group, first -> new HashMap<>());
                offsets.forEach(offset -> known.put(offset.name(), offset));
                Set<GroupOffset> left = new HashSet<>(known.values());
                offsets.forEach(left::remove);
                concerned.put(group, offsets);
                if (!left.isEmpty()) {
                    gone.put(group, List.copyOf(left));
                }
            }
        });
        LocalOffsets.Untaken untaken = local.spread(migration, concerned, gone, renew);
        onlyHere = source.keySet().stream()
                .filter(group ->
                        !concerned.containsKey(group) || untaken.beyond().contains(group))
                .toList();
        Set<String> live = untaken.live();
        gone.keySet().removeAll(live);
        gone.forEach((group, offsets) -> copied.computeIfPresent(group, (same, known) -> {
            offsets.forEach(offset -> known.remove(offset.name()));
            return known.isEmpty() ? null : known;
        }));
        live.removeIf(group -> source.getOrDefault(group, List.of()).isEmpty());
        return live;
    }

    /** For any thread. */
    Stream<String> notices() {
        return Stream.of(onlyHere)
                .filter(groups -> !groups.isEmpty())
                .map(groups ->
                        "These groups have offsets for the copies that the source lacks, and those stay unless you delete them here: "
                                + Names.some(groups) + ".");
    }
}
