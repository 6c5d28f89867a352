package io.twinlog.core.point;

import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import java.util.UUID;

/**
 * A lane is one producer's records in a coordinator's log, named like a partition. All producers share those logs, so
 * a commit that has to wait is held back in its producer's lanes while the logs themselves move on.
 */
public final class Lanes {
    private static final long FIRST_TAG = -2;

    private Lanes() {}

    public static PartitionId of(PartitionId log, long producerId) {
        Shadow shadow = Layout.isLog(log, Shadow.OFFSETS) ? Shadow.OFFSETS : Shadow.TRANSACTIONS;
        return new PartitionId(new UUID(FIRST_TAG - shadow.ordinal(), producerId), log.index());
    }

    static boolean isLane(PartitionId partition) {
        long ordinal = FIRST_TAG - partition.topic().getMostSignificantBits();
        return ordinal == Shadow.OFFSETS.ordinal() || ordinal == Shadow.TRANSACTIONS.ordinal();
    }

    static PartitionId logOf(PartitionId lane) {
        Shadow shadow = Shadow.values()[(int) (FIRST_TAG - lane.topic().getMostSignificantBits())];
        return new PartitionId(shadow.pointId(), lane.index());
    }
}
