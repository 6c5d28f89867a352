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

/**
 * On the driver: the groups that it has copied. Only those lose their offsets when the source has none, since this cluster's own groups may
 * read a copy too. A new driver cannot tell the rest apart, so it keeps and names them.
 */
final class CopiedOffsets {
    private final LocalOffsets local;
    private final Set<String> copied = new HashSet<>();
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
        Map<String, List<GroupOffset>> concerned = new HashMap<>(source);
        concerned.entrySet().removeIf(group -> group.getValue().isEmpty() && !copied.contains(group.getKey()));
        copied.addAll(concerned.keySet());
        onlyHere = source.keySet().stream()
                .filter(group -> !concerned.containsKey(group))
                .toList();
        return local.spread(migration, concerned, renew);
    }

    /** For any thread. */
    Stream<String> notices() {
        return Stream.of(onlyHere)
                .filter(groups -> !groups.isEmpty())
                .map(groups ->
                        "The source has no offsets of these groups, and those that they have for the copies stay unless you delete them here: "
                                + Names.some(groups) + ".");
    }
}
