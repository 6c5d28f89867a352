package io.twinlog.agent.tiered;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.mirror.copy.Sources;
import io.twinlog.agent.mirror.copy.Tap;
import io.twinlog.client.Endpoint;
import io.twinlog.core.Call;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** What the standby keeps of each tiered partition whatever happens, and how the writer hears of it. */
final class Allowances {
    static final Duration EVERY = Duration.ofSeconds(2);

    private final Broker broker;
    private final Tiers.Copies copies;
    private final BiPredicate<Link, Leader> isRefilled;
    private final Map<PartitionId, Allowance> heard = new ConcurrentHashMap<>();

    private volatile @Nullable Coverage coverage;

    /** To a broker of the writer, for the partitions that it leads. */
    record AllowUploads(List<Allowance> partitions) implements Call<Done> {}

    /**
     * @param sourceEpoch of the leader that the copy follows. A later one may have another history
     * @param start that the copy has taken
     */
    record Allowance(PartitionId id, int sourceEpoch, long below, long start) {}

    Allowances(Broker broker, Tiers.Copies copies, BiPredicate<Link, Leader> isRefilled) {
        this.broker = broker;
        this.copies = copies;
        this.isRefilled = isRefilled;
    }

    void follow(Coverage point) {
        coverage = point;
    }

    Coverage coverage() {
        return Objects.requireNonNull(coverage);
    }

    void serve() {
        broker.calls().serve(AllowUploads.class, Access.NODE, (call, caller) -> {
            call.partitions().forEach(allowance -> heard.put(allowance.id(), allowance));
            return Done.DONE;
        });
    }

    /** On the writer. */
    Optional<Allowance> of(Leader leader) {
        return Optional.ofNullable(heard.get(leader.id()))
                .filter(allowance -> allowance.sourceEpoch() == leader.localEpoch());
    }

    /** On the standby. One that is lost only delays the writer's uploads until the next. */
    void announce(Link link, List<Leader> leaders) {
        Map<Endpoint, List<Allowance>> bySource = new HashMap<>();
        for (Leader leader : leaders) {
            copies.apply(link, leader.id())
                    .map(Copy::tap)
                    .filter(Tap::isLive)
                    .ifPresent(tap -> bySource.computeIfAbsent(tap.route().endpoint(), absent -> new ArrayList<>())
                            .add(new Allowance(
                                    leader.id(),
                                    tap.route().sourceEpoch(),
                                    isFirstCopy(link, tap.copy()) ? tap.copy().sourceEnd() : kept(link, leader),
                                    leader.log().logStartOffset())));
        }
        bySource.forEach((source, all) -> CompletableFuture.runAsync(
                () -> Sources.call(broker, link.spec(), source, new AllowUploads(all)),
                broker.threads().workers()));
    }

    /**
     * What no failover drops from a copy, or has to read. A cut looks for commits from the recovery point on, and for the
     * records of what is open there.
     */
    long kept(Link link, Leader leader) {
        UnifiedLog log = leader.log();
        Mark mark = coverage().mark(link, leader.id());
        long covered = Math.min(mark.offset(), Logs.lineage(log).endOf(mark.leaderEpoch()));
        return Math.min(Math.min(covered, mark.stableOffset()), log.lastStableOffset());
    }

    /** Whether a copy catches up with no point, so that no failover counts on it yet. It may be larger than the disks. */
    boolean isFirstCopy(Link link, Copy copy) {
        boolean unpointed = !link.state().mayFailOver()
                && !coverage().hasJoined(link, copy.leader.id())
                && (!link.state().hasRejoinOrder() || isRefilled.test(link, copy.leader));
        return copy.isBehind()
                && (unpointed || link.spec().isJoining(copy.leader.name().topic()));
    }
}
