package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.producers.ShadowedIds.Contents;
import io.twinlog.agent.producers.ShadowedIds.Logged;
import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.Bases;
import io.twinlog.core.point.Marks;
import io.twinlog.core.producers.Sighting;
import io.twinlog.core.producers.TransactionalId;
import io.twinlog.core.producers.TransactionalId.State;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/** The commits that were decided and not complete when a standby's order ended. A lossy failover finishes them; see {@link Bases}. */
public final class OwedCommits {
    /** To each broker, for the shadows whose coordinators it leads. They stand still at these marks. */
    public record ListDecided(LinkVersion link, Marks shadows) implements Call<Found> {}

    /** @param shadows those that were read to their marks */
    public record Found(Marks shadows, List<Bases.Decided> commits) {}

    private OwedCommits() {}

    static void serve(Broker broker, BiFunction<Link, Integer, ShadowedIds> shadows) {
        broker.calls().serve(ListDecided.class, Access.NODE, (call, caller) -> {
            Link link = broker.awaitLink(call.link());
            Map<PartitionId, Mark> read = new HashMap<>(call.shadows().byPartition());
            var led = Shard.led(broker).keySet();
            List<Bases.Decided> commits = new ArrayList<>();
            read.entrySet().removeIf(shadow -> {
                try {
                    int index = shadow.getKey().index();
                    if (led.contains(index) && shadow.getValue().offset() > 0) {
                        shadows.apply(link, index)
                                .readUpTo(shadow.getValue().offset())
                                .entries()
                                .filter(entry -> isOwed(broker, link, entry))
                                .forEach(entry -> commits.add(decided(index, entry)));
                    }
                    return !led.contains(index);
                } catch (NoAnswer unread) {
                    return true;
                }
            });
            return new Found(new Marks(read), commits);
        });
    }

    /** A shadow holds every link's commits. */
    private static boolean isOwed(Broker broker, Link link, Entry entry) {
        return entry.id().state() == State.ENDING && !entry.isAborting() && entry.belongsTo(link, broker.view());
    }

    private static Bases.Decided decided(int log, Entry entry) {
        return new Bases.Decided(
                log,
                entry.id().producerId(),
                entry.id().producerEpoch() - (entry.id().epochPerTransaction() ? 1 : 0),
                entry.partitions().stream()
                        .collect(Collectors.groupingBy(
                                TopicPartition::topic,
                                Collectors.mapping(TopicPartition::partition, Collectors.toList()))));
    }

    /** A shadow's IDs, with each owed commit complete at the place of its decision. Fails until its base is stored. */
    static Contents completed(Broker broker, Link link, int partition, Contents read) {
        Bases bases = broker.view().basesInForce(link).orElse(null);
        PartitionId shadow = new PartitionId(Shadow.TRANSACTIONS.pointId(), partition);
        if (bases == null
                || link.phase().mirrors()
                || broker.view().mayLackOrdered(link, Shadow.TRANSACTIONS.topic(link.spec()), partition)) {
            return read;
        }
        if (bases.lack(shadow)) {
            throw new NoAnswer("transactions shadow " + partition + " has no base yet");
        }
        Map<String, Logged> ids = new HashMap<>(read.ids());
        ids.replaceAll((name, logged) -> {
            Entry decision = Objects.requireNonNullElse(logged.decision(), logged.entry());
            Sighting at = Objects.requireNonNullElse(logged.decidedAt(), logged.sighting());
            if (!isOwed(broker, link, decision) || !bases.mark(shadow).covers(at.offset(), at.leaderEpoch())) {
                return logged;
            }
            Entry complete = logged.decision() == null ? decision.with(committed(decision)) : logged.entry();
            Sighting kept = new Sighting(complete.id(), at.leaderEpoch(), at.offset(), at.used(), at.link());
            return new Logged(complete, kept, null, null, logged.outside());
        });
        return new Contents(ids, read.whole(), read.coordinatorEpoch());
    }

    /** A commit that used up the last epoch completes under the next producer ID. */
    private static TransactionalId committed(Entry decision) {
        TransactionalId id = decision.id();
        long next = Objects.requireNonNull(decision.unfinished()).nextProducerId();
        return next >= 0
                ? new TransactionalId(next, id.producerId(), (short) 0, State.COMMITTED, id.epochPerTransaction(), null)
                : new TransactionalId(
                        id.producerId(),
                        id.previousProducerId(),
                        id.producerEpoch(),
                        State.COMMITTED,
                        id.epochPerTransaction(),
                        null);
    }
}
