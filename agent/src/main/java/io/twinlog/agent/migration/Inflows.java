package io.twinlog.agent.migration;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Threads;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.migration.SourceLayout.Route;
import io.twinlog.client.Endpoint;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.migration.Migration;
import io.twinlog.core.migration.SourceRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The copies that this broker leads for one migration, and the lanes that fill them. One thread tends them. */
final class Inflows {
    /** With Kafka's default send buffer, a connection carries about 3 MB/s over 60 ms. */
    private static final int MOST_LANES = 32;

    private static final long LOOK_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Broker broker;
    private final SourceCluster source;
    private final LongSupplier nanos;
    private final LongSupplier wallMillis;
    private final ThreadFactory threads = Threads.factory("migration-lane");
    private final Map<PartitionId, Inflow> inflows = new ConcurrentHashMap<>();
    private final List<Lane> lanes = new CopyOnWriteArrayList<>();
    private @Nullable LinkView tended;
    private long lookedNanos;

    Inflows(Broker broker, SourceCluster source, LongSupplier nanos, LongSupplier wallMillis) {
        this.wallMillis = wallMillis;
        this.broker = broker;
        this.source = source;
        this.nanos = nanos;
        lookedNanos = nanos.getAsLong() - LOOK_NANOS;
    }

    /** @param applied the latest view whose leaders Kafka has applied */
    void tend(Migration migration, LinkView applied) {
        if (tended != applied) {
            tended = applied;
            findLeaders(migration);
        }
        lanes.removeIf(Lane::hasEnded);
        List<Inflow> detached =
                inflows.values().stream().filter(Inflow::isDetached).toList();
        long pause = detached.isEmpty()
                ? LOOK_NANOS
                : detached.stream().allMatch(one -> one.trouble() != null) ? RETRY_NANOS : 0;
        if (inflows.isEmpty() || nanos.getAsLong() - lookedNanos < pause) {
            return;
        }
        lookedNanos = nanos.getAsLong();
        try {
            attach(migration, detached);
        } catch (NoAnswer | Refusal | KafkaException e) {
            detached.stream().filter(Inflow::isDetached).forEach(inflow -> inflow.detach(Futures.message(e)));
        }
    }

    private void findLeaders(Migration migration) {
        List<Leader> leaders = leaders(broker, migration);
        inflows.keySet().retainAll(leaders.stream().map(Leader::id).collect(Collectors.toSet()));
        leaders.forEach(leader -> inflows.compute(
                leader.id(),
                (id, old) -> old != null && old.leader.equals(leader)
                        ? old
                        : new Inflow(leader, nanos).knowing(migration.level(), wallMillis.getAsLong())));
    }

    private static List<Leader> leaders(Broker broker, Migration migration) {
        return Leader.of(
                broker,
                view -> migration.names().keySet().stream()
                        .flatMap(id -> Stream.ofNullable(view.image().topics().getTopic(LinkView.kafkaId(id))))
                        .toList());
    }

    private void attach(Migration migration, List<Inflow> detached) {
        SourceLayout layout = source.layout(
                detached.stream().map(inflow -> inflow.leader.name().topic()).collect(Collectors.toSet()));
        // A broker that has gone silent would hold its lanes until they time out.
        lanes.stream()
                .filter(lane -> !layout.brokers().containsValue(lane.endpoint))
                .forEach(lane -> lane.end(null));
        Map<TopicPartition, Inflow> byName = new ConcurrentHashMap<>();
        for (Inflow inflow : detached) {
            byName.put(inflow.leader.name(), inflow);
        }
        var byLeader = layout.only(name -> layout.has(name, migration.topics().get(name)))
                .byLeader(route -> byName.containsKey(route.name()));
        Futures.await(Futures.all(byLeader.entrySet().stream()
                .map(led -> CompletableFuture.runAsync(
                        () -> attach(
                                led.getKey(),
                                led.getValue(),
                                byName,
                                layout.brokers().size()),
                        broker.threads().workers()))
                .toList()));
        byName.values().forEach(inflow -> inflow.detach("the source has no leader for it"));
    }

    /** Takes the copies that it has dealt with out of the map. */
    private void attach(Endpoint leader, List<Route> routes, Map<TopicPartition, Inflow> waiting, int sourceBrokers) {
        long askedNanos = nanos.getAsLong();
        Map<TopicPartition, SourceRange> ranges;
        try {
            ranges = source.on(leader, connection -> SourceCluster.ranges(connection, routes));
        } catch (NoAnswer | Refusal e) {
            routes.forEach(route ->
                    Objects.requireNonNull(waiting.remove(route.name())).detach(Futures.message(e)));
            return;
        }
        for (Route route : routes) {
            SourceRange range = ranges.get(route.name());
            Inflow inflow = range == null ? null : waiting.remove(route.name());
            if (range != null && inflow != null && inflow.leader.leads() && inflow.attach(route, range, askedNanos)) {
                place(inflow, leader, Math.max(1, MOST_LANES / sourceBrokers));
            }
        }
    }

    private void place(Inflow inflow, Endpoint leader, int mostLanes) {
        List<Lane> open = lanes.stream()
                .filter(lane -> lane.endpoint.equals(leader) && !lane.hasEnded())
                .toList();
        if (open.size() < mostLanes
                || !Collections.min(open, Comparator.comparingInt(Lane::size)).add(inflow)) {
            Lane lane = new Lane(
                    leader,
                    source,
                    () -> lanes.stream().mapToLong(Lane::backlog).sum(),
                    nanos);
            lane.add(inflow);
            lanes.add(lane);
            threads.newThread(lane).start();
        }
    }

    CopyReport report() {
        Map<PartitionId, Inflow.Extent> extents = new TreeMap<>();
        Set<UUID> spoilt = new TreeSet<>();
        List<String> troubles = new ArrayList<>();
        for (Inflow inflow : inflows.values()) {
            try {
                if (inflow.leader.leads()) {
                    extents.put(inflow.leader.id(), inflow.extent());
                }
            } catch (KafkaException logIsGone) {
                continue;
            }
            if (inflow.isSpoilt()) {
                spoilt.add(inflow.leader.id().topic());
            }
            Optional.ofNullable(inflow.trouble()).ifPresent(why -> troubles.add(inflow.leader.name() + ": " + why));
        }
        return CopyReport.of(extents, spoilt, troubles);
    }

    void stop() {
        lanes.forEach(lane -> lane.end(null));
        inflows.clear();
    }

    /** Once the topics are open: begins the epochs that were kept out of the logs, which are then as Kafka would have them. */
    static void beginLocalEpochs(Broker broker, Migration migration) {
        for (Leader leader : leaders(broker, migration)) {
            leader.exclusive(
                    () -> !Logs.isMirrored(broker.view(), leader.name().topic())
                            && leader.log().latestEpoch().orElse(-1) < leader.localEpoch(),
                    () -> leader.log()
                            .assignEpochStartOffset(
                                    leader.localEpoch(), leader.log().logEndOffset()));
        }
    }
}
