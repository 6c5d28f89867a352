package io.twinlog.agent.permissions;

import io.twinlog.agent.sync.LocalAccess;
import io.twinlog.core.call.Call;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.link.Link;
import io.twinlog.core.permissions.Differences;
import io.twinlog.core.permissions.MergePlan;
import io.twinlog.core.permissions.Permission;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tells another cluster of the permissions that the links with it cover: all of them once, and then what has changed. */
final class Offers {
    private final Map<String, Sent> sent = new HashMap<>();

    /**
     * To the other cluster's driver, whatever its role.
     *
     * @param links the caller's links with it
     * @param known the revision that the caller has
     * @param inTheClear whether the answer could be overheard, and so must hold no SCRAM keys
     */
    record ReadPermissions(
            String clusterId, Set<UUID> links, @Nullable UUID known, boolean inTheClear) implements Call<Offer> {}

    /**
     * @param whole whether it replaces what the caller has, instead of changing it
     * @param changed by fingerprint
     * @param dropped what no link covers any more
     * @param writes the links that this cluster writes
     * @param ledger what releases before 0.3.0 copied here; only in a whole offer
     */
    record Offer(
            UUID revision,
            boolean whole,
            Map<String, Permission> changed,
            Set<String> dropped,
            Set<String> staying,
            Set<String> writes,
            Set<String> ledger) {}

    /** @param covered what the caller has of that snapshot, by fingerprint */
    private record Sent(Inventory.Snapshot from, List<?> scope, boolean inTheClear, Map<String, Permission> covered) {}

    synchronized Offer answer(ReadPermissions call, Inventory.Snapshot local) {
        List<Link> links = Permissions.linksWith(local.view(), call.clusterId());
        if (links.stream().noneMatch(link -> call.links().contains(link.spec().id()))) {
            throw new NoAnswer("the other cluster does not have the link");
        }
        Sent last = sent.get(call.clusterId());
        Set<String> writes = links.stream()
                .filter(link -> link.state().inOffice())
                .map(Link::name)
                .collect(Collectors.toSet());
        boolean whole =
                last == null || !last.from().revision().equals(call.known()) || last.inTheClear() != call.inTheClear();
        Sent before = whole ? null : last;
        Sent now = new Sent(
                local,
                List.of(links.stream().map(Link::spec).toList(), local.staying()),
                call.inTheClear(),
                before == null ? new HashMap<>() : before.covered());
        Set<String> ledger = whole ? LocalAccess.ledger(local.view(), links) : Set.of();
        Offer offer =
                new Offer(local.revision(), whole, new HashMap<>(), new HashSet<>(), local.staying(), writes, ledger);
        MergePlan scope = new MergePlan(links, local.staying(), Set.of(), Set.of());
        candidates(before, now).forEach(fingerprint -> add(fingerprint, scope, now, offer));
        sent.put(call.clusterId(), now);
        return offer;
    }

    private static Set<String> candidates(@Nullable Sent before, Sent now) {
        if (before != null && before.scope().equals(now.scope())) {
            return Differences.between(before.from().permissions(), now.from().permissions());
        }
        Set<String> all = new HashSet<>(now.from().permissions().keySet());
        all.addAll(now.covered().keySet());
        return all;
    }

    private static void add(String fingerprint, MergePlan scope, Sent now, Offer offer) {
        Permission own = now.from().permissions().get(fingerprint);
        if (own == null || scope.covering(own.entry()).isEmpty()) {
            if (now.covered().remove(fingerprint) != null) {
                offer.dropped().add(fingerprint);
            }
            return;
        }
        Permission offered = now.inTheClear() ? own.withoutSecret() : own;
        if (!offered.equals(now.covered().put(fingerprint, offered))) {
            offer.changed().put(fingerprint, offered);
        }
    }
}
