package io.twinlog.agent.mirror;

import io.twinlog.core.mirror.Alignment;
import io.twinlog.core.mirror.Alignment.Restart;
import io.twinlog.core.mirror.Lineage;

/** What {@link Aligner} has found that one copy must do, with the two logs as they were then. */
record Plan(Copy copy, Sources.Route route, SourceLogs.SourceLog source, Lineage own, Alignment alignment) {
    long sourceStart() {
        return source.log().lineage().start();
    }

    boolean hasSuffix() {
        return !own.isEmpty() && alignment.keepBelow() < own.end();
    }

    /** Whether it drops records that the source has too, because one side has compacted. */
    boolean copiesAgain() {
        return alignment.restart() == Restart.SOURCE_CLEANED || alignment.restart() == Restart.COPY_CLEANED;
    }

    /**
     * Followers truncate only to where their leader now begins, and would keep the suffix below that, behind a log
     * start that a crash can lose. So the log first starts again where the suffix did, and passes the gap later.
     */
    boolean dropsSuffixOnly() {
        return alignment.restart() == Restart.GAP && hasSuffix();
    }

    /** Whether the source has, or may yet write, other records in the epochs of the suffix, as after a restore. */
    boolean dropsReusedEpochs() {
        return hasSuffix()
                && (lastEpoch() >= route.sourceEpoch() || source.log().conflict() <= alignment.keepBelow());
    }

    private int lastEpoch() {
        return own.position(own.end()).leaderEpoch();
    }

    /** What a follower that misses this truncation may keep. */
    Absences.Past sourcesPast() {
        if (dropsReusedEpochs()) {
            Lineage kept = new Lineage(own.start(), alignment.keepBelow(), own.eras());
            return new Absences.Past(copy.leader.id(), kept, lastEpoch() + 1);
        }
        return new Absences.Past(copy.leader.id(), source.log().lineage(), route.sourceEpoch());
    }

    boolean passesGap() {
        return alignment.restart() == Restart.GAP && !hasSuffix();
    }

    boolean changesLog() {
        return alignment.keepBelow() < own.end() || alignment.restart() != Restart.NONE;
    }
}
