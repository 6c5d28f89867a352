package io.twinlog.agent.migration;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.controller.AccessCodec;
import io.twinlog.agent.controller.AdoptedAcls;
import io.twinlog.agent.controller.MigrationStore;
import io.twinlog.agent.controller.PermissionNotes;
import io.twinlog.agent.permissions.LocalAccess;
import io.twinlog.agent.permissions.UsedIds;
import io.twinlog.agent.sync.Intake;
import io.twinlog.core.link.Internal;
import io.twinlog.core.migration.MigratedAccess;
import io.twinlog.core.migration.Migration;
import io.twinlog.core.permissions.Permission;
import io.twinlog.core.sync.AccessEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.image.MetadataImage;
import org.jspecify.annotations.Nullable;

/** On the driver: gives the migrated names the access that they have on the source. Its methods block. */
final class CopiedAcls {

    private final Broker broker;
    private final Intake intake;
    private final SourceCluster source;
    private final LocalOffsets offsets;

    /** By group, whether its offsets for the copies came from the source. */
    private final Map<String, Boolean> copiedGroups = new HashMap<>();

    private Optional<Boolean> sourceOpensUnguarded = Optional.empty();
    private Migration.@Nullable Version askedAt;
    private volatile List<String> notices = List.of();

    CopiedAcls(Broker broker, Intake intake, SourceCluster source, LocalOffsets offsets) {
        this.broker = broker;
        this.intake = intake;
        this.source = source;
        this.offsets = offsets;
    }

    /** Before the start, when it changes nothing on the source. */
    MigratedAccess.Plan preview(Migration.Choice choice, Set<String> topics, Set<String> groups) {
        return SourceAcls.read(source)
                .map(acls -> {
                    boolean hasNone = broker.view()
                            .partitions(Topic.GROUP_METADATA_TOPIC_NAME)
                            .isEmpty();
                    var split = new MigratedAccess.Split(
                            groups,
                            hasNone ? Set.of() : offsets.groups(Set.of()).own());
                    return new MigratedAccess(choice, here(UUID.randomUUID(), topics, split, acls))
                            .plan(acls.unfenced(null), Optional::empty);
                })
                .orElse(MigratedAccess.Plan.NONE);
    }

    MigratedAccess.Plan plan(Migration migration) {
        Set<String> topics = migration.topics().keySet();
        return SourceAcls.read(source)
                .map(acls -> new MigratedAccess(
                                migration.spec().choice(), here(migration.spec().id(), topics, groups(migration), acls))
                        .plan(
                                acls.unfenced(migration.fence()),
                                () -> source.saidToOpenUnguarded().or(() -> findOut(migration, acls))))
                .orElse(MigratedAccess.Plan.NONE);
    }

    /** @param groups the source's offsets that this cluster has just taken */
    void offsetsTaken(Map<String, List<GroupOffset>> groups) {
        groups.forEach((group, taken) -> copiedGroups.put(group, !taken.isEmpty()));
    }

    /** This cluster's own groups may read a copy too. Until this driver has asked the source, an earlier one's ACLs tell. */
    private MigratedAccess.Split groups(Migration migration) {
        Predicate<String> named = MigratedAccess.namedGroups(
                entries(broker.view().image(), addedBy(migration.spec().id())));
        MigratedAccess.Split groups = offsets.groups(migration.topics().keySet());
        groups.migrated().stream()
                .filter(group -> !copiedGroups.getOrDefault(group, named.test(group)))
                .forEach(groups.own()::add);
        groups.migrated().removeAll(groups.own());
        return groups;
    }

    /** A login that cannot tell is tried again at a cut-over, for which it may have been given more rights. */
    private Optional<Boolean> findOut(Migration migration, SourceAcls acls) {
        if (sourceOpensUnguarded.isEmpty() && !migration.at().equals(askedAt)) {
            sourceOpensUnguarded = new UnguardedNames(source).areOpen(migration, acls);
            askedAt = migration.at();
        }
        return sourceOpensUnguarded;
    }

    /** Returns sentences about what keeps the access from being the source's until somebody acts. */
    List<String> apply(Migration migration, MigratedAccess.Plan plan) {
        notices = plan.notices();
        Map<String, String> refused = Map.of();
        while (refused.isEmpty() && !hasOnly(migration, plan.acls())) {
            refused = intake.change(new MigrationStore.TakeAcls(migration.at(), List.copyOf(plan.acls())));
        }
        List<String> problems = new ArrayList<>(plan.problems());
        refused.forEach((acl, why) -> problems.add("This cluster refuses " + acl + ": " + why));
        return problems;
    }

    /** Of the last plan that was applied. For any thread. */
    List<String> notices() {
        return notices;
    }

    private boolean hasOnly(Migration migration, Set<AccessEntry> wanted) {
        MetadataImage image = broker.view().image();
        return entries(image, id -> true).containsAll(wanted)
                && wanted.containsAll(entries(image, addedBy(migration.spec().id())));
    }

    private MigratedAccess.Here here(
            UUID migration, Set<String> copies, MigratedAccess.Split groups, SourceAcls theirs) {
        LinkView view = broker.view();
        MetadataImage image = view.image();
        Set<String> ownTopics = image.topics().topicsByName().keySet().stream()
                .filter(name -> !copies.contains(name) && !Internal.isInternal(name))
                .collect(Collectors.toSet());
        Set<AccessEntry> narrowed =
                PermissionNotes.narrowed(
                                PermissionNotes.stored(image),
                                image.acls().acls().values())
                        .stream()
                        .map(Permission::entry)
                        .collect(Collectors.toSet());
        Set<AccessEntry> own = entries(image, addedBy(migration).negate());
        own.removeAll(narrowed);
        LocalAccess access = new LocalAccess(broker);
        return new MigratedAccess.Here(
                new MigratedAccess.Split(copies, ownTopics),
                groups,
                ownIds(theirs),
                view.links(),
                own,
                narrowed,
                entries(image, addedBy(migration)),
                access.enforced() ? access.allowsEveryone() : null);
    }

    private Set<String> ownIds(SourceAcls theirs) {
        List<AccessEntry> named = theirs.unfenced(null).stream()
                .filter(acl -> acl.key().get(3).equals("TRANSACTIONAL_ID") && acl.prefix() == null)
                .toList();
        return named.isEmpty() ? Set.of() : Attempts.briefly(() -> UsedIds.here(broker, named));
    }

    private Predicate<Uuid> addedBy(UUID migration) {
        return AdoptedAcls.onlyOf(migration, broker.view().image().configs().configMapForResource(LinkView.STATE));
    }

    private static Set<AccessEntry> entries(MetadataImage image, Predicate<Uuid> ids) {
        return image.acls().acls().entrySet().stream()
                .filter(acl -> ids.test(acl.getKey()))
                .map(acl -> AccessCodec.of(acl.getValue()))
                .collect(Collectors.toCollection(HashSet::new));
    }
}
