package io.twinlog.core.receipts;

import io.twinlog.core.call.Call;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Rows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** From a broker of the standby to the one that leads these partitions on the writer. Nothing waits for its answer. */
public record SendReceipts(UUID linkId, int generation, List<Rows> rows, List<Lane> lanes) implements Call<Done> {
    private static final int WIDTH = 4;

    /** @param sourceEpoch of the writer's leader whose log the copy is known to be a prefix of */
    public record Addressed(int sourceEpoch, Receipt receipt) {}

    /** An entry of {@link Receipt#behind}. */
    public record Lane(PartitionId log, long producerId, long kept) {}

    public static SendReceipts of(UUID linkId, int generation, Map<PartitionId, Addressed> receipts) {
        List<Lane> lanes = new ArrayList<>();
        receipts.forEach((log, each) ->
                each.receipt().behind().forEach((producer, kept) -> lanes.add(new Lane(log, producer, kept))));
        List<Rows> rows = Rows.pack(
                receipts,
                each -> List.of(
                        (long) each.sourceEpoch(),
                        each.receipt().replicated(),
                        each.receipt().kept(),
                        each.receipt().stable()));
        return new SendReceipts(linkId, generation, rows, lanes);
    }

    public Map<PartitionId, Addressed> unpack() {
        Map<PartitionId, Map<Long, Long>> behind = new HashMap<>();
        lanes.forEach(lane ->
                behind.computeIfAbsent(lane.log(), log -> new HashMap<>()).put(lane.producerId(), lane.kept()));
        Map<PartitionId, Addressed> receipts = new HashMap<>();
        Rows.unpack(rows, WIDTH, row -> row)
                .forEach((id, row) -> receipts.put(
                        id,
                        new Addressed(
                                Math.toIntExact(row.get(0)),
                                new Receipt(row.get(1), row.get(2), row.get(3), behind.getOrDefault(id, Map.of())))));
        return receipts;
    }
}
