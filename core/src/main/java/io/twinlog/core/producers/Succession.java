package io.twinlog.core.producers;

import io.twinlog.core.producers.Judge.Stage;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a promoted cluster's coordinator makes of a transactional ID that is not in use there. IDs belong to no link, so
 * each link's flip settles them all. It never moves one backwards, and only the link that a transaction wrote judges it.
 *
 * @param own the link that flips
 * @param others the other links that the same cluster writes, or wrote until they were promoted here
 * @param exact whether the shadow shows all that any producer has done
 * @param shared whether this cluster writes another link, so that a marked entry may still be the last word on its ID
 * @param partial whether the link leaves topics out, on which an ID may have gone on here before it was marked
 */
public record Succession(
        Judge own, List<Judge> others, boolean exact, boolean shared, boolean partial, Lineages lineages) {
    private enum Fate {
        KEPT,
        LOST,
        UNKNOWN
    }

    /**
     * Whether the other cluster's record says more than the marked entry that this one has.
     *
     * @param settled whether another link had that record in its shadow when it was last promoted here
     */
    public boolean prefers(Sighting theirs, boolean settled, TransactionalId ours) {
        TransactionalId id = theirs.id();
        // The other cluster's entries are older than a handover until it has settled that.
        if (own.blind() || own.hasRetired(id)) {
            return isAhead(id, ours);
        }
        if (theirs.used() && own.link().equals(theirs.link())) {
            // Once set aside there, the ID may have gone on here with a topic that has changed links.
            return id.mark() == null || !isAhead(ours, id);
        }
        Judge wrote = others.stream()
                .filter(other -> other.link().equals(theirs.link()))
                .findFirst()
                .orElse(null);
        if (wrote != null && wrote.stage() != Stage.STANDBY) {
            // The ID may have been used here since that link's promotion, but a coordinator may also have missed that.
            return isAhead(id, ours);
        }
        if (wrote != null && wrote.blind() && isLossy()) {
            return isAhead(id, ours);
        }
        // What that cluster has not used is a copy of this one's, and may be an old one.
        boolean mayBeLater = shared || partial || awaited(ours) != null;
        return !mayBeLater || isAhead(id, ours) || (theirs.used() && !settled && !isAhead(ours, id));
    }

    /** Whether a record that is known to be the other cluster's last is the very start that this one has closed. */
    public boolean reopens(Sighting theirs, TransactionalId ours) {
        TransactionalId id = theirs.id();
        return exact
                && theirs.used()
                && id.state() == TransactionalId.State.EMPTY
                && id.interruption() == null
                && ours.isIdle()
                && ours.interruption() != null
                && !ours.claimsCommit()
                && id.isLevelWith(ours)
                && others.stream().noneMatch(other -> other.abortedProducers().contains(id.producerId()));
    }

    /** @param heard the record's ID with the last epoch that its producer is sure to have heard of */
    public TransactionalId adopt(Sighting theirs, TransactionalId heard) {
        List<Judge> judges = judgesOf(theirs);
        Fate fate =
                theirs.id().claimsCommit() || judges.size() == 1 ? fate(theirs, judges) : fate(theirs, List.of(own));
        // The producer of a link that failed over may have lost more than its last transaction.
        boolean whole = exact && judges.stream().anyMatch(judge -> judge.stage() != Stage.FAILED_OVER);
        TransactionalId id = whole && fate != Fate.LOST ? theirs.id() : heard;
        boolean aborted = Stream.concat(Stream.of(own), judges.size() == 1 ? judges.stream() : Stream.empty())
                .anyMatch(judge -> judge.abortedProducers().contains(id.producerId()) && (judge == own || !whole));
        return aborted && endsWithAnothersCommit(theirs) ? id.doubted(false) : carry(id, whole, fate, aborted);
    }

    /** Under one epoch, this link's cut may have aborted the transaction before that commit, or the one after it. */
    private boolean endsWithAnothersCommit(Sighting theirs) {
        return isLossy()
                && !theirs.id().epochPerTransaction()
                && theirs.id().claimsCommit()
                && others.stream()
                        .anyMatch(other -> other.link().equals(theirs.link()) && fate(theirs, other) != Fate.LOST);
    }

    /** @param theirs null if the other cluster has never heard of the ID, as far as the shadows tell */
    public TransactionalId keep(TransactionalId ours, TransactionalId heard, @Nullable Sighting theirs) {
        // A failover to the other cluster missed this entry. If the ID was that link's, its commit is lost.
        boolean missed = theirs == null && !own.blind() && own.hasRetired(ours);
        if (missed && !shared) {
            return ours.unconfirmed();
        }
        boolean closedThere = theirs != null && theirs.id().interruption() != null;
        boolean goesOn = exact && !missed && !closedThere;
        boolean aborted = own.abortedProducers().contains(ours.producerId());
        TransactionalId kept;
        if (theirs != null
                && !ours.claimsCommit()
                && claimsSameTransaction(theirs, ours)
                && ((closedThere && !aborted) || endsWithAnothersCommit(theirs))) {
            kept = theirs.id().doubted(false);
        } else {
            Fate fate = missed || isInDoubt(ours, theirs) ? Fate.UNKNOWN : Fate.KEPT;
            kept = carry(goesOn ? ours : heard, goesOn, fate, aborted);
        }
        Judge awaited = awaited(ours);
        Interruption before = ours.interruption();
        // Only for a closed entry does the other cluster give out a new producer ID, which a failover may lose.
        if (isLossy() && closedThere) {
            kept = kept.admittingAny(true);
        } else if (before != null && (ours.isCarried() || awaited != null)) {
            kept = kept.admittingAny(before.anyProducer());
        }
        return awaited == null ? kept : kept.retired(Marking.tag(awaited.link()));
    }

    /** Whether a cut may have taken the commit that this cluster's entry shows. */
    private boolean isInDoubt(TransactionalId ours, @Nullable Sighting theirs) {
        // Another link's switchover copies commits that their own link has yet to judge.
        boolean unjudged = isLossy() && ours.isCarried() && ours.interruption() == null;
        if (own.blind()) {
            return ours.interruption() == null && !own.hasRetired(ours);
        }
        if (theirs == null) {
            return unjudged;
        }
        Interruption cut = theirs.id().interruption();
        return (cut != null && !(cut.committed() && theirs.id().isLevelWith(ours)))
                || (unjudged && theirs.used() && isAhead(ours, theirs.id()))
                || (isLossy() && claimsSameTransaction(theirs, ours) && fate(theirs, judgesOf(theirs)) != Fate.KEPT);
    }

    private static boolean claimsSameTransaction(Sighting theirs, TransactionalId ours) {
        return theirs.id().claimsCommit() && theirs.id().isLevelWith(ours);
    }

    /** The link, if any, that set an entry aside and has had no point since, so that no shadow shows what became of it. */
    private @Nullable Judge awaited(TransactionalId ours) {
        return others.stream()
                .filter(other -> other.blind() && other.hasRetired(ours))
                .findFirst()
                .orElse(null);
    }

    private static TransactionalId carry(TransactionalId id, boolean exact, Fate fate, boolean aborted) {
        if (aborted && !id.epochPerTransaction()) {
            return id.abortedByCut(exact, fate == Fate.KEPT);
        }
        boolean goesOn = exact && !(aborted && id.isIdle());
        return fate == Fate.UNKNOWN ? id.doubted(goesOn) : id.carried(goesOn, fate == Fate.KEPT);
    }

    private List<Judge> judgesOf(Sighting theirs) {
        List<Judge> all = Stream.concat(Stream.of(own), others.stream()).toList();
        List<Judge> named =
                all.stream().filter(judge -> judge.link().equals(theirs.link())).toList();
        return named.isEmpty() ? all : named;
    }

    private Fate fate(Sighting theirs, List<Judge> judges) {
        List<Fate> fates =
                judges.stream().map(judge -> fate(theirs, judge)).distinct().toList();
        return fates.size() == 1 ? fates.get(0) : Fate.UNKNOWN;
    }

    private Fate fate(Sighting theirs, Judge judge) {
        if (judge.keeps().test(theirs)) {
            return Fate.KEPT;
        }
        if (judge.stage() == Stage.STANDBY) {
            // That link's own flip will judge it.
            return isLossy() ? Fate.UNKNOWN : Fate.KEPT;
        }
        return theirs.used() ? Fate.LOST : Fate.UNKNOWN;
    }

    /** An entry names its previous producer ID only until its first transaction. */
    private boolean isAhead(TransactionalId one, TransactionalId other) {
        return one.isAheadOf(other) || (lineages.succeeds(one, other) && !lineages.succeeds(other, one));
    }

    private boolean isLossy() {
        return own.stage() == Stage.FAILED_OVER;
    }
}
