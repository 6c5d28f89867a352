package io.twinlog.agent.migration;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Rows;
import io.twinlog.core.migration.Migration;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * How far some copies are.
 *
 * @param spoilt the local IDs of the topics that must be copied again
 */
record CopyReport(List<Rows> rows, Set<UUID> spoilt, List<String> troubles) {
    /** To each broker. */
    record DescribeInflows(UUID migration) implements Call<CopyReport> {}

    static CopyReport of(Map<PartitionId, Inflow.Extent> extents, Set<UUID> spoilt, List<String> troubles) {
        return new CopyReport(
                Rows.pack(
                        extents, it -> List.of(it.start(), it.held(), it.stable(), it.end(), (long) it.sourceEpoch())),
                spoilt,
                troubles);
    }

    /** Blocks. The copies of a broker that does not answer are missing, and so count as behind. */
    static CopyReport gather(Broker broker, Migration migration) {
        List<CopyReport> all = Futures.await(Futures.all(broker.liveBrokers().stream()
                .map(id -> broker.network()
                        .call(
                                new Address.Broker(id),
                                new DescribeInflows(migration.spec().id()),
                                Duration.ofSeconds(5))
                        .exceptionally(failure -> new CopyReport(
                                List.of(), Set.of(), List.of("broker " + id + ": " + Futures.message(failure)))))
                .toList()));
        return new CopyReport(
                all.stream().flatMap(report -> report.rows.stream()).toList(),
                all.stream().flatMap(report -> report.spoilt.stream()).collect(Collectors.toSet()),
                all.stream().flatMap(report -> report.troubles.stream()).toList());
    }

    Map<PartitionId, Inflow.Extent> extents() {
        return Rows.unpack(
                rows,
                5,
                row -> new Inflow.Extent(row.get(0), row.get(1), row.get(2), row.get(3), Math.toIntExact(row.get(4))));
    }
}
