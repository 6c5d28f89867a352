package io.twinlog.core.migration;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.permissions.Placeholders;
import io.twinlog.core.permissions.Reach;
import io.twinlog.core.sync.AccessEntry;
import io.twinlog.core.sync.AccessScope;
import io.twinlog.core.sync.Names;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the ACLs that give the migrated names the access that they have on the source, and leave all others alone. */
public final class MigratedAccess {

    /** Wide ACLs multiply with the names, and a link must carry them all. */
    private static final int MOST_EXTRA_ACLS = 25_000;

    private final Migration.Choice choice;
    private final Here here;
    private final AccessScope.Chosen scope;
    private final MigratedNames topics;
    private final MigratedNames groups;
    private final MigratedNames transactionalIds;

    /**
     * This cluster.
     *
     * @param transactionalIds those of its coordinators that an ACL of the source names
     * @param acls its own that apply in full
     * @param narrowed those that a link keeps to its own names
     * @param added those that the migration has added
     * @param opensUnguarded whether everyone may use a name that has no ACL; null without an authorizer
     */
    public record Here(
            Split topics,
            Split groups,
            Set<String> transactionalIds,
            List<Link> links,
            Set<AccessEntry> acls,
            Set<AccessEntry> narrowed,
            Set<AccessEntry> added,
            @Nullable Boolean opensUnguarded) {

        boolean isInUse() {
            return !topics.own().isEmpty() || !links.isEmpty();
        }
    }

    /** The existing names of one type. */
    public record Split(Set<String> migrated, Set<String> own) {}

    /**
     * @param unplaced why the migration can neither start nor be cut over
     * @param undecided why it cannot be cut over
     */
    public record Plan(Set<AccessEntry> acls, List<String> notices, List<String> unplaced, List<String> undecided) {
        public static final Plan NONE = new Plan(Set.of(), List.of(), List.of(), List.of());

        public List<String> problems() {
            return Stream.concat(unplaced.stream(), undecided.stream()).toList();
        }
    }

    public MigratedAccess(Migration.Choice choice, Here here) {
        this.choice = choice;
        this.here = here;
        scope = new AccessScope.Chosen(
                choice.topics(),
                choice.groups(),
                choice.principals(),
                choice::coversTopic,
                choice.groups()::matches,
                Set.of());
        topics = new MigratedNames(
                "TOPIC", choice.topics(), here.topics().migrated(), this::takesTopic, this::takesTopics);
        Predicate<String> movedEarly = MigratedNames.guardedBy("TRANSACTIONAL_ID", here.added());
        transactionalIds = new MigratedNames(
                "TRANSACTIONAL_ID",
                NameFilter.ALL,
                Set.of(),
                movedEarly.or(id -> !here.transactionalIds().contains(id)),
                prefix -> !here.isInUse());
        Set<String> own = ownGroups();
        // As the name of an ACL's resource, one would mean every group, and Kafka refuses the other.
        Predicate<String> takesGroup = group -> choice.groups().matches(group)
                && !own.contains(group)
                && !Set.of("*", "").contains(group);
        groups = new MigratedNames(
                "GROUP", choice.groups(), here.groups().migrated(), takesGroup, prefix -> takesGroups(prefix, own));
    }

    /** A group that was started here under an ACL of the migration is an application that has moved early. */
    private Set<String> ownGroups() {
        Predicate<String> moved = namedGroups(here.added());
        return here.groups().own().stream()
                .filter(group -> here.isInUse() && !here.groups().migrated().contains(group) && !moved.test(group))
                .collect(Collectors.toSet());
    }

    /** Tells whether one of these ACLs applies to a group by its name or a prefix. */
    public static Predicate<String> namedGroups(Set<AccessEntry> acls) {
        return MigratedNames.guardedBy(
                "GROUP", acls.stream().filter(acl -> !"".equals(acl.prefix())).toList());
    }

    private boolean takesTopic(String topic) {
        return choice.coversTopic(topic)
                && !here.topics().own().contains(topic)
                && here.links().stream().noneMatch(link -> link.spec().coversTopic(topic));
    }

    /** Kafka's internal topics tell of every group, so they go only with all groups, and into an unused cluster. */
    private boolean takesTopics(String prefix) {
        return AccessScope.includes(choice.topics(), prefix)
                && here.topics().own().stream().noneMatch(topic -> topic.startsWith(prefix))
                && here.links().stream()
                        .noneMatch(link -> AccessScope.reaches(link.spec().topics(), prefix))
                && (!Reach.mayNameInternal(prefix) || takesGroups("", Set.of()));
    }

    private boolean takesGroups(String prefix, Set<String> own) {
        return AccessScope.includes(choice.groups(), prefix)
                && !(prefix.isEmpty() && here.isInUse())
                && own.stream().noneMatch(group -> group.startsWith(prefix));
    }

    /** @param sourceOpensUnguarded asked only where it matters; empty if that is not known */
    public Plan plan(Set<AccessEntry> source, Supplier<Optional<Boolean>> sourceOpensUnguarded) {
        Plan plan = new Plan(new HashSet<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        List<AccessEntry> chosen = source.stream().filter(scope::coversAcl).toList();
        List<String> cut = new ArrayList<>();
        List<String> unplaced = new ArrayList<>();
        for (MigratedNames names : List.of(topics, groups, transactionalIds)) {
            besideNarrowed(names).narrow(chosen).forEach((acl, parts) -> {
                if (here.acls().contains(acl)) {
                    return;
                }
                plan.acls().addAll(parts);
                if (!parts.equals(List.of(acl))) {
                    (transactionalIds.has(acl) && !hasStandIn(acl) ? unplaced : cut).add(acl.toString());
                }
            });
        }
        if (plan.acls().size() > chosen.size() + MOST_EXTRA_ACLS) {
            say(
                    plan.unplaced(),
                    "For the migrated names alone, the source's %s would take "
                            + plan.acls().size()
                            + " ACLs; add them here yourself, or choose the names by prefixes that this cluster does not use.",
                    cut);
        }
        if (!isClusterOpen()) {
            chosen.stream().filter(MigratedAccess::isOnCluster).forEach(plan.acls()::add);
        }
        say(
                plan.notices(),
                "The source's %s cross only for the migrated names; add ACLs here for any others that applications will use.",
                cut);
        say(
                plan.unplaced(),
                "The source's %s would reach this cluster's own transactional IDs; add each here yourself, whole or for the IDs that move, or use --exclude-principals.",
                unplaced);
        say(
                plan.notices(),
                "The source's %s do not cross, since this cluster's own producers have those IDs; give any that move other IDs, and ACLs here.",
                chosen.stream()
                        .filter(acl -> transactionalIds.has(acl) && acl.prefix() == null)
                        .filter(acl ->
                                !plan.acls().contains(acl) && !here.acls().contains(acl))
                        .map(AccessEntry::toString)
                        .toList());
        if (here.opensUnguarded() != null) {
            Stream.of(topics, groups).forEach(names -> matchDefault(names, source, sourceOpensUnguarded, plan));
        }
        return plan;
    }

    /** Then a first ACL on it, even for IdempotentWrite, would shut out its operators and brokers. */
    private boolean isClusterOpen() {
        return Boolean.TRUE.equals(here.opensUnguarded())
                && here.acls().stream().noneMatch(MigratedAccess::isOnCluster);
    }

    private static boolean isOnCluster(AccessEntry acl) {
        return acl.key().get(3).equals("CLUSTER");
    }

    /** Kafka stores an ACL once, so one that a link has narrowed cannot also be added in full. */
    private MigratedNames besideNarrowed(MigratedNames names) {
        Set<String> taken = here.narrowed().stream()
                .filter(names::has)
                .map(MigratedNames::start)
                .collect(Collectors.toSet());
        return new MigratedNames(
                names.type(),
                names.chosen(),
                names.present(),
                names.takesName(),
                names.takesPrefix().and(prefix -> taken.stream().noneMatch(start -> start.startsWith(prefix))));
    }

    /** Whether the operator has given the principal an ACL of the same sort on some of its names. */
    private boolean hasStandIn(AccessEntry wide) {
        String start = MigratedNames.start(wide);
        return here.acls().stream()
                .filter(own -> transactionalIds.has(own)
                        && own.key().subList(0, 2).equals(wide.key().subList(0, 2)))
                .anyMatch(own -> MigratedNames.start(own).startsWith(start)
                        || transactionalIds.guardedBy(List.of(own)).test(start));
    }

    /** A name without ACLs is open to all or to nobody, and the clusters may differ in that, or in having one. */
    private void matchDefault(
            MigratedNames names, Set<AccessEntry> source, Supplier<Optional<Boolean>> sourceOpens, Plan plan) {
        Predicate<String> guardedThere = names.guardedBy(source);
        Predicate<String> guardedHere = names.guardedBy(here.acls()).or(names.guardedBy(plan.acls()));
        List<String> present =
                names.present().stream().filter(names.takesName()).toList();
        List<String> unguarded = present.stream().filter(guardedThere.negate()).toList();
        Optional<Boolean> opens = unguarded.isEmpty() ? Optional.of(false) : sourceOpens.get();
        for (String name : present) {
            boolean openThere = opens.orElse(false) && !guardedThere.test(name);
            boolean openHere = Boolean.TRUE.equals(here.opensUnguarded()) && !guardedHere.test(name);
            AccessEntry grant = names.grantToAll(name);
            if (openHere && !openThere) {
                plan.acls().add(Placeholders.beside(grant.key()));
            } else if (openThere && !openHere && scope.coversAcl(grant)) {
                plan.acls().add(grant);
            }
        }
        String lack = "The source has no ACL on " + names.type().toLowerCase(Locale.ROOT) + " %s";
        say(
                plan.notices(),
                lack + ". They stay as open or closed as its allow.everyone.if.no.acl.found makes them.",
                unguarded);
        if (opens.isEmpty()) {
            say(
                    plan.undecided(),
                    lack
                            + ", and does not show this login whether that opens them to everyone, so they are closed here;"
                            + " set source.allow.everyone.if.no.acl.found in the brokers' settings files.",
                    unguarded);
        }
    }

    private static void say(List<String> sentences, String sentence, List<String> names) {
        if (!names.isEmpty()) {
            sentences.add(sentence.formatted(Names.some(names)));
        }
    }
}
