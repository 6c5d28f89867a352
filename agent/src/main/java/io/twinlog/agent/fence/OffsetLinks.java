package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.OffsetSource;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.producers.Recent;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.apache.kafka.metadata.PartitionRegistration;

/** Knows whose offsets a producer's marker ends in a log that this broker leads, since a marker names no group. */
public final class OffsetLinks {
    private static final int MAX_REMEMBERED = 100_000;

    private final Broker broker;
    private final Recent<Place, Function<LinkView, List<Link>>> known = new Recent<>(MAX_REMEMBERED);

    /** Under another leader the producer may have committed other offsets. */
    private record Place(long producerId, int log, int leaderEpoch) {}

    OffsetLinks(Broker broker) {
        this.broker = broker;
    }

    void committed(long producerId, int log, Set<OffsetSource> sources) {
        known.put(place(producerId, log), view -> OffsetSource.carriers(view, sources));
    }

    /** From the transaction's coordinator. */
    public void learn(long producerId, int log, Set<UUID> links) {
        known.put(
                place(producerId, log),
                view -> view.links().stream()
                        .filter(link -> links.contains(link.spec().id()))
                        .toList());
    }

    public boolean knows(long producerId, int log) {
        return known.get(place(producerId, log)) != null;
    }

    /** All, unless that is known. A link that this cluster has lost gives no receipt, and needs none. */
    public List<Link> ofMarker(long producerId, int log) {
        LinkView view = broker.view();
        Function<LinkView, List<Link>> links = known.get(place(producerId, log));
        return (links == null ? view.links() : links.apply(view))
                .stream().filter(link -> link.state().inOffice()).toList();
    }

    private Place place(long producerId, int log) {
        PartitionRegistration state =
                broker.view().partitions(Shadow.OFFSETS.sourceTopic()).get(log);
        return new Place(producerId, log, state == null ? -1 : state.leaderEpoch);
    }
}
