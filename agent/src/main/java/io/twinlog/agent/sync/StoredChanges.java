package io.twinlog.agent.sync;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.mirror.cut.ConfirmedStarts;
import io.twinlog.agent.mirror.cut.UnappliedStarts.AskTakenStarts;
import io.twinlog.agent.mirror.cut.UnappliedStarts.Taken;
import io.twinlog.agent.mirror.writer.Restores;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Ending;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.TopicImage;
import org.jspecify.annotations.Nullable;

/** The standby's side of {@link Confirmations}, and the writer's word on the starts that it has had stored. */
final class StoredChanges {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /**
     * To the standby's driver.
     *
     * @param metadata whether it must first copy all that the writer's controller has committed
     * @param logs those whose starts are wanted
     * @param overdue the starts to store as {@link ConfirmedStarts}; null from release 0.5.0
     */
    record ConfirmChanges(
            String link,
            UUID id,
            int generation,
            boolean metadata,
            List<PartitionId> logs,
            @Nullable Positions overdue) implements Call<Stored> {}

    /** To a broker of the standby. */
    record AskLogStarts(List<PartitionId> logs) implements Call<Stored> {}

    /** To a broker of the standby, for the logs that it leads. */
    record StoreLogStarts(LinkVersion link, Positions starts) implements Call<Stored> {}

    /** To a broker of the writer, for the logs that it leads. The answer's starts are as in {@link Taken}. */
    record AskLeadersStarts(List<PartitionId> logs) implements Call<Stored> {}

    /**
     * @param starts the lowest among each log's live replicas, for the logs whose leaders answered
     * @param writerIsRestored whether nothing was copied, since the writer is a backup that nobody has chosen
     */
    record Stored(Positions starts, boolean writerIsRestored) {
        Stored(Positions starts) {
            this(starts, false);
        }
    }

    @FunctionalInterface
    interface Copier {
        /** Blocks, and throws unless the link's topics and permissions are then like the writer's. */
        void copyNow(Link link) throws InterruptedException;
    }

    private final Broker broker;
    private final Copier copier;

    StoredChanges(Broker broker, Copier copier) {
        this.broker = broker;
        this.copier = copier;
    }

    /** @param underWay the highest start that a request to this broker may yet give a log */
    void register(ToLongFunction<PartitionId> underWay) {
        broker.calls().serveOnDriver(ConfirmChanges.class, Access.NODE, (call, caller) -> confirm(call));
        broker.calls()
                .serve(
                        AskLogStarts.class,
                        Access.NODE,
                        (call, caller) -> ledStarts(call.logs(), (log, led) -> led.lowWatermarkIfLeader()));
        broker.calls()
                .serve(
                        AskTakenStarts.class,
                        Access.NODE,
                        (call, caller) -> new Taken(starts(call.logs(), AskLeadersStarts::new)));
        broker.calls()
                .serve(
                        AskLeadersStarts.class,
                        Access.NODE,
                        (call, caller) -> ledStarts(
                                call.logs(), (log, led) -> Math.max(underWay.applyAsLong(log), led.logStartOffset())));
        broker.calls()
                .serve(
                        StoreLogStarts.class,
                        Access.NODE,
                        (call, caller) -> new Stored(
                                ConfirmedStarts.store(broker, broker.awaitLink(call.link()), call.starts())));
    }

    private Stored confirm(ConfirmChanges call) throws InterruptedException {
        LinkView view = broker.view();
        Link link = view.link(call.link());
        if (link == null || !link.spec().id().equals(call.id())) {
            throw new NoAnswer("the other cluster does not have link " + call.link());
        }
        if (call.metadata() && !wasHandedOver(view, link, call.generation())) {
            if (!link.phase().mirrors() || link.generation() != call.generation()) {
                throw new NoAnswer("the other cluster does not follow generation " + call.generation());
            }
            if (broker.service(Restores.class).isRestored(link)) {
                return new Stored(Positions.NONE, true);
            }
            copier.copyNow(link);
        }
        Positions starts = starts(call.logs(), AskLogStarts::new);
        Positions overdue = call.overdue();
        return new Stored(
                overdue != null
                                && link.phase().mirrors()
                                && link.generation() == call.generation()
                                && !broker.service(Restores.class).isRestored(link)
                        ? starts.with(
                                starts(overdue.byPartition().keySet(), led -> new StoreLogStarts(link.at(), overdue)))
                        : starts);
    }

    /** A switchover copies the metadata after its fence. */
    private static boolean wasHandedOver(LinkView view, Link link, int generation) {
        return link.state().inOffice()
                && view.cuts(link)
                        .filter(cuts -> cuts.generation() == generation + 1
                                && (cuts.ending().isSwitchover() || cuts.ending() == Ending.RESUMPTION))
                        .isPresent();
    }

    private Positions starts(Collection<PartitionId> logs, Function<List<PartitionId>, Call<Stored>> call) {
        Map<Integer, List<PartitionId>> byLeader = logs.stream().collect(Collectors.groupingBy(this::leader));
        return Futures.await(Futures.all(byLeader.entrySet().stream()
                        .filter(led -> led.getKey() >= 0)
                        .map(led -> broker.network()
                                .call(new Address.Broker(led.getKey()), call.apply(led.getValue()), TIMEOUT)
                                .handle((stored, failure) -> failure == null ? stored.starts() : Positions.NONE))
                        .toList()))
                .stream()
                .reduce(Positions.NONE, Positions::with);
    }

    private int leader(PartitionId log) {
        return topic(log)
                .map(topic -> topic.partitions().get(log.index()))
                .map(partition -> partition.leader)
                .orElse(-1);
    }

    private Stored ledStarts(List<PartitionId> logs, ToLongBiFunction<PartitionId, Partition> start) {
        Map<PartitionId, Position> starts = new HashMap<>();
        for (PartitionId log : logs) {
            topic(log)
                    .flatMap(topic -> Logs.partition(broker, new TopicPartition(topic.name(), log.index())))
                    .filter(Partition::isLeader)
                    .ifPresent(led -> starts.put(log, new Position(start.applyAsLong(log, led), -1)));
        }
        return new Stored(new Positions(starts));
    }

    private Optional<TopicImage> topic(PartitionId log) {
        return Optional.ofNullable(broker.view().image().topics().getTopic(LinkView.kafkaId(log.topic())));
    }
}
