package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.producers.TransactionalId;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.coordinator.transaction.TransactionStateManagerConfig;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the old writer's transactional IDs into one coordinator of the promoted cluster. It may be repeated. */
final class Settlement {
    private static final Logger LOG = LoggerFactory.getLogger(Settlement.class);
    private static final long SHORT_SHADOW_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** What the cuts did to transactions. */
    record Terms(boolean lossy, Set<Long> abortedProducers, boolean keepsTransactions) {}

    private final Broker broker;
    private final Link link;
    private final Shard shard;
    private final Terms terms;
    private final Coverage coverage;
    private final PartitionId partition;

    Settlement(Broker broker, Link link, Shard shard, Terms terms) {
        this.broker = broker;
        this.link = link;
        this.shard = shard;
        this.terms = terms;
        coverage = broker.service(Coverage.class);
        partition = new PartitionId(Shadow.TRANSACTIONS.pointId(), shard.index);
    }

    void run(ShadowedIds shadow) {
        ShadowedIds.Contents theirs = readUpToPoint(shadow);
        // Partitions refuse markers from a coordinator epoch below the last that they saw for the producer ID. A
        // failover's shadow may lack the last elections.
        int lowestEpoch = terms.lossy()
                ? EpochBands.firstEpoch(EpochBands.bandOf(theirs.coordinatorEpoch()) + 1)
                : theirs.coordinatorEpoch();
        if (shard.epoch() < lowestEpoch && broker.view().protocol() >= ProtocolVersion.THIRD) {
            throw shard.reload(lowestEpoch);
        }
        boolean exact = !terms.lossy() && theirs.whole() && shard.epoch() >= lowestEpoch;
        Set<String> names = new HashSet<>(theirs.ids().keySet());
        shard.entries().stream().filter(entry -> entry.isRetiredBy(link)).forEach(entry -> names.add(entry.name()));
        shard.replace(names, (name, ours) -> carried(ours, theirs.ids().get(name), exact));
    }

    private @Nullable Entry carried(@Nullable Entry ours, ShadowedIds.@Nullable Logged logged, boolean exact) {
        if (logged != null && terms.keepsTransactions()) {
            Entry last = atFinalPoint(logged);
            if (last.unfinished() != null) {
                return crossed(ours, last, exact);
            }
        }
        if (ours != null && !mayReplace(ours)) {
            return null;
        }
        if (logged == null) {
            // The other cluster never heard of it, so it may have been born in records that a failover lost.
            return ours == null ? null : kept(ours.with(ours.id().unconfirmed()));
        }
        Entry last = ours == null || logged.entry().id().supersedes(ours.id(), ours.isRetiredBy(link))
                ? logged.entry()
                : ours;
        boolean survived = terms.keepsTransactions() || survived(logged);
        TransactionalId id = exact && survived ? last.id() : last.surelyHeard();
        return kept(last.with(
                terms.abortedProducers().contains(id.producerId())
                        ? id.abortedByCut(exact, survived)
                        : id.carried(exact, survived)));
    }

    /** The shadow runs on past the final point. What completed there has its markers there too, so it is ended again. */
    private Entry atFinalPoint(ShadowedIds.Logged logged) {
        Entry decision = logged.decision();
        return decision != null && !survived(logged) ? decision : logged.entry();
    }

    private boolean survived(ShadowedIds.Logged logged) {
        return terms.lossy()
                ? coverage.coversCommit(
                        link, partition, logged.entry().id().producerId(), logged.offset(), logged.leaderEpoch())
                : coverage.covers(link, partition, logged.offset(), logged.leaderEpoch());
    }

    /** A transaction that goes on here. Another link's, or no link's, stays where it is. */
    private @Nullable Entry crossed(@Nullable Entry ours, Entry theirs, boolean exact) {
        if (!theirs.belongsTo(link, broker.view()) || (ours != null && !yields(ours, theirs))) {
            return null;
        }
        // A shadow that has lost records may not name all its partitions.
        return exact ? theirs : theirs.endingIn(theirs.partitions());
    }

    /** Whether an entry is older than the other cluster's unfinished transaction. */
    private boolean yields(Entry ours, Entry theirs) {
        if (link.phase() != Phase.PROMOTING) {
            return ours.isRetiredBy(link) || (ours.id().mark() != null && theirs.beganAfter(ours));
        }
        return ours.id().mark() != null
                || (ours.id().isIdle() && ours.id().producerId() != theirs.id().producerId());
    }

    /** An ID in use here always stays. Once the link is open, the dormant shadow may be older than other marks too. */
    private boolean mayReplace(Entry ours) {
        return link.phase() == Phase.PROMOTING ? ours.id().mark() != null : ours.isRetiredBy(link);
    }

    /** A failover's shadow may be old, and the ID in use until a moment ago. Expired, it would not tell a zombie. */
    private Entry kept(Entry entry) {
        int expirationMs =
                broker.server().config().getInt(TransactionStateManagerConfig.TRANSACTIONAL_ID_EXPIRATION_MS_CONFIG);
        long nowMs = System.currentTimeMillis();
        // A recent time stays, since the rejoin judges a doubtful commit by it.
        return terms.lossy() && nowMs - entry.updatedMs() > expirationMs / 2 ? entry.updatedSince(nowMs) : entry;
    }

    /** A shadow's new leader shows less than it has for a moment. One that stays short must not block for good. */
    private ShadowedIds.Contents readUpToPoint(ShadowedIds shadow) {
        boolean bounded = !coverage.covers(link, partition, Long.MAX_VALUE - 1, -1);
        long deadline = System.nanoTime() + SHORT_SHADOW_NANOS;
        while (bounded && coverage.covers(link, partition, shadow.catchUp(), -1)) {
            if (System.nanoTime() - deadline > 0) {
                LOG.warn("Transactions shadow {} of link {} ends before the recovery point", shard.index, link.name());
                return shadow.readAll(false);
            }
            LockSupport.parkNanos(RETRY_NANOS);
        }
        return shadow.readAll(true);
    }
}
