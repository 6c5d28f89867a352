package io.twinlog.core.permissions;

import java.util.Comparator;
import java.util.Objects;

/**
 * Decides what a cluster keeps of one permission, given the other cluster's. Both clusters apply it, whatever their
 * roles, and so come to agree:
 *
 * <ol>
 *   <li>A change wins over what it replaced, wherever it was made.
 *   <li>Of two changes that knew nothing of each other, a revocation wins, and otherwise the later. But one that the
 *       other cluster has since made too, and then undone, is spent.
 *   <li>Where both know the same changes and yet differ, the cluster that made the last one is right. A release before
 *       0.5.1 could store a stamp apart from its change.
 *   <li>What nobody has changed since the clusters were linked comes from the writer.
 * </ol>
 */
public final class Merge {
    private static final Comparator<Permission> STRONGER = Comparator.comparing(Permission::restricts)
            .thenComparingLong(permission -> permission.stamp().latest())
            .thenComparing(Permission::value, Comparator.nullsFirst(Comparator.naturalOrder()));

    private Merge() {}

    /** How this cluster treats a difference that no change explains. */
    public enum Standing {
        /** It writes every link that covers the permission. */
        WRITER,
        /** It writes the first such link and mirrors another, so it takes only what it lacks. */
        BOTH,
        /** It mirrors the first such link. */
        STANDBY
    }

    /** @param ledgered whether a release before 0.3.0 copied it, so that its absence at the writer is a revocation */
    public static Permission of(
            Permission local, Permission peer, String peerCluster, Standing standing, boolean ledgered) {
        Stamp ours = local.stamp();
        Stamp theirs = peer.stamp();
        boolean peerKnows = theirs.includes(ours);
        boolean weKnow = ours.includes(theirs);
        if (weKnow && !peerKnows) {
            return local;
        }
        boolean takes;
        if (weKnow) {
            takes = ours.lastChanger()
                    .map(peerCluster::equals)
                    .orElseGet(() -> follows(local, peer, standing, ledgered));
        } else {
            takes = peerKnows || undoes(peer, local) || (!undoes(local, peer) && STRONGER.compare(peer, local) > 0);
        }
        if (peer.lacksSecret() && (takes || (!weKnow && local.exists()))) {
            return local.with(local.value(), ours.after(ours.changed(), false));
        }
        if (!takes || Objects.equals(local.value(), peer.value())) {
            return local.with(local.value(), ours.after(ours.joined(theirs), ours.pending() && !peerKnows));
        }
        // The names that it then applies to are the controller's to settle, in Reach.onArrival.
        Stamp taken = ours.after(ours.joined(theirs), false);
        return local.with(peer.value(), peer.entry().spans() && peer.exists() ? taken.reaching(true, 0) : taken);
    }

    /** As when an operator repeats at the new writer what the old one never confirmed, and later changes their mind. */
    private static boolean undoes(Permission change, Permission revocation) {
        return revocation.restricts()
                && !change.restricts()
                && change.stamp().ownChanges().withdrawnMs()
                        > revocation.stamp().latest();
    }

    private static boolean follows(Permission local, Permission peer, Standing standing, boolean ledgered) {
        if (standing == Standing.WRITER) {
            return false;
        }
        if (!peer.exists()) {
            return ledgered;
        }
        return !local.exists() || standing == Standing.STANDBY;
    }
}
