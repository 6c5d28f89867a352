package io.twinlog.agent.mirror.lossy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Quarantine;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.Losses;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.report.AbortedTransaction;
import io.twinlog.core.report.Suffix;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** On an old writer: quarantines and truncates the suffixes of topics that the new one has deleted, so cannot align with. */
public final class DeletedSuffixes {
    private static final long WAIT_MS = 3_000;

    private final Broker broker;
    private final Executor saves;
    private final Map<Leader, CompletableFuture<?>> dropping = new ConcurrentHashMap<>();

    /** To each broker, for the partitions that it leads. A long save goes on between calls. */
    public record DropSuffixes(LinkVersion link, Set<PartitionId> partitions, Positions cuts, boolean dryRun)
            implements Call<Steps.Reconciled> {}

    public DeletedSuffixes(Broker broker, Executor saves) {
        this.broker = broker;
        this.saves = saves;
        broker.calls().serve(DropSuffixes.class, Access.NODE, (call, caller) -> serve(call));
    }

    private Steps.Reconciled serve(DropSuffixes call) throws InterruptedException {
        Link link = broker.awaitLink(call.link());
        dropping.values().removeIf(CompletableFuture::isDone);
        Set<PartitionId> done = new HashSet<>();
        List<Suffix> foreseen = new ArrayList<>();
        List<Leader> leaders = Leader.of(broker, link).stream()
                .filter(leader -> call.partitions().contains(leader.id()))
                .toList();
        if (!call.dryRun()) {
            Map<UnifiedLog, Long> cuts = new HashMap<>();
            for (Leader leader : leaders) {
                Position cut = call.cuts().get(leader.id());
                cuts.put(leader.log(), cut == null ? 0 : cut.offset());
            }
            OldWriters.noteExpired(broker, link, cuts);
        }
        for (Leader leader : leaders) {
            Suffix suffix = suffix(link, leader, call.cuts().get(leader.id()));
            if (suffix.suffixStart() >= suffix.suffixEnd()) {
                if (call.dryRun() || leader.followersReach(0)) {
                    done.add(leader.id());
                }
            } else if (call.dryRun()) {
                done.add(leader.id());
                foreseen.add(suffix);
            } else {
                dropping.computeIfAbsent(
                        leader, absent -> CompletableFuture.runAsync(() -> drop(link, leader, suffix), saves));
            }
        }
        Futures.await(CompletableFuture.allOf(dropping.values().toArray(CompletableFuture[]::new))
                .completeOnTimeout(null, WAIT_MS, TimeUnit.MILLISECONDS));
        return new Steps.Reconciled(done, foreseen);
    }

    /** Empty once the log has been aligned or truncated. Of a partition without a cut, the writer had nothing. */
    private static Suffix suffix(Link link, Leader leader, @Nullable Position cut) {
        int generation = link.generation() + (link.phase() == Phase.DEPOSED ? 1 : 0);
        Lineage own = Logs.lineage(leader.log()).belowBand(generation);
        long keepBelow = cut == null ? 0 : cut.offset();
        for (Lineage.Era era : own.eras()) {
            // An unclean election that the new writer never heard of.
            if (cut != null && cut.leaderEpoch() >= 0 && era.leaderEpoch() > cut.leaderEpoch()) {
                keepBelow = Math.min(keepBelow, era.start());
            }
        }
        return leader.range(Math.max(keepBelow, own.start()), own.end());
    }

    private void drop(Link link, Leader leader, Suffix suffix) {
        List<AbortedTransaction> undone = broker.service(Quarantine.class)
                .undoneCommits(link, link.generation(), leader.log(), suffix.suffixStart());
        leader.save(link, suffix.suffixStart(), suffix.suffixEnd(), undone);
        Futures.await(Losses.record(broker, link, Losses.Kind.TRUNCATION, List.of(suffix), undone));
        leader.exclusive(
                () -> leader.log().logEndOffset() == suffix.suffixEnd(), () -> leader.truncate(suffix.suffixStart()));
    }
}
