package io.twinlog.agent.mirror.writer;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.Attachments;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.mirror.Standing;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells a standby which logs its writer, which still renews its lease, has closed. */
public final class ShortWriters {
    private final Broker broker;
    private final Standings standings;
    /** The generation in which each link's writer last said so. */
    private final Map<UUID, Integer> found = new ConcurrentHashMap<>();

    /** To any broker of the writer. */
    record AskShortfall(UUID link, int generation) implements Call<Shortfall> {}

    /** @param closedCoordinators short or doubted */
    record Shortfall(boolean exists, Set<PartitionId> closedCoordinators) {}

    public ShortWriters(Broker broker, Standings standings) {
        this.broker = broker;
        this.standings = standings;
        broker.calls().serve(AskShortfall.class, Access.NODE, (call, caller) -> answer(call));
    }

    private Shortfall answer(AskShortfall call) {
        LinkView view = broker.view();
        Link link = Restores.written(view, call.link(), call.generation());
        return new Shortfall(
                standings.closed(link).stream()
                        .anyMatch(log -> log.kind() == Standing.Kind.SHORT
                                && WrittenLogs.name(view, link, log.partition()).isPresent()),
                standings.closed(link).stream()
                        .map(Standing::partition)
                        .filter(id -> Stream.of(Shadow.values())
                                .anyMatch(shadow -> shadow.pointId().equals(id.topic())))
                        .collect(Collectors.toSet()));
    }

    public CompletableFuture<Set<PartitionId>> closedCoordinators(Link link) {
        return send(link).thenApply(Shortfall::closedCoordinators);
    }

    private CompletableFuture<Shortfall> send(Link link) {
        return broker.network()
                .call(
                        Address.peer(link.spec()),
                        new AskShortfall(link.spec().id(), link.generation()),
                        Attachments.TIMEOUT);
    }

    /** Blocks. Only a synchronous link's failover can be lossless. */
    public void ask(Link link) {
        boolean exists = false;
        try {
            exists = broker.isDriver()
                    && link.phase() == Phase.FOLLOWING
                    && link.spec().synchronous()
                    && link.spec().failover().automatic() != FailoverPolicy.Mode.OFF
                    && Futures.await(send(link)).exists();
        } finally {
            if (exists) {
                found.put(link.spec().id(), link.generation());
            } else {
                found.remove(link.spec().id());
            }
        }
    }

    public boolean isShort(Link link) {
        return found.getOrDefault(link.spec().id(), -1) == link.generation();
    }
}
