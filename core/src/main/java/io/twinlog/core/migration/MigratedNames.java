package io.twinlog.core.migration;

import io.twinlog.core.link.NameFilter;
import io.twinlog.core.sync.AccessEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The names of one type of resource that a migration may open or close on this cluster.
 *
 * @param type as in an ACL
 * @param present those that it has brought
 * @param takesName whether one name is the migration's
 * @param takesPrefix whether all names with a prefix are; the empty one is the wildcard
 */
public record MigratedNames(
        String type,
        NameFilter chosen,
        Set<String> present,
        Predicate<String> takesName,
        Predicate<String> takesPrefix) {

    boolean has(AccessEntry acl) {
        return acl.key().get(3).equals(type);
    }

    /**
     * Cuts all ACLs of this type to the same prefixes and names, so that a name gets all of its ACLs or none. Otherwise a
     * grant could reach a name without the denial that limits it.
     */
    Map<AccessEntry, List<AccessEntry>> narrow(Collection<AccessEntry> all) {
        List<AccessEntry> acls = all.stream().filter(this::has).toList();
        Set<String> prefixes = new TreeSet<>();
        Set<String> names = new TreeSet<>(present);
        acls.forEach(acl -> (acl.prefix() == null ? names : prefixes).add(start(acl)));
        for (String pattern : chosen.include()) {
            for (String choice : pattern.replace("\\", "").split("\\|", -1)) {
                if (choice.matches("[\\w.-]+(\\.\\*)?")) {
                    (choice.endsWith("*") ? prefixes : names).add(choice.replace(".*", ""));
                }
            }
        }
        List<String> widest = new ArrayList<>();
        for (String prefix : prefixes) {
            if ((widest.isEmpty() || !prefix.startsWith(widest.get(widest.size() - 1))) && takesPrefix.test(prefix)) {
                widest.add(prefix);
            }
        }
        Predicate<String> isWhole = within(Set.copyOf(widest));
        names.removeIf(takesName.negate().or(isWhole));
        Map<AccessEntry, List<AccessEntry>> narrowed = new HashMap<>();
        for (AccessEntry acl : acls) {
            String start = start(acl);
            if (isWhole.test(start) || (acl.prefix() == null && names.contains(start))) {
                narrowed.put(acl, List.of(acl));
            } else if (acl.prefix() != null) {
                narrowed.put(
                        acl,
                        Stream.concat(under(acl, "PREFIXED", widest), under(acl, "LITERAL", names))
                                .toList());
            }
        }
        return narrowed;
    }

    private static Stream<AccessEntry> under(AccessEntry wide, String patternType, Collection<String> names) {
        return names.stream().filter(name -> name.startsWith(start(wide))).map(name -> {
            List<String> key = new ArrayList<>(wide.key());
            key.set(4, patternType);
            key.set(5, name);
            return new AccessEntry(AccessEntry.Kind.ACL, key, "", false);
        });
    }

    /** Tells whether any of these ACLs applies to a name. */
    Predicate<String> guardedBy(Collection<AccessEntry> acls) {
        return guardedBy(type, acls);
    }

    public static Predicate<String> guardedBy(String type, Collection<AccessEntry> acls) {
        Set<String> prefixes = new HashSet<>();
        Set<String> names = new HashSet<>();
        acls.stream()
                .filter(acl -> acl.key().get(3).equals(type))
                .forEach(acl -> (acl.prefix() == null ? names : prefixes).add(start(acl)));
        return within(prefixes).or(names::contains);
    }

    private static Predicate<String> within(Set<String> prefixes) {
        return name ->
                IntStream.rangeClosed(0, name.length()).anyMatch(end -> prefixes.contains(name.substring(0, end)));
    }

    /** Its prefix, or its one name. */
    static String start(AccessEntry acl) {
        return Objects.requireNonNullElse(acl.prefix(), acl.key().get(5));
    }

    AccessEntry grantToAll(String name) {
        return new AccessEntry(
                AccessEntry.Kind.ACL, List.of("User:*", "ALLOW", "ALL", type, "LITERAL", name, "*"), "", false);
    }
}
