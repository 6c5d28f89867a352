package io.twinlog.core.sync;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The difference between the writer's ACLs, quotas and credentials and the standby's. The standby's own entries are
 * never changed: only those in the ledger are, which both clusters have had with the same value.
 *
 * @param conflicts entries that the standby has of its own, with another value
 * @param ledger the fingerprints of what is shared once the plan is applied
 */
public record AccessPlan(
        List<AccessEntry> put, List<AccessEntry> remove, List<AccessEntry> conflicts, Set<String> ledger) {
    /** @param shared both clusters' ledgers, since the writer may have revoked an entry that it got as a standby */
    public static AccessPlan between(List<AccessEntry> writer, List<AccessEntry> standby, Set<String> shared) {
        AccessPlan plan = new AccessPlan(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new TreeSet<>());
        Map<String, AccessEntry> unmatched = new TreeMap<>();
        standby.forEach(entry -> unmatched.put(entry.fingerprint(), entry));
        for (AccessEntry entry : writer) {
            String fingerprint = entry.fingerprint();
            AccessEntry local = unmatched.remove(fingerprint);
            if (entry.imported()) {
                continue;
            }
            boolean equal = local != null && local.value().equals(entry.value());
            if (local != null && !equal && !shared.contains(fingerprint)) {
                plan.conflicts.add(entry);
                continue;
            }
            plan.ledger.add(fingerprint);
            if (!equal) {
                plan.put.add(entry);
            }
        }
        unmatched.forEach((fingerprint, entry) -> {
            if (shared.contains(fingerprint)) {
                plan.remove.add(entry);
            }
        });
        return plan;
    }
}
