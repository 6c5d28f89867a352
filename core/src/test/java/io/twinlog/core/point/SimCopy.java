package io.twinlog.core.point;

import io.twinlog.core.link.Position;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.PointCalls.Input;
import io.twinlog.core.point.SimLog.Kind;
import io.twinlog.core.point.StretchReader.Batch;
import java.util.List;
import java.util.function.Predicate;

/** The standby's copy of a partition, as the real reader sees it. No producer raises its epoch, so only the count tells markers apart. */
record SimCopy(SimLog log, Weakening weakening) implements StretchReader.Log {
    @Override
    public boolean hasReplicated(Position position) {
        return log.copyHas(position);
    }

    @Override
    public long highWatermark() {
        return log.copy.size();
    }

    @Override
    public long openFrom() {
        return SimLog.openFrom(log.copy);
    }

    @Override
    public int epochAt(long offset) {
        return log.copy.get((int) offset).epoch;
    }

    @Override
    public CommitTrail trail() {
        if (weakening != Weakening.REPEATED_MARKER_COUNTED) {
            return log.trail;
        }
        CommitTrail all = new CommitTrail();
        all.startAt(0);
        for (int offset = 0; offset < log.copy.size(); offset++) {
            if (log.copy.get(offset).kind == Kind.COMMIT) {
                all.committed(log.trail.firstOffsets(offset).getOrDefault((long) offset, (long) offset), offset);
            }
        }
        return all;
    }

    @Override
    public void read(long from, long to, Predicate<Batch> visitor) {
        int offset = (int) from;
        while (offset < to && visitor.test(batch(offset))) {
            offset++;
        }
    }

    @Override
    public CompletedCommits.Log commits() {
        return SimCoordinator.records(log, log.copy);
    }

    private Batch batch(int offset) {
        SimLog.Entry entry = log.copy.get(offset);
        List<Input> inputs = entry.kind == Kind.DATA
                        && Layout.isLog(log.id, Shadow.OFFSETS)
                        && weakening != Weakening.FINDER_IGNORES_INPUTS
                ? entry.transaction.committedOffsets()
                : List.of();
        return new Batch(
                offset, offset + 1, entry.epoch, entry.transaction.producer, 0, entry.kind == Kind.COMMIT, inputs);
    }
}
