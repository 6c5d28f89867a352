package io.twinlog.core.point;

import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.point.PointCalls.Commit;
import io.twinlog.core.point.PointCalls.Input;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the standby has replicated of one partition beyond its mark.
 *
 * @param end where the reading stopped; its stable offset leaves out the transactions of the entries
 * @param clearedEpoch the last of the writer's epochs that could be read, for a driver of release 0.3.0
 * @param barred whether it stopped at something that only a round can get past
 */
public record Stretch(PartitionId partition, List<Entry> entries, Mark end, int clearedEpoch, boolean barred) {
    /**
     * A commit marker; or a commit's completion, in a transaction log; or an offset in a transaction, in an offsets log.
     *
     * @param before the mark that stops just short of it; of a marker, the stable offset is where its data begins
     */
    public record Entry(
            Mark before,
            long producerId,
            int producerEpoch,
            @Nullable Commit commit,
            @Nullable Input input) {}
}
