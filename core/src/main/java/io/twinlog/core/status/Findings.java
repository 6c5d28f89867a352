package io.twinlog.core.status;

import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.report.PartitionLag;
import io.twinlog.core.report.Problem;
import io.twinlog.core.report.SyncHealth;
import io.twinlog.core.report.TopicTraffic;
import io.twinlog.core.waits.BrokerWaits;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What brokers found out about a link.
 *
 * @param figures over brokers, the highest counts if the name ends in _ms, and otherwise the sum
 */
public record Findings(
        List<PartitionLag> lags,
        Map<String, Long> figures,
        List<SyncHealth> syncs,
        List<Problem> problems,
        List<TopicTraffic> traffic,
        List<BrokerWaits> waits) {
    private static final Comparator<@Nullable Long> UNKNOWN_OR_HIGHEST_FIRST =
            Comparator.nullsFirst(Comparator.<Long>reverseOrder());

    private static final Comparator<PartitionLag> WORST_FIRST = Comparator.comparing(
                    PartitionLag::lagRecords, UNKNOWN_OR_HIGHEST_FIRST)
            .thenComparing(PartitionLag::lagMs, UNKNOWN_OR_HIGHEST_FIRST)
            .thenComparing(PartitionLag::topic)
            .thenComparingInt(PartitionLag::partition);

    public Findings {
        traffic = Objects.requireNonNullElse(traffic, List.of());
        waits = Objects.requireNonNullElse(waits, List.of());
    }

    public Findings(
            List<PartitionLag> lags, Map<String, Long> figures, List<SyncHealth> syncs, List<Problem> problems) {
        this(lags, figures, syncs, problems, List.of(), List.of());
    }

    /** One entry for each partition and each kind of sync: the worst that any broker reported. */
    public static Findings merge(List<Findings> brokers) {
        Map<List<Object>, PartitionLag> lags = new HashMap<>();
        Map<String, Long> figures = new TreeMap<>();
        Map<String, SyncHealth> syncs = new TreeMap<>();
        Set<Problem> problems = new LinkedHashSet<>();
        for (Findings broker : brokers) {
            broker.lags.forEach(lag -> lags.merge(
                    List.of(lag.topic(), lag.partition()), lag, java.util.function.BinaryOperator.minBy(WORST_FIRST)));
            broker.figures.forEach(
                    (name, value) -> figures.merge(name, value, name.endsWith("_ms") ? Math::max : Long::sum));
            broker.syncs.forEach(sync -> syncs.merge(sync.kind(), sync, Findings::worse));
            problems.addAll(broker.problems);
        }
        return new Findings(
                lags.values().stream().sorted(WORST_FIRST).toList(),
                figures,
                List.copyOf(syncs.values()),
                List.copyOf(problems),
                TopicTraffic.sum(brokers.stream().flatMap(broker -> broker.traffic.stream())),
                brokers.stream().flatMap(broker -> broker.waits.stream()).toList());
    }

    private static SyncHealth worse(SyncHealth one, SyncHealth other) {
        SyncHealth older =
                UNKNOWN_OR_HIGHEST_FIRST.compare(one.successAgeMs(), other.successAgeMs()) <= 0 ? one : other;
        SyncHealth newer = older == one ? other : one;
        return new SyncHealth(
                one.kind(), older.successAgeMs(), older.lastError() != null ? older.lastError() : newer.lastError());
    }

    /** Lists each partition that no broker reported, with an unknown lag. */
    public Findings covering(List<LocalCluster.Topic> topics) {
        Set<List<Object>> reported = lags.stream()
                .map(lag -> List.<Object>of(lag.topic(), lag.partition()))
                .collect(Collectors.toSet());
        Stream<PartitionLag> missing = topics.stream()
                .flatMap(topic -> IntStream.range(0, topic.partitions())
                        .filter(index -> !reported.contains(List.<Object>of(topic.name(), index)))
                        .mapToObj(index -> new PartitionLag(topic.name(), index, null, null)));
        return new Findings(
                Stream.concat(lags.stream(), missing).sorted(WORST_FIRST).toList(),
                figures,
                syncs,
                problems,
                traffic,
                waits);
    }

    /**
     * Adds what the stream of positions gives to the partitions that are being mirrored: the times, and the records that a
     * copy has not heard of, since on a full line its news is as old as its records.
     */
    public Findings timed(List<PartitionLag> times) {
        Map<List<Object>, PartitionLag> byPartition = new HashMap<>();
        times.forEach(time -> byPartition.put(List.of(time.topic(), time.partition()), time));
        Stream<PartitionLag> timed = lags.stream().map(lag -> {
            PartitionLag time = byPartition.get(List.<Object>of(lag.topic(), lag.partition()));
            return time == null || lag.lagRecords() == null
                    ? lag
                    : new PartitionLag(
                            lag.topic(),
                            lag.partition(),
                            Math.max(lag.lagRecords(), Objects.requireNonNullElse(time.lagRecords(), 0L)),
                            time.arrivedMs(),
                            time.lagMs(),
                            time.keptMs());
        });
        return new Findings(timed.sorted(WORST_FIRST).toList(), figures, syncs, problems, traffic, waits);
    }

    public Findings withoutLagOf(Set<String> topics) {
        return new Findings(
                lags.stream().filter(lag -> !topics.contains(lag.topic())).toList(),
                figures,
                syncs,
                problems,
                traffic,
                waits);
    }

    /** Adds what only the other cluster knows: the standby measures lag, and the writer sees the clients. */
    public Findings withPeer(Findings peer, String peerName) {
        Map<String, Long> allFigures = new TreeMap<>(peer.figures);
        allFigures.putAll(figures);
        Map<String, SyncHealth> allSyncs = new TreeMap<>();
        Stream.concat(peer.syncs.stream(), syncs.stream()).forEach(sync -> allSyncs.put(sync.kind(), sync));
        Stream<Problem> theirs = peer.problems.stream()
                .filter(problem -> !problems.contains(problem))
                .map(problem -> new Problem(
                        problem.code(),
                        problem.blocking(),
                        "The " + peerName + " reports: " + problem.text(),
                        problem.remedy()));
        return new Findings(
                lags.isEmpty() ? peer.lags : lags,
                allFigures,
                List.copyOf(allSyncs.values()),
                Stream.concat(problems.stream(), theirs).toList(),
                traffic,
                waits);
    }

    /** Null unless every partition's lag is known. */
    public @Nullable Long lagRecords() {
        long total = 0;
        for (PartitionLag lag : lags) {
            if (lag.lagRecords() == null) {
                return null;
            }
            total += lag.lagRecords();
        }
        return total;
    }
}
