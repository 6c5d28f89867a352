package io.twinlog.agent.sync;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.fence.LeavingTopics;
import io.twinlog.agent.log.Leader;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LinkChecks;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.point.Marks;
import io.twinlog.core.sync.Leaving;
import io.twinlog.core.sync.LinkSize;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Compares some topics' ends on both clusters, for those that are {@link Leaving} and for those that join. */
final class LeavingCalls {
    private static final Duration BROKER_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration NEAR = Duration.ofSeconds(1);
    private static final Duration LEADERS_PATIENCE = Duration.ofSeconds(8);
    private static final Duration PAUSE = Duration.ofMillis(50);

    private final Broker broker;

    /** To each of the writer's brokers. */
    record HoldLeaving(UUID deletion, Set<UUID> topics, Leaving.Stage stage) implements Call<Leaving.Ends> {}

    /** To any broker of the standby, which asks them all.
     *
     * @param covered whether only what the recovery point covers counts, and not all that has arrived
     */
    record AskLacking(String link, UUID id, int generation, Marks ends, boolean covered) implements Call<Lacking> {}

    /** The same to a deposed writer, of all that it has. */
    record AskOldWritersLack(String link, Marks ends) implements Call<Lacking> {}

    record Lacking(long offsets) {}

    /** To each of them: what a failover would keep of the partitions that it leads. */
    record ReadKeptEnds(String link, Set<UUID> topics, boolean covered) implements Call<Marks> {}

    LeavingCalls(Broker broker) {
        this.broker = broker;
        broker.calls().serve(HoldLeaving.class, Access.NODE, (call, caller) -> hold(call));
        broker.calls().serve(AskLacking.class, Access.NODE, (call, caller) -> lacking(call));
        broker.calls().serve(ReadKeptEnds.class, Access.NODE, (call, caller) -> keptEnds(call));
        broker.calls()
                .serveOnDriver(
                        LinkChecks.AwaitJoiningTopics.class,
                        Access.NODE,
                        (call, caller) -> awaitJoining(broker.awaitLink(call.link())));
        broker.calls()
                .serve(
                        AskOldWritersLack.class,
                        Access.NODE,
                        (call, caller) -> new Lacking(lacking(call.link(), call.ends(), false)));
        broker.calls()
                .serveOnDriver(
                        LinkChecks.CheckOldWritersTopics.class,
                        Access.NODE,
                        (call, caller) -> checkOldWriter(broker.awaitLink(call.link())));
    }

    /** A standby that takes longer than this to reach the topics' ends would make a synchronous link late. */
    private Done awaitJoining(Link link) {
        return awaitEnds(
                link,
                NEAR,
                ends -> askStandby(link, ends, false).equals(OptionalLong.of(0)),
                "the added topics are still being copied");
    }

    /** It may have lost its disks, and then this cluster's part of those topics is all that is left. */
    private Done checkOldWriter(Link link) {
        return awaitEnds(
                link,
                LEADERS_PATIENCE,
                ends -> broker.network()
                                .await(
                                        Address.peer(link.spec()),
                                        new AskOldWritersLack(link.name(), ends),
                                        PEER_TIMEOUT)
                                .offsets()
                        == 0,
                "it does not show all that the new one has of them");
    }

    private Done awaitEnds(Link link, Duration patience, Predicate<Marks> reached, String otherwise) {
        List<LocalCluster.Topic> joining = broker.topics(link.name()).stream()
                .filter(topic -> link.spec().isJoining(topic.name()))
                .toList();
        Leaving.Pair pair =
                pair(link, joining.stream().map(LocalCluster.Topic::id).collect(Collectors.toSet()));
        Marks ends = pair.hold(Leaving.Stage.OPEN).marks();
        long deadline = pair.nanos() + patience.toNanos();
        while (ends.byPartition().size() >= LinkSize.of(joining).partitions() && deadline - pair.nanos() > 0) {
            if (reached.test(ends)) {
                return Done.DONE;
            }
            pair.pause();
        }
        throw new NoAnswer(otherwise);
    }

    /** One deletion of some topics of a link that this cluster writes. */
    Leaving.Pair pair(Link link, Set<UUID> topics) {
        UUID deletion = UUID.randomUUID();
        return new Leaving.Pair() {
            @Override
            public Leaving.Ends hold(Leaving.Stage stage) {
                List<Leaving.Ends> answers = askAll(new HoldLeaving(deletion, topics, stage));
                return new Leaving.Ends(
                        joined(answers.stream().map(Leaving.Ends::marks).toList()),
                        answers.stream().anyMatch(Leaving.Ends::busy),
                        answers.stream()
                                .flatMap(ends -> ends.busyTopics().stream())
                                .collect(Collectors.toSet()));
            }

            @Override
            public OptionalLong lacking(Marks ends) {
                return askStandby(link, ends, true);
            }

            @Override
            public long nanos() {
                return System.nanoTime();
            }

            @Override
            public void pause() {
                LockSupport.parkNanos(PAUSE.toNanos());
            }
        };
    }

    private OptionalLong askStandby(Link link, Marks ends, boolean covered) {
        if (ends.byPartition().values().stream().allMatch(end -> end.offset() == 0)) {
            return OptionalLong.of(0);
        }
        if (covered && link.spec().paused()) {
            // It may have every record, and lack the groups' last offsets.
            return OptionalLong.empty();
        }
        try {
            var call = new AskLacking(link.name(), link.spec().id(), link.generation(), ends, covered);
            long lacking = broker.network()
                    .await(Address.peer(link.spec()), call, PEER_TIMEOUT)
                    .offsets();
            return lacking > 0 && link.spec().paused() ? OptionalLong.empty() : OptionalLong.of(lacking);
        } catch (NoAnswer | Refusal away) {
            return OptionalLong.empty();
        }
    }

    /** A silent broker's partitions are left out. */
    private <R> List<R> askAll(Call<R> call) {
        return Futures.await(Futures.all(broker.liveBrokers().stream()
                        .map(id -> broker.network()
                                .call(new Address.Broker(id), call, BROKER_TIMEOUT)
                                .handle((answer, failure) -> failure == null ? List.of(answer) : List.<R>of()))
                        .toList()))
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    private static Marks joined(List<Marks> answers) {
        Map<PartitionId, Mark> all = new HashMap<>();
        answers.forEach(
                marks -> marks.byPartition().forEach((partition, mark) -> all.merge(partition, mark, Mark::max)));
        return new Marks(all);
    }

    private Leaving.Ends hold(HoldLeaving call) {
        broker.service(LeavingTopics.class).hold(call.deletion(), call.topics(), call.stage());
        Map<PartitionId, Mark> ends = new HashMap<>();
        Set<UUID> busy = new HashSet<>();
        for (Leader leader : leaders(call.topics())) {
            // In this order, so that the end is beyond the marker of one that has just ended.
            if (!leader.openBelow(Long.MAX_VALUE).isEmpty()) {
                busy.add(leader.id().topic());
            }
            ends.put(leader.id(), mark(leader.log(), leader.log().logEndOffset()));
        }
        return new Leaving.Ends(new Marks(ends), !busy.isEmpty(), busy);
    }

    private static Mark mark(UnifiedLog log, long offset) {
        return new Mark(offset, log.latestEpoch().orElse(-1), offset);
    }

    private Lacking lacking(AskLacking call) {
        Link link = broker.view().link(call.link());
        if (link == null
                || !link.spec().id().equals(call.id())
                || !link.phase().mirrors()
                || link.generation() != call.generation()) {
            throw new Refusal("This cluster does not mirror that generation of link " + call.link() + ".");
        }
        // Until it follows, a copy may still end with records that the writer does not have.
        return new Lacking(
                lacking(call.link(), call.ends(), call.covered()) + (link.phase() == Phase.FOLLOWING ? 0 : 1));
    }

    private long lacking(String link, Marks wanted, boolean covered) {
        Map<PartitionId, Mark> ends = wanted.byPartition();
        Set<UUID> topics = ends.keySet().stream().map(PartitionId::topic).collect(Collectors.toSet());
        Map<PartitionId, Mark> kept =
                joined(askAll(new ReadKeptEnds(link, topics, covered))).byPartition();
        return ends.entrySet().stream()
                .mapToLong(end -> Math.max(
                        0,
                        end.getValue().offset()
                                - kept.getOrDefault(end.getKey(), Mark.START).offset()))
                .sum();
    }

    private Marks keptEnds(ReadKeptEnds call) {
        Link link = broker.view().chosen(call.link());
        Coverage coverage = broker.service(Coverage.class);
        Map<PartitionId, Mark> kept = new HashMap<>();
        for (Leader leader : leaders(call.topics())) {
            UnifiedLog log = leader.log();
            long end = call.covered() ? coverage.keepBelow(link, log) : Long.MAX_VALUE;
            kept.put(leader.id(), mark(log, Math.min(log.highWatermark(), end)));
        }
        return new Marks(kept);
    }

    private List<Leader> leaders(Set<UUID> topics) {
        return Leader.of(
                broker,
                view -> topics.stream()
                        .map(id -> view.image().topics().getTopic(LinkView.kafkaId(id)))
                        .filter(Objects::nonNull)
                        .toList());
    }
}
