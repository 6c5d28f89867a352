package io.twinlog.core.point;

import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Leaders as some node knew them at some time. */
record SimLayout(List<SimLog> partitions, Map<PartitionId, Leader> leaders) implements Layout {
    static SimLayout of(List<SimLog> partitions, Function<SimLog, Leader> leader) {
        return new SimLayout(partitions, partitions.stream().collect(Collectors.toMap(log -> log.id, leader)));
    }

    @Override
    public @Nullable Leader leader(PartitionId partition) {
        return leaders.get(partition);
    }

    @Override
    public List<PartitionId> all() {
        return partitions.stream().map(log -> log.id).toList();
    }

    @Override
    public List<PartitionId> logs(Shadow shadow) {
        return all().stream()
                .filter(partition -> Layout.isLog(partition, shadow))
                .toList();
    }

    @Override
    public @Nullable PartitionId find(String topic, int index) {
        return partitions.stream()
                .filter(log -> log.topic.equals(topic) && log.id.index() == index)
                .map(log -> log.id)
                .findAny()
                .orElse(null);
    }

    @Override
    public boolean isLinked(String topic) {
        return partitions.stream().anyMatch(log -> log.topic.equals(topic) && !Layout.isLog(log.id));
    }

    @Override
    public String describe(PartitionId partition) {
        return partition.toString();
    }
}
