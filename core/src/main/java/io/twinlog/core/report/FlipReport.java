package io.twinlog.core.report;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a flip.
 *
 * @param partitions the cut of each partition, after a switchover or a failover
 * @param suffixes what was dropped and quarantined
 * @param abortedTransactions what was open at the cut; in a rejoin, those of them that had committed here
 * @param keptTransactions what was open at the cut of a lossless failover, and goes on; absent before 0.6.0
 * @param pending the partitions that stay closed, as topic-index
 * @param rewoundGroups the groups that had read records beyond the cut
 * @param phaseMs how long each phase took, in order
 * @param gaps in a failover, what the old writer had deleted before it was copied; null if that is not known
 * @param lostCommits in a rejoin, the transactional IDs that the new writer told that a lost transaction had committed
 * @param lossWindow of a failover; null in other reports, and in those of release 0.2
 * @param lossless whether a flip took back nothing that the old writer had acknowledged; in a rejoin, whether the one before it did
 * @param doubt why a switchover, or a failover of a synchronous link, was not lossless
 * @param needsAttention of a failover; its dry run has none
 */
public record FlipReport(
        String link,
        Kind kind,
        int generation,
        boolean dryRun,
        String orderedBy,
        boolean vouched,
        List<PartitionCut> partitions,
        List<Suffix> suffixes,
        List<AbortedTransaction> abortedTransactions,
        List<AbortedTransaction> keptTransactions,
        List<String> pending,
        List<String> rewoundGroups,
        Map<String, Long> phaseMs,
        @Nullable List<Suffix> gaps,
        List<String> lostCommits,
        @Nullable LossWindow lossWindow,
        boolean lossless,
        @Nullable String doubt,
        List<Attention> needsAttention) {

    /** The name of the attachment that has a link's last report. */
    public static final String KEY = "report";

    public FlipReport {
        keptTransactions = Objects.requireNonNullElse(keptTransactions, List.of());
        // Release 0.5.1 stored a switchover's as false.
        lossless |= kind == Kind.SWITCHOVER && doubt == null;
        needsAttention = Objects.requireNonNullElse(needsAttention, List.of());
        lostCommits = Objects.requireNonNullElse(lostCommits, List.of());
    }

    public FlipReport withTimes(Map<String, Long> timed, @Nullable LossWindow window) {
        return with(timed, window, lossless, doubt);
    }

    /** For a verdict that has turned out to be unfounded. */
    public FlipReport doubted(String why) {
        return with(phaseMs, lossWindow, false, why);
    }

    private FlipReport with(
            Map<String, Long> timed, @Nullable LossWindow window, boolean keptAll, @Nullable String why) {
        return new FlipReport(
                link,
                kind,
                generation,
                dryRun,
                orderedBy,
                vouched,
                partitions,
                suffixes,
                abortedTransactions,
                keptTransactions,
                pending,
                rewoundGroups,
                timed,
                gaps,
                lostCommits,
                window,
                keptAll,
                why,
                needsAttention);
    }

    /**
     * Every acknowledged write that a failover lost was acknowledged in this span of the standby's wall clock.
     *
     * @param fromMs null if that is not known
     * @param untilMs when the old writer's last lease ended
     */
    public record LossWindow(@Nullable Long fromMs, long untilMs) {}

    public enum Kind {
        SWITCHOVER,
        FAILOVER,
        REJOIN
    }

    /** @param cutOffset the first offset not kept */
    public record PartitionCut(String topic, int partition, long cutOffset) {}
}
