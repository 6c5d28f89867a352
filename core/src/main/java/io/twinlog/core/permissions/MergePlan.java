package io.twinlog.core.permissions;

import io.twinlog.core.link.Link;
import io.twinlog.core.sync.AccessEntry;
import io.twinlog.core.sync.AccessScope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What a cluster must change to agree with the other one, over all of the links between them. */
public final class MergePlan {
    private final List<Link> links;
    private final Set<String> staying;
    private final Set<String> untouchable;
    private final Set<String> peerWrites;
    private final Set<String> ledger;

    /**
     * @param links by name
     * @param staying both clusters' super users and brokers
     * @param peerWrites the links that the other cluster writes, by its own word
     * @param ledger the fingerprints of what a release before 0.3.0 copied
     */
    public MergePlan(List<Link> links, Set<String> staying, Set<String> peerWrites, Set<String> ledger) {
        this(links, staying, staying, peerWrites, ledger);
    }

    /** @param untouchable the staying principals of whom not even a revocation crosses: super users, and the link's logins */
    public MergePlan(
            List<Link> links,
            Set<String> staying,
            Set<String> untouchable,
            Set<String> peerWrites,
            Set<String> ledger) {
        this.links = links;
        this.staying = staying;
        this.untouchable = untouchable;
        this.peerWrites = peerWrites;
        this.ledger = ledger;
    }

    /** Takes each cluster's permissions by fingerprint. Revocations come first in the answer. */
    public List<Update> between(Map<String, Permission> local, Map<String, Permission> peer) {
        Set<String> fingerprints = new HashSet<>(local.keySet());
        fingerprints.addAll(peer.keySet());
        List<Update> updates = new ArrayList<>();
        for (String fingerprint : fingerprints) {
            Permission known = Objects.requireNonNull(local.getOrDefault(fingerprint, peer.get(fingerprint)));
            Permission absent = known.with(null, Stamp.NONE);
            Permission ours = local.getOrDefault(fingerprint, absent);
            Permission next = merged(ours, peer.getOrDefault(fingerprint, absent), ledger.contains(fingerprint));
            if (!next.equals(ours)) {
                updates.add(new Update(ours.stamp().changed(), next, !Objects.equals(next.value(), ours.value())));
            }
        }
        // A group's settings stay side by side, since Kafka checks them against each other.
        updates.sort(Comparator.comparing(Update::widens)
                .thenComparing(update -> update.next().key().get(0)));
        return updates;
    }

    private Permission merged(Permission ours, Permission theirs, boolean ledgered) {
        List<Link> covering = covering(ours.entry());
        List<Boolean> mirrored = covering.stream().map(this::mirrors).toList();
        if (mirrored.isEmpty()) {
            return restricted(ours, theirs);
        }
        Merge.Standing writing = mirrored.contains(true) ? Merge.Standing.BOTH : Merge.Standing.WRITER;
        return Merge.of(
                ours,
                theirs,
                covering.get(0).spec().peerClusterId(),
                mirrored.get(0) ? Merge.Standing.STANDBY : writing,
                ledgered);
    }

    /**
     * A principal with a broker's rights may be an application. So it loses what a writer takes from it, and regains only that.
     * What a standby does to it stays there, since nothing keeps a tool from pruning that.
     */
    private Permission restricted(Permission ours, Permission theirs) {
        List<Link> carrying = restricting(ours.entry());
        Stamp stamp = ours.stamp();
        boolean pending =
                stamp.pending() && !carrying.isEmpty() && !theirs.stamp().includes(stamp);
        Permission kept = ours.with(ours.value(), stamp.after(stamp.changed(), pending));
        if (carrying.isEmpty()) {
            return isLesserRight(ours.entry()) ? lesserRight(kept, theirs) : kept;
        }
        String peer = carrying.get(0).spec().peerClusterId();
        boolean follows = carrying.stream().anyMatch(this::mirrors);
        // A grant goes only by a revocation that is on its way, or this cluster's own from before a restore.
        // An older one may have come before the grant, which has no stamp.
        boolean byWriter = (follows && ours.entry().denies())
                || theirs.stamp().pending()
                || theirs.stamp()
                        .lastChanger()
                        .filter(last -> !last.equals(peer))
                        .isPresent();
        Permission next = Merge.of(ours, theirs, peer, follows ? Merge.Standing.STANDBY : Merge.Standing.WRITER, false);
        if (ours.entry().denies()) {
            return byWriter ? next : kept;
        }
        if (next.exists()) {
            return follows && stamp.forfeited()
                    ? next.with(next.value(), next.stamp().asForfeited(false))
                    : kept;
        }
        return byWriter ? next.with(null, next.stamp().asForfeited(ours.exists() || stamp.forfeited())) : kept;
    }

    /** A grant on the cluster to a principal that the links share, and that therefore is no broker. */
    private boolean isLesserRight(AccessEntry entry) {
        String holder = entry.holder();
        return entry.kind() == AccessEntry.Kind.ACL
                && holder != null
                && !holder.equals("User:*")
                && !staying.contains(holder)
                && !AccessScope.selecting(links, entry).isEmpty();
    }

    /** It is given on each cluster, but goes with the writer's, and returns only with that. */
    private Permission lesserRight(Permission ours, Permission theirs) {
        if (ours.exists() && !theirs.exists() && misses(ours, theirs)) {
            return ours.with(null, ours.stamp().asForfeited(true));
        }
        boolean follows = AccessScope.selecting(links, ours.entry()).stream().anyMatch(this::mirrors);
        return follows && ours.stamp().forfeited() && theirs.exists()
                ? ours.with(theirs.value(), ours.stamp().asForfeited(false))
                : ours;
    }

    private static boolean misses(Permission ours, Permission theirs) {
        return ours.stamp().ownChanges().miss(theirs.stamp().ownChanges(), theirs.exists());
    }

    /** What the writer has deleted of such a principal, and only an operator may here: a user, or a grant of unknown age. */
    public List<Permission> deletedOnWriter(
            Map<String, Permission> local, Map<String, Permission> peer, Set<String> nodes) {
        Predicate<String> isApplication = applications(local, nodes);
        List<Permission> left = new ArrayList<>();
        peer.forEach((fingerprint, theirs) -> {
            Permission ours = local.get(fingerprint);
            if (theirs.exists()
                    || !theirs.restricts()
                    || ours == null
                    || !ours.exists()
                    || !covering(ours.entry()).isEmpty()) {
                return;
            }
            boolean missed = ours.kind() == AccessEntry.Kind.SCRAM
                    ? isApplication.test("User:" + ours.key().get(0))
                    : !theirs.stamp().pending() && !ours.stamp().includes(theirs.stamp());
            if (missed && within(untouchable, ours.entry()).stream().anyMatch(this::mirrors)) {
                left.add(ours);
            }
        });
        return left;
    }

    /**
     * The passwords and rights on the cluster that the other cluster has withdrawn as the writer, and that still work here. A
     * flip does not end that.
     */
    public List<Permission> outdated(Map<String, Permission> local, Map<String, Permission> peer, Set<String> nodes) {
        Predicate<String> isApplication = applications(local, nodes);
        List<Permission> left = new ArrayList<>();
        peer.forEach((fingerprint, theirs) -> {
            Permission ours = local.get(fingerprint);
            String holder = theirs.entry().holder();
            if (holder != null
                    && ours != null
                    && ours.exists()
                    && (!theirs.exists() || theirs.kind() == AccessEntry.Kind.SCRAM)
                    && misses(ours, theirs)
                    && isApplication.test(holder)
                    && staysBehind(ours.entry())) {
                left.add(ours);
            }
        });
        return left;
    }

    /** Whether it is a password or a grant on the cluster that the links' principal holds, and whose withdrawal does not cross. */
    public boolean staysBehind(AccessEntry entry) {
        return !AccessScope.selecting(links, entry).isEmpty()
                && !untouchable.contains(entry.holder())
                && restricting(entry).isEmpty()
                && !isLesserRight(entry);
    }

    /**
     * What would be {@link #outdated} here if the other cluster made these changes now. Of two writers, that of the first link
     * goes last, or each would wait for the other.
     */
    public List<Permission> outdatedBy(
            List<Permission> changes, long nowMs, Map<String, Permission> local, Set<String> nodes) {
        Stamp now = Stamp.NONE.with(OwnChanges.NONE.withdrawn(nowMs, true));
        Map<String, Permission> peer = new HashMap<>();
        changes.stream()
                .filter(change -> AccessScope.selecting(links, change.entry()).stream()
                        .limit(1)
                        .anyMatch(this::mirrors))
                .forEach(change -> peer.put(change.entry().fingerprint(), change.with(change.value(), now)));
        return outdated(local, peer, nodes);
    }

    /** A broker's login has no grants on linked names. */
    private Predicate<String> applications(Map<String, Permission> local, Set<String> nodes) {
        Set<String> granted = local.values().stream()
                .filter(acl -> acl.kind() == AccessEntry.Kind.ACL
                        && staying.contains(acl.key().get(0)))
                .filter(acl -> acl.exists()
                        && !acl.restricts()
                        && !restricting(acl.entry()).isEmpty())
                .map(acl -> acl.key().get(0))
                .collect(Collectors.toSet());
        return user -> !nodes.contains(user) || granted.contains(user);
    }

    /** What the writer has never had, or lost before it was linked. */
    public List<Permission> onlyOnStandby(Map<String, Permission> local, Map<String, Permission> peer) {
        return local.entrySet().stream()
                .filter(ours -> !peer.containsKey(ours.getKey()))
                .map(Map.Entry::getValue)
                .filter(ours -> ours.stamp().changed().isEmpty() && ours.exists())
                .filter(ours -> Set.copyOf(mirrored(ours)).equals(Set.of(true)))
                .toList();
    }

    /**
     * The writer's users and ACLs that this cluster lacks, and that do not cross only because their principal has All on a
     * cluster, or is everyone.
     *
     * @param nodes those of the staying principals that are super users, or have ClusterAction by name
     */
    public List<Permission> onlyOnWriter(
            Map<String, Permission> local, Map<String, Permission> peer, Set<String> nodes) {
        Set<String> unnamed = new HashSet<>(nodes);
        // A revocation has crossed for these, and a grant that undid it would not.
        local.values().stream()
                .filter(ours -> ours.kind() == AccessEntry.Kind.ACL && !ours.exists())
                .map(ours -> ours.key().get(0))
                .filter(principal -> !untouchable.contains(principal))
                .forEach(unnamed::remove);
        MergePlan wider = new MergePlan(links, unnamed, peerWrites, ledger);
        return peer.entrySet().stream()
                .filter(theirs -> !local.containsKey(theirs.getKey())
                        || !local.get(theirs.getKey()).exists())
                .map(Map.Entry::getValue)
                .filter(theirs -> theirs.exists() && theirs.decidesAccess())
                .filter(theirs -> covering(theirs.entry()).isEmpty()
                        && wider.concerned(theirs.entry()).stream()
                                .anyMatch(link -> mirrors(link) && !wider.leavesOut(link, theirs.entry())))
                .toList();
    }

    /** Denials cross whoever they name, but one that cannot is missed only for a principal that the link selects. */
    private boolean leavesOut(Link link, AccessEntry entry) {
        return entry.denies()
                && !new AccessScope(link.spec(), links, staying)
                        .coversPrincipal(entry.key().get(0));
    }

    /** For each link that covers it, whether this cluster takes it from the other. */
    private List<Boolean> mirrored(Permission permission) {
        return covering(permission.entry()).stream().map(this::mirrors).toList();
    }

    boolean mirrors(Link link) {
        return link.phase().mirrors() && peerWrites.contains(link.name());
    }

    public List<Link> concerned(AccessEntry entry) {
        return links.stream()
                .filter(link -> new AccessScope(link.spec(), links, staying).concerns(entry))
                .toList();
    }

    public List<Link> covering(AccessEntry entry) {
        return within(staying, entry);
    }

    /** The links that carry at least its revocation. */
    public List<Link> restricting(AccessEntry entry) {
        return within(entry.kind() == AccessEntry.Kind.ACL ? untouchable : staying, entry);
    }

    private List<Link> within(Set<String> leftOut, AccessEntry entry) {
        return links.stream()
                .filter(link -> new AccessScope(link.spec(), links, leftOut).covers(entry))
                .toList();
    }
}
