package io.twinlog.core.permissions;

import io.twinlog.core.link.Link;
import io.twinlog.core.sync.AccessEntry;
import java.util.List;
import java.util.Map;

/**
 * Where Kafka opens names without ACLs to everyone, an ACL that does not cross closes its names on the writer alone. So
 * the writer adds a denial for nobody beside it, which does cross. Only an operator removes one.
 */
public final class Placeholders {
    private static final String NOBODY = "User:twinlog-placeholder";

    private Placeholders() {}

    /** @param local this cluster's permissions by fingerprint */
    public static List<Update> missing(MergePlan plan, Map<String, Permission> local, String clusterId, long millis) {
        return local.values().stream()
                .filter(own -> own.kind() == AccessEntry.Kind.ACL
                        && own.exists()
                        && !own.stamp().narrowed()
                        // Nothing would keep one for many transactional IDs from closing the standby's own.
                        && (own.entry().prefix() == null || own.entry().spans())
                        && plan.covering(own.entry()).isEmpty())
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

    /** A wide one applies to the names of every link, and must not close any on their own writer. */
    private static boolean areAllWritten(List<Link> covering) {
        return !covering.isEmpty()
                && covering.stream().allMatch(link -> link.state().inOffice());
    }

    private static AccessEntry beside(List<String> acl) {
        return new AccessEntry(
                AccessEntry.Kind.ACL,
                List.of(NOBODY, "DENY", "DESCRIBE", acl.get(3), acl.get(4), acl.get(5), "*"),
                "",
                false);
    }
}
