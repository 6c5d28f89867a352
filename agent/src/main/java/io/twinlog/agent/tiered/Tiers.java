package io.twinlog.agent.tiered;

import io.twinlog.agent.Agent;
import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Internals;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.mirror.RemoteCover;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Lets a linked topic be tiered, with each cluster in its own store. A cluster uploads only what no flip can truncate
 * ({@link Uploads}). A copy that must drop uploaded records all the same is made again from nothing ({@link Resets}).
 */
public final class Tiers {
    public final Uploads uploads;
    public final Resets resets;

    final Broker broker;
    final Expiry expiry;
    final StoreWatch store = new StoreWatch();

    private final Allowances allowances;
    private final Holes holes;
    private final TierHealth health;

    /** Finds the copy that this broker leads. */
    public interface Copies extends BiFunction<Link, PartitionId, Optional<Copy>> {}

    /**
     * @param writes whether a leader holds its lease, and is cut and in no doubt
     * @param mayExpire whether a log follows its own retention now
     * @param isRefilled whether a log is being copied again
     */
    public Tiers(
            Broker broker,
            Copies copies,
            BiPredicate<Link, Leader> writes,
            Predicate<UnifiedLog> mayExpire,
            BiPredicate<Link, Leader> isRefilled) {
        this.broker = broker;
        allowances = new Allowances(broker, copies, isRefilled);
        uploads = new Uploads(broker, copies, writes, allowances);
        holes = new Holes(broker, copies, allowances);
        resets = new Resets(broker, uploads, holes, store);
        expiry = new Expiry(uploads, allowances, resets, holes, store, mayExpire);
        health = new TierHealth(this, allowances, copies, holes, isRefilled);
        broker.provide(Tiers.class, this);
    }

    /** Before the start. The recovery point is made after mirroring. */
    public void follow(Coverage coverage) {
        allowances.follow(coverage);
    }

    public void start() {
        if (Agent.linksTieredTopics()) {
            TierHooks.tiers = this;
            allowances.serve();
            holes.serve();
            broker.health().register(health::report);
            broker.threads().repeat("tiers", Allowances.EVERY, this::tend);
        } else if (broker.server().replicaManager().remoteLogManager().isDefined()) {
            broker.health().register(health::reportSettingOff);
        }
    }

    private void tend() {
        for (Link link : broker.links()) {
            allowances.announce(link, led(link));
        }
        uploads.readSettings();
        store.forgetOld();
        for (Link link : broker.links()) {
            resets.tidy(link);
        }
    }

    /** The link's tiered partitions that this broker leads. */
    List<Leader> led(Link link) {
        return Leader.of(broker, link).stream()
                .filter(leader -> RemoteTier.isTiered(leader.log()))
                .toList();
    }

    Optional<Leader> leaderOf(UnifiedLog log) {
        return Logs.partition(broker, log.topicPartition())
                .map(partition -> new Leader(broker, partition, LinkView.id(log), partition.getLeaderEpoch()))
                .filter(Leader::leads);
    }

    Optional<Link> linkOf(UnifiedLog log) {
        return Optional.ofNullable(
                broker.view().linkOfTopic(log.topicPartition().topic()));
    }

    /** Whether a tiered log is linked or once was, as its epoch shows. Kafka's count of its uploads may be too high for good. */
    public boolean tends(UnifiedLog log) {
        if (!RemoteTier.isTiered(log) || log.config().remoteLogCopyDisable()) {
            return false;
        }
        PartitionRegistration state = Logs.registration(broker, log.topicPartition());
        return linkOf(log).isPresent() || (state != null && state.leaderEpoch >= EpochBands.WIDTH);
    }

    /** Below it a replica may free its segments. The epochs of one that is not synced may be missing from their file. */
    public static long freeBelow(UnifiedLog log) {
        long local = RemoteTier.localStart(log);
        if (log.logSegments().get(0).baseOffset() < log.logStartOffset()) {
            keepStart(log);
        }
        try {
            RemoteCover<?> cover = RemoteTier.of(log).cover();
            long readable = cover.misleading().stream()
                    .filter(part -> part.sharedEnd() >= local)
                    .mapToLong(RemoteCover.Part::start)
                    .reduce(cover.reachFrom(local), Math::min);
            return Math.max(local, Math.min(log.recoveryPoint(), readable));
        } catch (NoAnswer unknown) {
            return local;
        }
    }

    /** Deleted records may never have been uploaded. After a crash only the epochs tell them from a hole, and Kafka writes those late. */
    private static void keepStart(UnifiedLog log) {
        Internals.writeEpochs(log);
    }
}
