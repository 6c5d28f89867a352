package io.twinlog.agent.migration;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.controller.CopiedGroups;
import io.twinlog.agent.controller.MigrationStore;
import io.twinlog.agent.sync.Intake;
import io.twinlog.core.migration.Migration;
import io.twinlog.core.sync.Names;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * On the driver: the groups that it has copied. Only those lose their offsets when the source has none, since this cluster's own groups may
 * read a copy too. It keeps and names the rest.
 */
final class CopiedOffsets {
    private final Broker broker;
    private final Intake intake;
    private final LocalOffsets local;

    /** By this driver. Those of earlier ones are stored. */
    private final Set<String> copied = new HashSet<>();

    private volatile List<String> onlyHere = List.of();

    CopiedOffsets(Broker broker, Intake intake, LocalOffsets local) {
        this.broker = broker;
        this.intake = intake;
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
        UUID id = migration.spec().id();
        Set<Long> stored = CopiedGroups.in(broker.view().image().configs().configMapForResource(LinkView.STATE));
        concerned
                .entrySet()
                .removeIf(group -> group.getValue().isEmpty()
                        && !copied.contains(group.getKey())
                        && !stored.contains(CopiedGroups.digest(id, group.getKey())));
        Set<Long> digests = concerned.keySet().stream()
                .map(group -> CopiedGroups.digest(id, group))
                .collect(Collectors.toSet());
        if (!digests.equals(stored)) {
            store(migration, digests);
        }
        copied.addAll(concerned.keySet());
        onlyHere = source.keySet().stream()
                .filter(group -> !concerned.containsKey(group))
                .toList();
        return local.spread(migration, concerned, renew);
    }

    private void store(Migration migration, Set<Long> digests) {
        intake.change(new MigrationStore.NoteGroups(migration.at(), digests));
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
