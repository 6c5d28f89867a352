package io.twinlog.core.permissions;

import io.twinlog.core.link.Link;
import io.twinlog.core.sync.AccessEntry;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where Kafka opens names without ACLs to everyone, an ACL that does not cross closes its names on the writer alone. So
 * the writer adds a denial for nobody beside it, which does cross. Only an operator removes one.
 */
public final class Placeholders {
    private static final String NOBODY = "User:twinlog-placeholder";
    private static final String IDS = "TRANSACTIONAL_ID";

    private Placeholders() {}

    /** @param local this cluster's permissions by fingerprint */
    public static List<Update> missing(MergePlan plan, Map<String, Permission> local, String clusterId, long millis) {
        return local.values().stream()
                .filter(own -> stays(plan, own))
                // Nothing would keep one for many transactional IDs from closing the standby's own.
                .filter(own -> own.entry().prefix() == null || own.entry().spans())
                .map(own -> beside(own.key()))
                .distinct()
                .filter(denial -> areAllWritten(plan.covering(denial)))
                .map(denial -> local.getOrDefault(
                        denial.fingerprint(), Permission.of(denial, Stamp.NONE).with(null, Stamp.NONE)))
                .filter(denial -> !denial.exists())
                .map(denial -> {
                    Stamp before = denial.stamp();
                    Stamp added = before.after(before.changedAgain(clusterId, millis), false);
                    return new Update(before.changed(), denial.with("", added), true);
                })
                .toList();
    }

    /**
     * The standby's own ACLs on linked names that the writer leaves open. After a flip they would close those
     * names to everybody else.
     *
     * @param used gives the transactional IDs that the writer has under some ACLs. Others may be the standby's own
     */
    public static List<AccessEntry> closedOnStandbyAlone(
            MergePlan plan,
            Map<String, Permission> local,
            Map<String, Permission> peer,
            List<AccessEntry> withheld,
            Function<List<AccessEntry>, Set<String>> used) {
        Set<List<String>> closed = peer.values().stream()
                .filter(theirs -> theirs.kind() == AccessEntry.Kind.ACL
                        && theirs.exists()
                        && !plan.covering(theirs.entry()).isEmpty())
                .map(theirs -> names(theirs.entry()))
                .collect(Collectors.toCollection(HashSet::new));
        withheld.stream()
                .filter(denial -> !denial.spans())
                .map(Placeholders::names)
                .forEach(closed::add);
        List<AccessEntry> closing = Stream.concat(
                        local.values().stream().filter(own -> stays(plan, own)),
                        plan.onlyOnStandby(local, peer).stream()
                                .filter(own -> !own.entry().denies()))
                .map(Permission::entry)
                .filter(acl -> acl.kind() == AccessEntry.Kind.ACL
                        && List.of("TOPIC", "GROUP", IDS).contains(acl.key().get(3)))
                .filter(acl -> plan.covering(beside(acl.key())).stream().anyMatch(plan::mirrors))
                .filter(acl -> !isAmong(names(acl), closed))
                .toList();
        Predicate<AccessEntry> certain = acl -> (!isOnIds(acl) || "".equals(acl.prefix()))
                && plan.covering(beside(acl.key())).stream().allMatch(plan::mirrors);
        List<AccessEntry> asked = closing.stream()
                .filter(certain.negate())
                .filter(Placeholders::isOnIds)
                .toList();
        List<String> open = (asked.isEmpty() ? Set.<String>of() : used.apply(asked))
                .stream()
                        .filter(id -> !isAmong(List.of(IDS, "LITERAL", id), closed))
                        .toList();
        return closing.stream()
                .filter(certain.or(acl -> isOnIds(acl) && open.stream().anyMatch(acl::appliesTo)))
                .toList();
    }

    private static boolean isOnIds(AccessEntry acl) {
        return acl.key().get(3).equals(IDS);
    }

    /**
     * On a writer: the placeholders that it must not add, for its wildcards and prefixes. They name no principal.
     */
    public static List<AccessEntry> withheld(MergePlan plan, Map<String, Permission> local) {
        return local.values().stream()
                .filter(own ->
                        own.exists() && !own.stamp().narrowed() && own.entry().prefix() != null)
                .map(own -> beside(own.key()))
                .distinct()
                .filter(denial -> !denial.spans() || !areAllWritten(plan.covering(denial)))
                .toList();
    }

    /** The names that the writer closes so, and that no ACL closes on this standby, nor will once it has crossed. */
    public static List<String> closedOnWriterAlone(
            MergePlan plan, Map<String, Permission> local, Map<String, Permission> peer, List<AccessEntry> withheld) {
        Set<List<String>> closed = Stream.concat(
                        local.values().stream(),
                        peer.values().stream()
                                .filter(theirs -> !plan.covering(theirs.entry()).isEmpty()))
                .filter(acl -> acl.kind() == AccessEntry.Kind.ACL
                        && acl.exists()
                        && !acl.stamp().lifted())
                .map(acl -> names(acl.entry()))
                .collect(Collectors.toSet());
        return withheld.stream()
                .filter(denial ->
                        plan.covering(denial).stream().anyMatch(plan::mirrors) && !isAmong(names(denial), closed))
                .map(denial -> denial.key().get(3) + " " + denial.prefix() + "*")
                .toList();
    }

    private static boolean stays(MergePlan plan, Permission own) {
        return own.kind() == AccessEntry.Kind.ACL
                && own.exists()
                && !own.stamp().narrowed()
                && plan.covering(own.entry()).isEmpty();
    }

    /** The type of resource, whether it is one name or all with a prefix, and that name or prefix. */
    private static List<String> names(AccessEntry acl) {
        String prefix = acl.prefix();
        return List.of(
                acl.key().get(3),
                prefix == null ? "LITERAL" : "PREFIXED",
                prefix == null ? acl.key().get(5) : prefix);
    }

    private static boolean isAmong(List<String> names, Set<List<String>> closed) {
        String name = names.get(2);
        return closed.contains(names)
                || IntStream.rangeClosed(0, name.length())
                        .anyMatch(end -> closed.contains(List.of(names.get(0), "PREFIXED", name.substring(0, end))));
    }

    /** A wide one applies to the names of every link, and must not close any on their own writer. */
    private static boolean areAllWritten(List<Link> covering) {
        return !covering.isEmpty()
                && covering.stream().allMatch(link -> link.state().inOffice());
    }

    /** A denial for nobody, on the names of the ACL with this key. */
    public static AccessEntry beside(List<String> acl) {
        return new AccessEntry(
                AccessEntry.Kind.ACL,
                List.of(NOBODY, "DENY", "DESCRIBE", acl.get(3), acl.get(4), acl.get(5), "*"),
                "",
                false);
    }
}
