package io.twinlog.core.flip;

import io.twinlog.core.beat.KeptUntil;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.producers.Outcomes;
import io.twinlog.core.report.AbortedTransaction;
import io.twinlog.core.report.Attention;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.report.Suffix;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the brokers reported during a flip. Steps are repeated, so the same finding may come twice. */
final class Findings {
    final Map<PartitionId, Position> cuts = new HashMap<>();
    final Set<Suffix> suffixes = new LinkedHashSet<>();
    final Set<AbortedTransaction> aborted = new LinkedHashSet<>();
    /** In a lossless failover, the open transactions that no coordinator has said it aborts. */
    final Set<AbortedTransaction> unjudged = new LinkedHashSet<>();

    /** Those of them that go on. */
    final Set<AbortedTransaction> kept = new LinkedHashSet<>();

    Outcomes outcomes = Outcomes.NONE;
    boolean hasOutcomes = true;

    final Set<String> rewoundGroups = new TreeSet<>();
    final Set<Attention> attention = new TreeSet<>();
    final Set<String> lostCommits = new TreeSet<>();

    /** Null until the history has been read. */
    @Nullable
    List<Suffix> gaps;

    /** Of the logs that do not start at 0. */
    final Map<PartitionId, Position> starts = new HashMap<>();

    private boolean deletedEarly;
    private @Nullable Long keptUntilMs;
    private @Nullable Long leaseEndedMs;

    /** Never fails: a failover waits only briefly for the history. */
    CompletableFuture<Done> readGaps(Site site, Link link) {
        return site.call(Address.DRIVER, new Steps.ListGaps(link.at()), Site.QUICK)
                .handle((read, failure) -> {
                    if (failure == null) {
                        add(read);
                    }
                    return Done.DONE;
                });
    }

    void add(Steps.Gaps read) {
        gaps = read.ranges();
        deletedEarly = read.deletedEarly();
    }

    /** Never fails, as with the gaps. */
    CompletableFuture<Done> readKeptUntil(Site site, Link link) {
        return site.call(Address.DRIVER, new KeptUntil.AskKeptUntil(link.name()), Site.QUICK)
                .handle((kept, failure) -> {
                    keptUntilMs = failure == null ? kept.wallMs() : null;
                    return Done.DONE;
                });
    }

    /** The old writer may have acknowledged writes until this wall-clock time. */
    void leaseEnds(long wallMs) {
        leaseEndedMs = Math.max(wallMs, Objects.requireNonNullElse(leaseEndedMs, wallMs));
    }

    FlipReport.@Nullable LossWindow lossWindow() {
        return leaseEndedMs == null
                ? null
                : new FlipReport.LossWindow(
                        keptUntilMs == null ? null : (Long) Math.min(keptUntilMs, leaseEndedMs), leaseEndedMs);
    }

    void add(Steps.Cut cut) {
        cuts.putAll(cut.positions().byPartition());
        starts.putAll(cut.starts().byPartition());
        suffixes.addAll(cut.suffixes());
        aborted.addAll(cut.aborted());
    }

    void add(FlipReport earlier) {
        suffixes.addAll(earlier.suffixes());
        aborted.addAll(earlier.abortedTransactions());
        kept.addAll(earlier.keptTransactions());
        rewoundGroups.addAll(earlier.rewoundGroups());
        attention.addAll(earlier.needsAttention());
        gaps = earlier.gaps();
        FlipReport.LossWindow window = earlier.lossWindow();
        if (window != null) {
            keptUntilMs = window.fromMs();
            leaseEndedMs = window.untilMs();
        }
    }

    /** Below any other start, a group was out of range on the writer too, and must find that out here. */
    void keepStartsThatRanAhead(List<LocalCluster.Topic> topics, Set<PartitionId> settled) {
        List<Suffix> known = gaps;
        if (known == null || deletedEarly) {
            return;
        }
        Map<String, UUID> ids =
                topics.stream().collect(Collectors.toMap(LocalCluster.Topic::name, LocalCluster.Topic::id));
        Set<PartitionId> kept = new HashSet<>(settled);
        known.stream()
                .filter(gap -> ids.containsKey(gap.topic()))
                .forEach(gap ->
                        kept.add(new PartitionId(Objects.requireNonNull(ids.get(gap.topic())), gap.partition())));
        starts.keySet().retainAll(kept);
    }

    Set<PartitionId> uncut(Set<PartitionId> partitions) {
        Set<PartitionId> uncut = new HashSet<>(partitions);
        uncut.removeAll(cuts.keySet());
        return uncut;
    }

    /** The cuts so far. The rest of the partitions are pending. */
    Cuts toCuts(Cuts begun, Set<PartitionId> partitions) {
        if (deletedEarly) {
            // A late cut replaces this, and so knows that its start counts.
            uncut(partitions).forEach(pending -> starts.putIfAbsent(pending, new Position(0, -1)));
        }
        return begun.at(
                new Positions(new HashMap<>(cuts)),
                uncut(partitions),
                aborted.stream().map(AbortedTransaction::producerId).collect(Collectors.toSet()),
                begun.lossy() ? new Positions(new HashMap<>(starts)) : Positions.NONE);
    }

    /** What must be looked at again after the opening. */
    Set<AbortedTransaction> leftToJudge() {
        Set<AbortedTransaction> open = new LinkedHashSet<>(unjudged);
        open.addAll(aborted);
        return hasOutcomes ? Set.of() : open;
    }

    /** The leaders name each open transaction, but some of those were decided, or go on. */
    void sortOpen(Set<Long> aborting) {
        aborted.addAll(unjudged);
        unjudged.clear();
        aborted.stream().filter(open -> !outcomes.aborts(open, aborting)).forEach(unjudged::add);
        aborted.removeAll(unjudged);
        unjudged.stream().filter(outcomes::keeps).forEach(kept::add);
    }

    /** As {@link #toCuts}, where coordinators abort. */
    Cuts toEnds(Cuts begun, Set<Long> aborting, Set<PartitionId> partitions) {
        sortOpen(aborting);
        return begun.at(new Positions(new HashMap<>(cuts)), uncut(partitions), Set.copyOf(aborting), Positions.NONE);
    }
}
