package io.twinlog.agent.mirror;

import io.twinlog.agent.feed.Copy;
import io.twinlog.agent.log.InheritedGaps;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.UndoneCommits;
import io.twinlog.agent.replica.Refills;
import io.twinlog.agent.source.SourceLogs;
import io.twinlog.agent.source.Sources;
import io.twinlog.core.link.Link;
import io.twinlog.core.mirror.Alignment;
import io.twinlog.core.mirror.Alignment.Restart;
import io.twinlog.core.mirror.Lineage;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Decides what a copy must do to become a prefix of its source. It changes nothing. */
final class Planner {
    private final Refills refills;
    private final InheritedGaps gaps;

    Planner(Refills refills, InheritedGaps gaps) {
        this.refills = refills;
        this.gaps = gaps;
    }

    Plan plan(Link link, Copy copy, Sources.Route route, SourceLogs.SourceLog source, Alignment.Log own) {
        Alignment.Log theirs = new Alignment.Log(
                source.log().lineage(),
                copy.compaction.cleanedBelow(route.leader(), source.log()),
                source.log().conflict());
        Alignment alignment = Alignment.of(own, theirs, link.generation(), source.cut());
        if (alignment.restart() == Restart.NONE
                && alignment.keepBelow() > own.lineage().start()
                && isSpoilt(link, copy.leader, own, source, alignment.keepBelow())) {
            alignment = new Alignment(alignment.keepBelow(), Restart.COPY_CLEANED);
        }
        if (alignment.restart() == Restart.NONE
                && endsUnvouched(own.lineage(), source.log().lineage(), route.sourceEpoch())) {
            alignment = new Alignment(alignment.keepBelow(), Restart.EMPTY);
        }
        if (alignment.restart() == Restart.NONE
                && hidesOtherRecords(
                        copy.leader.log(), own.lineage(), source.log().lineage())) {
            alignment = new Alignment(source.log().lineage().start(), Restart.EMPTY);
        }
        return new Plan(copy, route, source, own.lineage(), alignment);
    }

    /**
     * Whether a copy has deleted all of its records, and their files end in another epoch than the source has there. It has
     * no epoch left to show that, and a crash can take its start back.
     */
    private static boolean hidesOtherRecords(UnifiedLog log, Lineage own, Lineage source) {
        if (!own.isEmpty() || own.end() <= source.start()) {
            return false;
        }
        int hidden = Logs.lastStoredEpoch(log);
        return hidden >= 0 && hidden != source.position(own.end()).leaderEpoch();
    }

    /**
     * Whether a copy ends just where its source starts, and the source goes on in another epoch. It may then hold records
     * that an election discarded, and a log start alone would hide those only until a crash.
     */
    private static boolean endsUnvouched(Lineage own, Lineage source, int sourceEpoch) {
        int next = source.isEmpty()
                ? sourceEpoch
                : source.position(source.start() + 1).leaderEpoch();
        return !own.isEmpty()
                && own.end() == source.start()
                && own.position(own.end()).leaderEpoch() != next;
    }

    /** Whether the copy's gaps may rely on what the source has lost, be it in the copy or still to come. */
    private boolean isSpoilt(Link link, Leader leader, Alignment.Log own, SourceLogs.SourceLog source, long keepBelow) {
        return refills.stored(link, leader)
                        .filter(refill -> keepBelow < refill.wholeAt()
                                && !refill.isReachableIn(source.log().lineage()))
                        .isPresent()
                || (keepBelow < own.lineage().end()
                        && (gaps.below(leader.log()) > keepBelow
                                || UndoneCommits.spoil(leader.log(), own.cleanedBelow(), keepBelow)));
    }

    boolean replacesWholeCopy(Link link, Plan plan) {
        return plan.alignment().restart() == Restart.SOURCE_CLEANED
                && !plan.hasSuffix()
                && plan.copy().shadow == null
                && !refills.isUnderWay(link, plan.copy().leader)
                && !gaps.isHalfCopied(plan.copy().leader.log());
    }

    /** Whether the copy, once aligned, holds nothing of a source that has been compacted. */
    boolean isRefill(Link link, Plan plan) {
        boolean empty = plan.alignment().restart() != Restart.NONE
                || plan.alignment().keepBelow() <= Math.max(plan.own().start(), plan.sourceStart());
        long cleanedBelow = Math.max(
                plan.source().log().cleanedBelow(), plan.copy().compaction.overtakenAt());
        return empty && (cleanedBelow > plan.sourceStart() || refills.isUnderWay(link, plan.copy().leader));
    }
}
