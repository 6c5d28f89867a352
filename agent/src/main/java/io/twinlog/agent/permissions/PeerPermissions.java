package io.twinlog.agent.permissions;

import io.twinlog.agent.Agent;
import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.controller.ControllerCalls;
import io.twinlog.agent.sync.AccessProblems;
import io.twinlog.agent.sync.LocalAccess;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.call.Unsupported;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.permissions.Differences;
import io.twinlog.core.permissions.MergePlan;
import io.twinlog.core.permissions.Permission;
import io.twinlog.core.permissions.Update;
import io.twinlog.core.report.Problem;
import io.twinlog.core.sync.AccessEntry;
import io.twinlog.core.sync.Names;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges one other cluster's permissions into this one's. Its methods block, and run one at a time. */
final class PeerPermissions {
    private static final Logger LOG = LoggerFactory.getLogger(PeerPermissions.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final int UPDATES_PER_CALL = 1_000;

    /** Kafka may refuse a change for a reason that passes unseen, such as a policy's. */
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Broker broker;
    private final String clusterId;
    private final Inventory inventory;
    private final Function<ControllerCalls.MergePermissions, ControllerCalls.Applied> controller;
    private final ReentrantLock running = new ReentrantLock();
    private final Map<String, Permission> theirs = new HashMap<>();
    private final Set<String> theirLedger = new HashSet<>();

    /** What only the standby has, by fingerprint. */
    private final Map<String, String> leftovers = new TreeMap<>();

    private final Map<String, AccessEntry> keyless = new TreeMap<>();
    private @Nullable UUID received;

    /** The last round, if it ran to its end. The next looks only at what has changed since. */
    private @Nullable Round settled;

    private long settledNanos;
    private volatile @Nullable UUID merged;
    private volatile List<Problem> problems = List.of();
    private volatile boolean keepsNoStamps;

    /** @param terms all that decides a merge besides the permissions themselves */
    private record Round(List<?> terms, MergePlan plan, Map<String, Permission> ours, boolean refused) {}

    PeerPermissions(
            Broker broker,
            String clusterId,
            Inventory inventory,
            Function<ControllerCalls.MergePermissions, ControllerCalls.Applied> controller) {
        this.broker = broker;
        this.clusterId = clusterId;
        this.inventory = inventory;
        this.controller = controller;
    }

    /** One round, unless one is under way. It costs one small call when neither cluster has changed. */
    void poll() {
        if (running.tryLock()) {
            try {
                merge();
            } catch (Unsupported e) {
                keepsNoStamps = true;
            } catch (NoAnswer | Refusal e) {
                // The standby's sync of topics asks for the same, and reports why it fails.
                LOG.debug("Permissions did not cross from cluster {}: {}", clusterId, e.getMessage());
            } finally {
                running.unlock();
            }
        }
    }

    /** Returns once the other cluster's permissions are in force here, as of this revision or later. */
    void reach(UUID revision) {
        if (revision.equals(merged)) {
            return;
        }
        running.lock();
        try {
            if (!revision.equals(merged)) {
                merge();
            }
        } finally {
            running.unlock();
        }
    }

    /** Whether it runs an earlier release, which copies revocations without ever saying so. */
    boolean keepsNoStamps() {
        return keepsNoStamps;
    }

    List<Problem> problems() {
        return problems;
    }

    private void merge() {
        Round last = settled;
        settled = null;
        Offers.Offer offer = fetch();
        Inventory.Snapshot local = inventory.current();
        List<Link> links = Permissions.linksWith(local.view(), clusterId);
        Set<String> staying = new HashSet<>(local.staying());
        staying.addAll(offer.staying());
        List<?> terms = List.of(
                links.stream()
                        .map(link -> List.of(link.spec(), link.phase().mirrors()))
                        .toList(),
                staying,
                offer.writes());
        if (last == null || offer.whole() || !last.terms().equals(terms)) {
            mergeAll(terms, plan(links, staying, offer, local), local);
        } else {
            Set<String> changed = Differences.between(last.ours(), local.permissions());
            changed.addAll(offer.changed().keySet());
            changed.addAll(offer.dropped());
            if (changed.isEmpty() && !(last.refused() && System.nanoTime() - settledNanos >= RETRY_NANOS)) {
                settled = new Round(terms, last.plan(), local.permissions(), last.refused());
            } else if (last.refused()) {
                mergeAll(terms, last.plan(), local);
            } else {
                merge(terms, last.plan(), local, changed);
            }
        }
        merged = offer.revision();
    }

    private MergePlan plan(List<Link> links, Set<String> staying, Offers.Offer offer, Inventory.Snapshot local) {
        Set<String> ledger = new HashSet<>(theirLedger);
        ledger.addAll(LocalAccess.ledger(local.view(), links));
        return new MergePlan(links, staying, offer.writes(), ledger);
    }

    private void mergeAll(List<?> terms, MergePlan plan, Inventory.Snapshot local) {
        leftovers.clear();
        keyless.clear();
        Set<String> all = new HashSet<>(local.permissions().keySet());
        all.addAll(theirs.keySet());
        merge(terms, plan, local, all);
    }

    private void merge(List<?> terms, MergePlan plan, Inventory.Snapshot local, Set<String> fingerprints) {
        Map<String, Permission> ours = only(fingerprints, local.permissions());
        Map<String, Permission> others = only(fingerprints, theirs);
        Map<String, String> refused = apply(plan.between(ours, others));
        fingerprints.forEach(fingerprint -> {
            leftovers.remove(fingerprint);
            keyless.remove(fingerprint);
        });
        leftovers.putAll(plan.onlyOnStandby(ours, others));
        others.forEach((fingerprint, permission) -> {
            if (permission.lacksSecret()
                    && plan.covering(permission.entry()).stream()
                            .anyMatch(link -> link.phase().mirrors())) {
                keyless.put(fingerprint, permission.entry());
            }
        });
        problems = problems(local, refused);
        settled = new Round(terms, plan, local.permissions(), !refused.isEmpty());
        settledNanos = System.nanoTime();
    }

    private static Map<String, Permission> only(Set<String> fingerprints, Map<String, Permission> all) {
        return fingerprints.stream().filter(all::containsKey).collect(Collectors.toMap(key -> key, all::get));
    }

    private Offers.Offer fetch() {
        List<LinkSpec> links = Permissions.linksWith(broker.view(), clusterId).stream()
                .map(Link::spec)
                .toList();
        if (links.isEmpty()) {
            throw new NoAnswer("the link is gone");
        }
        LinkSpec via = links.get(0);
        var call = new Offers.ReadPermissions(
                broker.clusterId(),
                links.stream().map(LinkSpec::id).collect(Collectors.toSet()),
                received,
                Agent.settings().inTheClear(via.peerBootstrap()));
        Offers.Offer offer = broker.network().await(Address.peer(via), call, TIMEOUT);
        if (offer.whole()) {
            theirs.clear();
            theirLedger.clear();
        }
        theirs.putAll(offer.changed());
        theirs.keySet().removeAll(offer.dropped());
        theirLedger.addAll(offer.ledger());
        received = offer.revision();
        keepsNoStamps = false;
        return offer;
    }

    /** No ACL opens anything while a denial is missing. */
    private Map<String, String> apply(List<Update> updates) {
        Map<String, String> refused =
                send(updates.stream().filter(update -> !update.widens()).toList());
        boolean denied = refused.isEmpty();
        refused.putAll(send(updates.stream()
                .filter(update -> update.widens() && (denied || update.next().kind() != AccessEntry.Kind.ACL))
                .toList()));
        return refused;
    }

    private Map<String, String> send(List<Update> updates) {
        Map<String, String> refused = new TreeMap<>();
        for (int from = 0; from < updates.size(); from += UPDATES_PER_CALL) {
            List<Update> part = updates.subList(from, Math.min(updates.size(), from + UPDATES_PER_CALL));
            refused.putAll(
                    controller.apply(new ControllerCalls.MergePermissions(part)).refused());
        }
        return refused;
    }

    private List<Problem> problems(Inventory.Snapshot local, Map<String, String> refused) {
        List<Problem> found = new ArrayList<>();
        if (!refused.isEmpty()) {
            found.add(AccessProblems.refused(refused));
        }
        if (!keyless.isEmpty()) {
            found.add(AccessProblems.keysWithheld(
                    List.copyOf(keyless.values()),
                    keyless.keySet().stream()
                            .map(local.permissions()::get)
                            .anyMatch(ours -> ours == null || !ours.exists())));
        }
        if (!leftovers.isEmpty()) {
            found.add(new Problem(
                    "access-differs",
                    false,
                    "Only the standby has " + Names.some(leftovers.values())
                            + ", from before the link. A flip would give them to both clusters.",
                    "Delete them on the standby, or exclude their principals from the link."));
        }
        return found;
    }
}
