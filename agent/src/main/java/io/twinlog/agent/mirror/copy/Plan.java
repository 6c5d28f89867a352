package io.twinlog.agent.mirror.copy;

import io.twinlog.agent.mirror.writer.SourceLogs;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.mirror.Alignment;
import io.twinlog.core.mirror.Alignment.Restart;
import io.twinlog.core.mirror.Lineage;

/**
 * What {@code Planner} has found that one copy must do, with the two logs as they were then.
 *
 * @param highestStart among the copy's in-sync replicas
 */
public record Plan(
        Copy.Attempt attempt,
        Sources.Route route,
        SourceLogs.SourceLog source,
        Lineage own,
        long highestStart,
        Alignment alignment) {

    public Copy copy() {
        return attempt.copy();
    }

    public Plan with(Restart restart) {
        return new Plan(attempt, route, source, own, highestStart, new Alignment(alignment.keepBelow(), restart));
    }

    public long sourceStart() {
        return source.log().lineage().start();
    }

    public boolean hasSuffix() {
        return !own.isEmpty() && alignment.keepBelow() < own.end();
    }

    /** Whether it drops records that the writer's cut kept, and its log has lost since. */
    public boolean dropsLostCut() {
        return source.lacksItsCut() && alignment.keepBelow() < source.cutIn(own);
    }

    /** Whether it goes back for records that the source has too. */
    public boolean copiesAgain() {
        return isCompactedAway() || lowersStart() || alignment.restart() == Restart.UPLOADED;
    }

    /** Whether it starts from nothing, below where a replica began. Kafka lowers no follower's start by itself. */
    public boolean lowersStart() {
        boolean empties = alignment.restart() != Restart.NONE || alignment.keepBelow() <= own.start();
        return changesLog() && empties && !dropsSuffixOnly() && sourceStart() < highestStart;
    }

    /** Whether it had deleted all of its records, which a follower may still hold although the source has lost them. */
    public boolean goesBackEmpty() {
        return own.isEmpty() && lowersStart();
    }

    public boolean isCompactedAway() {
        return alignment.restart() == Restart.SOURCE_CLEANED || alignment.restart() == Restart.COPY_CLEANED;
    }

    /**
     * Followers truncate only to where their leader now begins, and would keep the suffix below that, behind a log
     * start that a crash can lose. So the log first starts again where the suffix did, and passes the gap later.
     */
    public boolean dropsSuffixOnly() {
        return alignment.restart() == Restart.GAP && hasSuffix();
    }

    /** Whether the source has, or may yet write, other records in the epochs of the suffix, as after a restore. */
    public boolean dropsReusedEpochs() {
        return hasSuffix()
                && (lastEpoch() >= route.sourceEpoch() || source.log().conflict() <= alignment.keepBelow());
    }

    /** A rejoin's own notes go by epochs, and only by those of earlier generations. */
    public boolean isNotedByRejoin(Link link) {
        return link.state().hasRejoinOrder()
                && !dropsReusedEpochs()
                && EpochBands.bandOf(lastEpoch()) < link.generation();
    }

    public int lastEpoch() {
        return own.position(own.end()).leaderEpoch();
    }

    /** What a follower that misses this truncation may keep. */
    public Past sourcesPast() {
        if (dropsReusedEpochs()) {
            Lineage kept = new Lineage(own.start(), alignment.keepBelow(), own.eras());
            return new Past(copy().leader.id(), kept, lastEpoch() + 1);
        }
        return new Past(copy().leader.id(), source.log().lineage(), route.sourceEpoch());
    }

    public boolean passesGap() {
        return alignment.restart() == Restart.GAP && !hasSuffix();
    }

    public boolean changesLog() {
        return alignment.keepBelow() < own.end() || alignment.restart() != Restart.NONE;
    }

    /** @param belowEpoch the lineage also describes all that the epochs below this one wrote */
    public record Past(PartitionId partition, Lineage lineage, int belowEpoch) {
        public Past(PartitionId partition, Lineage lineage) {
            this(partition, lineage, 0);
        }
    }
}
