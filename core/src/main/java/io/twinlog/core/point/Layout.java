package io.twinlog.core.point;

import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Who leads the partitions of one link, at one moment. The coordinators' logs go by {@link Shadow#pointId()}. */
public interface Layout {
    /** @param broker negative if there is none */
    record Leader(int broker, int leaderEpoch) {}

    /** Null if there is no such partition. */
    @Nullable
    Leader leader(PartitionId partition);

    /** The linked partitions and both coordinators' logs. */
    List<PartitionId> all();

    List<PartitionId> logs(Shadow shadow);

    /** Null if the partition does not exist, or is none of this link's business. */
    @Nullable
    PartitionId find(String topic, int index);

    /** Whether the link covers a topic of this name, which need not exist. */
    boolean isLinked(String topic);

    /** The name that operators know. */
    String describe(PartitionId partition);

    static boolean isLog(PartitionId partition, Shadow shadow) {
        return partition.topic().equals(shadow.pointId());
    }

    static boolean isLog(PartitionId partition) {
        return isLog(partition, Shadow.OFFSETS) || isLog(partition, Shadow.TRANSACTIONS);
    }
}
