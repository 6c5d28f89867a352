package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Effects;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.PowerLosses;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.beat.BeatCalls.RecallKeptUntil;
import io.twinlog.core.beat.BeatCalls.Source;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.metadata.PartitionRegistration;
import org.jspecify.annotations.Nullable;

/**
 * A broker that is still down at a failover cannot say that it lost power. If a closed partition has no other in-sync copy,
 * that is assumed, since by the time it is known the groups have gone on past the results that it lost.
 */
public final class AbsentCopies {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final Broker broker;

    /** One look serves all of this broker's coordinators. */
    private @Nullable Cuts sound;

    private @Nullable Cuts noted;

    public AbsentCopies(Broker broker) {
        this.broker = broker;
    }

    /** Blocks. Throws until this broker sees the note. */
    public synchronized void suspect(Link link, Cuts cuts) {
        if (!cuts.lossy()
                || cuts.pending().isEmpty()
                || cuts.equals(sound)
                || broker.service(Effects.class).hasLostPower(link)) {
            return;
        }
        if (!cuts.equals(noted)) {
            if (haveCopies(link, cuts.pending())) {
                sound = cuts;
                return;
            }
            PowerLosses.note(broker, link);
            noted = cuts;
        }
        throw new NoAnswer("the note of a loss of power has yet to arrive");
    }

    private boolean haveCopies(Link link, Set<PartitionId> partitions) {
        LinkView view = broker.view();
        List<Set<Integer>> holders = partitions.stream()
                .map(id -> view.image().topics().getPartition(LinkView.kafkaId(id.topic()), id.index()))
                .filter(Objects::nonNull)
                .map(AbsentCopies::inSync)
                .toList();
        Map<Integer, CompletableFuture<Boolean>> known = new HashMap<>();
        holders.forEach(ids -> ids.forEach(id -> known.computeIfAbsent(id, same -> isAccountedFor(view, link, id))));
        return holders.stream()
                .allMatch(ids -> ids.stream()
                        .anyMatch(id -> Objects.requireNonNull(known.get(id)).join()));
    }

    private static Set<Integer> inSync(PartitionRegistration partition) {
        return Stream.of(partition.isr, partition.elr, partition.lastKnownElr)
                .flatMap(ids -> Arrays.stream(ids).boxed())
                .collect(Collectors.toSet());
    }

    /** One that stopped cleanly has synced its logs, and one that answers has left its own note. */
    private CompletableFuture<Boolean> isAccountedFor(LinkView view, Link link, int id) {
        BrokerRegistration registration = view.image().cluster().broker(id);
        if (registration == null || registration.fenced() || registration.inControlledShutdown()) {
            return CompletableFuture.completedFuture(registration != null && registration.inControlledShutdown());
        }
        var call = new RecallKeptUntil(new Source(link.name(), link.spec().id(), link.generation()));
        return broker.network().call(new Address.Broker(id), call, TIMEOUT).handle((any, silent) -> silent == null);
    }
}
