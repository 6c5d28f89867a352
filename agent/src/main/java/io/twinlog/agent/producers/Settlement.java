package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.TransactionOwners;
import io.twinlog.agent.log.ShortShadows;
import io.twinlog.agent.producers.ShadowedIds.Logged;
import io.twinlog.agent.records.ShadowEnds;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.mirror.StaleShadows;
import io.twinlog.core.point.StoredPoint;
import io.twinlog.core.producers.Judge;
import io.twinlog.core.producers.Judge.Stage;
import io.twinlog.core.producers.Settled;
import io.twinlog.core.producers.Sighting;
import io.twinlog.core.producers.Succession;
import io.twinlog.core.producers.TransactionalId.State;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.coordinator.transaction.TransactionStateManagerConfig;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the old writer's transactional IDs into one coordinator of the promoted cluster. It may be repeated. */
final class Settlement {
    private static final Logger LOG = LoggerFactory.getLogger(Settlement.class);
    private static final long SHORT_SHADOW_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Broker broker;
    private final Link link;
    private final Shard shard;
    private final Cuts terms;
    private final Function<Link, ShadowedIds> shadows;
    private final Coverage coverage;
    private final KeptTransactions kept;
    private final PartitionId partition;

    /**
     * Whether nothing has been served from a marked entry since the cut. Otherwise it only makes up for entries that the log
     * has lost since, or for a coordinator that missed an opening before 0.3.1.
     */
    private final boolean first;

    /** By ID, the latest record that another link's promotion has already taken into account. */
    private final Map<String, Logged> settled = new HashMap<>();

    Settlement(Broker broker, Link link, Shard shard, Cuts terms, Function<Link, ShadowedIds> shadows) {
        this.broker = broker;
        this.link = link;
        this.shard = shard;
        this.terms = terms;
        this.shadows = shadows;
        coverage = broker.service(Coverage.class);
        kept = KeptTransactions.of(broker, link);
        partition = new PartitionId(Shadow.TRANSACTIONS.pointId(), shard.index);
        first = link.phase() == Phase.PROMOTING || Settled.isOwed(broker, link, shard.index);
    }

    /** Returns the producer IDs whose transactions it aborts. */
    Set<Long> run() {
        if (coverage.keepsAll(link) && StaleShadows.include(broker, link, Shadow.TRANSACTIONS, shard.index)) {
            return interruptOwn();
        }
        ShadowedIds.Contents theirs = readUpToPoint(link);
        if (first) {
            ShortShadows.check(broker, link, Shadow.TRANSACTIONS, shard.index, theirs.whole());
        }
        // Partitions refuse markers from a coordinator epoch below the last that they saw for the producer ID. A
        // failover's shadow may lack the last elections.
        int lowestEpoch = terms.lossy() || coverage.keepsAll(link)
                ? EpochBands.firstEpoch(EpochBands.bandOf(theirs.coordinatorEpoch()) + 1)
                : theirs.coordinatorEpoch();
        if (shard.epoch() < lowestEpoch) {
            throw shard.reload(lowestEpoch);
        }
        boolean exact = !terms.lossy() && theirs.whole() && shard.epoch() >= lowestEpoch;
        List<Link> others = others();
        boolean besideFailover = others.stream()
                .anyMatch(other ->
                        other.phase() == Phase.PROMOTING && judge(other).stage() == Stage.FAILED_OVER);
        List<Judge> judges = others.stream().map(this::judge).toList();
        boolean shared = broker.view().links().stream()
                .anyMatch(other -> isOther(other) && other.state().inOffice());
        Succession succession = new Succession(
                judge(link, terms),
                judges,
                exact && !besideFailover,
                shared,
                !TransactionOwners.hasAllTopics(link),
                StoredLineages.ALL);
        Map<String, Logged> latest = new HashMap<>(theirs.ids());
        others.forEach(other -> merge(other, latest));
        Set<String> names = new HashSet<>(latest.keySet());
        shard.entries().stream()
                .filter(entry ->
                        entry.isRetiredBy(link) || (terms.lossy() && entry.id().mark() != null))
                .forEach(entry -> names.add(entry.name()));
        Predicate<Entry> goesOn = kept.goingOn(terms.ending().coordinatorsAbort() ? theirs.entries() : Stream.empty());
        shard.replace(names, (name, ours) -> {
            Logged own = theirs.ids().get(name);
            Entry last = own == null || terms.ending().leadersAbort() ? null : atFinalPoint(own);
            if (last != null && last.unfinished() != null) {
                return crossed(ours, last, exact, goesOn);
            }
            Logged newest = latest.get(name);
            if (ours == null
                    || isStray(ours, newest)
                    || hasJoinedLink(ours, newest)
                    || wasRenewedSince(ours, newest)
                    || (own != null && (isOutdatedByUse(ours, own) || hasOnlyStarted(succession, ours, own)))) {
                return carried(succession, null, newest);
            }
            return mayReplace(ours) ? carried(succession, ours, newest) : null;
        });
        return theirs.entries()
                .filter(entry -> terms.ending().coordinatorsAbort() && entry.isToAbort() && !goesOn.test(entry))
                .map(entry -> entry.id().producerId())
                .collect(Collectors.toSet());
    }

    /** The other cluster's coordinator has told nobody anything since the handover, so this one's entries stand. */
    private Set<Long> interruptOwn() {
        List<Entry> own = shard.entries();
        Predicate<Entry> goesOn = kept.goingOn(own.stream());
        Predicate<Entry> ends = entry ->
                first && entry.unfinished() != null && entry.belongsTo(link, broker.view()) && !goesOn.test(entry);
        shard.replace(
                own.stream().filter(ends).map(Entry::name).toList(),
                (name, ours) -> ours != null && ends.test(ours) ? ours.interrupted() : null);
        // An earlier try may have ended some already.
        return own.stream()
                .filter(entry -> entry.id().interruption() != null
                        || (ends.test(entry) && entry.interrupted().isAborting()))
                .map(entry -> entry.id().producerId())
                .collect(Collectors.toSet());
    }

    /** The other links whose shadows copy the same log. */
    private List<Link> others() {
        LinkView view = broker.view();
        return view.links().stream()
                .filter(other -> isOther(other) && (!other.phase().writerSide() || Handover.wasPromoted(view, other)))
                .toList();
    }

    private boolean isOther(Link other) {
        return !other.spec().id().equals(link.spec().id())
                && other.spec().peerClusterId().equals(link.spec().peerClusterId());
    }

    /** Takes in what another link's shadow has later. A switchover's own is the longest, unless it is settled late. */
    private void merge(Link other, Map<String, Logged> latest) {
        boolean promoted = !other.phase().mirrors();
        boolean counted =
                judge(other).blind() || (other.phase().writerSide() && !Settled.isOwed(broker, other, shard.index));
        if (!terms.lossy() && !terms.ending().coordinatorsAbort() && !promoted && !counted) {
            return;
        }
        read(other, promoted).forEach((name, logged) -> {
            if (terms.lossy() || promoted) {
                latest.merge(name, logged, Settlement::later);
            } else if (!counted) {
                // A start that may be either link's is answered once one of them has it.
                latest.computeIfPresent(name, (same, own) -> succeeds(logged, own) ? logged : own);
            }
            if (counted) {
                settled.merge(name, logged, Settlement::later);
            }
        });
    }

    private static boolean succeeds(Logged next, Logged one) {
        return next.sighting().isAfter(one.sighting())
                && next.entry().id().isIdle()
                && next.entry().id().isAheadOf(one.entry().id());
    }

    private static Logged later(Logged one, Logged next) {
        return next.sighting().isAfter(one.sighting()) ? next : one;
    }

    /** What a promoted link has settled from must be read, or this could undo it. A standby's may be missing. */
    private Map<String, Logged> read(Link other, boolean promoted) {
        if (broker.view().image().topics().getTopic(Shadow.TRANSACTIONS.topic(other.spec())) == null) {
            return Map.of();
        }
        try {
            return (promoted ? readUpToPoint(other) : shadows.apply(other).readAll(false)).ids();
        } catch (NoAnswer e) {
            if (promoted) {
                throw e;
            }
            return Map.of();
        }
    }

    private Judge judge(Link other) {
        return judge(other, broker.view().promotion(other).orElse(null));
    }

    /** @param cut null for a standby */
    private Judge judge(Link of, @Nullable Cuts cut) {
        UUID id = of.spec().id();
        Predicate<Sighting> commitCovered =
                seen -> coverage.coversCommit(of, partition, seen.id().producerId(), seen.offset(), seen.leaderEpoch());
        if (cut == null) {
            return new Judge(id, Stage.STANDBY, !hasPoint(of), commitCovered, Set.of());
        }
        boolean blind = cut.takenBack() && !hasPoint(of);
        if (cut.lossy()) {
            return new Judge(id, Stage.FAILED_OVER, blind, commitCovered, cut.abortedProducers());
        }
        Predicate<Sighting> kept = seen ->
                !cut.ending().leadersAbort() || coverage.covers(of, partition, seen.offset(), seen.leaderEpoch());
        return new Judge(
                id,
                Stage.SWITCHED_OVER,
                blind,
                kept,
                cut.ending().coordinatorsAbort() ? Set.of() : cut.abortedProducers());
    }

    /** Whether the link's point is of the other cluster's last generation. */
    private boolean hasPoint(Link of) {
        LinkView view = broker.view();
        if (view.bases(of).isPresent() && !StaleShadows.include(broker, of, Shadow.TRANSACTIONS, shard.index)) {
            return true;
        }
        return view.attachmentNames(of.name()).stream()
                .filter(key -> key.startsWith(StoredPoint.KEY_PREFIX))
                .flatMap(key -> view.attachment(of.name(), key, StoredPoint.Piece.class).stream())
                .anyMatch(piece -> piece.generation() == of.state().localBand() - 1);
    }

    private @Nullable Entry carried(Succession succession, @Nullable Entry ours, @Nullable Logged logged) {
        if (logged != null && (ours == null || succession.prefers(logged.sighting(), wasSettled(logged), ours.id()))) {
            Entry theirs = logged.entry();
            return !terms.ending().leadersAbort() && theirs.unfinished() != null
                    ? null
                    : unexpired(theirs.with(succession.adopt(logged.sighting(), theirs.surelyHeard())));
        }
        Sighting theirs = logged == null ? null : logged.sighting();
        return ours == null ? null : unexpired(ours.with(succession.keep(ours.id(), ours.surelyHeard(), theirs)));
    }

    private boolean wasSettled(Logged logged) {
        Logged seen = settled.get(logged.entry().name());
        return seen != null && !logged.sighting().isAfter(seen.sighting());
    }

    /**
     * A switchover's shadow runs on past the final point. What completed there has its markers there too, so it is ended
     * again. A synchronous link completes nothing before its markers have crossed.
     */
    private Entry atFinalPoint(Logged logged) {
        Entry decision = logged.decision();
        Sighting seen = logged.sighting();
        return decision != null
                        && !coverage.keepsAll(link)
                        && !coverage.covers(link, partition, seen.offset(), seen.leaderEpoch())
                ? decision
                : logged.entry();
    }

    /** A transaction that goes on here. Another link's, or no link's, stays where it is. */
    private @Nullable Entry crossed(@Nullable Entry ours, Entry theirs, boolean exact, Predicate<Entry> goesOn) {
        if (!theirs.belongsTo(link, broker.view()) || (ours != null && !yields(ours, theirs))) {
            return null;
        }
        if (terms.ending().coordinatorsAbort() && !goesOn.test(theirs)) {
            return theirs.interrupted();
        }
        // A shadow that has lost records may not name all its partitions.
        return exact ? theirs : theirs.endingIn(theirs.partitions());
    }

    /** Whether an entry is older than the other cluster's unfinished transaction. */
    private boolean yields(Entry ours, Entry theirs) {
        if (isInterrupting(ours)) {
            return false;
        }
        if (isOutdated(ours, theirs)) {
            return true;
        }
        if (!first) {
            return ours.isRetiredBy(link) || (ours.id().mark() != null && theirs.beganAfter(ours));
        }
        return ours.id().mark() != null
                || (ours.id().isIdle() && ours.id().producerId() != theirs.id().producerId());
    }

    /**
     * Whether an entry only looks in use. Another link's handover has taken its producer to the other cluster, where it went
     * on with this link before that link's rejoin could mark it.
     */
    private boolean isOutdated(Entry ours, Entry theirs) {
        if (!first || ours.id().mark() != null || !theirs.id().knows(ours.id().producerId())) {
            return false;
        }
        if (ours.unfinished() == null) {
            return !ours.id().isAheadOf(theirs.id());
        }
        return (theirs.id().isAheadOf(ours.id()) || theirs.beganAfter(ours))
                && others().stream()
                        .anyMatch(other -> !other.state().inOffice() && ours.belongsTo(other, broker.view()));
    }

    /** With nothing left to end, only a later epoch is worth taking over. */
    private boolean isOutdatedByUse(Entry ours, Logged theirs) {
        return theirs.sighting().used()
                && link.spec().id().equals(theirs.sighting().link())
                && theirs.entry().id().isAheadOf(ours.id())
                && ours.unfinished() == null
                && isOutdated(ours, theirs.entry());
    }

    /** Another link's lossy failover has closed the ID in case it was used, and a switchover's whole shadow shows that it never was. */
    private boolean hasOnlyStarted(Succession succession, Entry ours, Logged theirs) {
        return first
                && !terms.ending().coordinatorsAbort()
                && !terms.takenBack()
                && succession.reopens(theirs.sighting(), ours.id());
    }

    /** A standby of some topics lets any ID start. One that did nothing more has been succeeded if the link's writer used it later. */
    private boolean isStray(Entry ours, @Nullable Logged theirs) {
        return first
                && theirs != null
                && ours.id().mark() == null
                && ours.id().state() == State.EMPTY
                && ours.renewal() == null
                && ours.id().producerId() != theirs.entry().id().producerId()
                && theirs.sighting().used()
                && link.spec().id().equals(theirs.sighting().link())
                && theirs.entry().unfinished() == null
                && theirs.entry().updatedMs() > ours.updatedMs();
    }

    /** No rejoin marks an ID that was last used outside the links. Its successor may have started on a link's writer since. */
    private boolean hasJoinedLink(Entry ours, @Nullable Logged theirs) {
        return first
                && theirs != null
                && theirs.sighting().used()
                && !theirs.outside()
                && ours.id().isIdle()
                && shard.isOutside(ours.name())
                && (theirs.entry().id().isAheadOf(ours.id())
                        || (!theirs.entry().id().knows(ours.id().producerId())
                                && StoredLineages.ALL.hasFenced(
                                        theirs.entry().id(), ours.id().producerId())));
    }

    /** A take-back has only its own old entry. Another link's shadow may show the ID at work under a later producer ID. */
    private boolean wasRenewedSince(Entry ours, @Nullable Logged theirs) {
        return first
                && terms.takenBack()
                && terms.lossy()
                && ours.isRetiredBy(link)
                && theirs != null
                && theirs.entry().id().mark() == null
                && StoredLineages.ALL.succeeds(theirs.entry().id(), ours.id());
    }

    /** An ID in use here always stays. When settling is repeated, the dormant shadow may be older than other marks too. */
    private boolean mayReplace(Entry ours) {
        return !isInterrupting(ours) && (first ? ours.id().mark() != null : ours.isRetiredBy(link));
    }

    /** Replaced, it would never send its markers, or send them twice. */
    private static boolean isInterrupting(Entry ours) {
        return ours.isAborting() && ours.id().mark() != null;
    }

    /** A failover's shadow may be old, and the ID in use until a moment ago. Expired, it would not tell a zombie. */
    private Entry unexpired(Entry entry) {
        int expirationMs =
                broker.server().config().getInt(TransactionStateManagerConfig.TRANSACTIONAL_ID_EXPIRATION_MS_CONFIG);
        long nowMs = System.currentTimeMillis();
        // A recent time stays, since the rejoin judges a doubtful commit by it.
        return terms.lossy() && nowMs - entry.updatedMs() > expirationMs / 2 ? entry.updatedSince(nowMs) : entry;
    }

    /** A shadow's new leader shows less than it has for a moment. One that stays short must not block for good. */
    private ShadowedIds.Contents readUpToPoint(Link of) {
        return OwedCommits.completed(broker, of, shard.index, readUpToMark(of));
    }

    private ShadowedIds.Contents readUpToMark(Link of) {
        ShadowedIds shadow = shadows.apply(of);
        if (coverage.keepsAll(of)) {
            // However long that takes: a decision that was not read would be aborted.
            return shadow.readUpTo(ShadowEnds.find(broker, of, Shadow.TRANSACTIONS, shard.index));
        }
        boolean bounded = hasPoint(of) && !coverage.covers(of, partition, Long.MAX_VALUE - 1, -1);
        long deadline = System.nanoTime() + SHORT_SHADOW_NANOS;
        while (bounded && coverage.covers(of, partition, shadow.catchUp(), -1)) {
            if (System.nanoTime() - deadline > 0) {
                LOG.warn("Transactions shadow {} of link {} ends before the recovery point", shard.index, of.name());
                return shadow.readAll(false);
            }
            LockSupport.parkNanos(RETRY_NANOS);
        }
        return shadow.readAll(true);
    }
}
