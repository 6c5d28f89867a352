package io.twinlog.agent.bells;

import io.twinlog.agent.bells.ReportClients.Wanted;
import io.twinlog.agent.bells.ReportClients.Who;
import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.call.Access;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Recent;
import io.twinlog.core.status.UncalledClients;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/** This broker's {@link Keeper} of each listener, and the calls that reach them. */
final class Keepers {
    private static final Duration RELAY_TIMEOUT = Duration.ofSeconds(1);
    private static final int MAX_DOOR_LURES = 10_000;

    private final Broker broker;
    private final Function<String, Sight> sights;
    private final Supplier<Duration> quiet;
    private final Function<String, Keeper> maker;
    private final Map<String, Keeper> keepers = new ConcurrentHashMap<>();
    private final Recent<Who, Grant> doorGrants = new Recent<>(MAX_DOOR_LURES);

    Keepers(Broker broker, Function<String, Sight> sights, Supplier<Duration> quiet, Function<String, Keeper> maker) {
        this.broker = broker;
        this.sights = sights;
        this.quiet = quiet;
        this.maker = maker;
    }

    void register() {
        broker.calls().serveAsync(ReportClients.class, Access.NODE, (call, caller) -> answer(call));
        broker.calls().serveAsync(ReportPulses.class, Access.NODE, (call, caller) -> answer(call));
        broker.health().register(this::count);
    }

    Keeper of(String listener) {
        return keepers.computeIfAbsent(listener, maker);
    }

    boolean isEmpty() {
        return keepers.isEmpty();
    }

    boolean isCalling(String listener) {
        Keeper keeper = keepers.get(listener);
        return keeper != null && keeper.seats.isCalling();
    }

    boolean isDoor(Request request) {
        Keeper keeper = keepers.get(Bells.listener(request));
        return keeper != null && keeper.isDoor(request);
    }

    void asks(Request request) {
        if (isDoor(request)) {
            of(Bells.listener(request)).seats.askedAtDoor(Bells.name(request));
        }
    }

    boolean mayBeDoor(Request request) {
        Keeper keeper = keepers.get(Bells.listener(request));
        if (keeper != null) {
            keeper.mayBeDoor(request);
        }
        return false;
    }

    @Nullable
    Grant atDoor(Request request) {
        Keeper keeper = keepers.get(Bells.listener(request));
        Wanted wanted = keeper == null ? null : keeper.seats.wantedAtDoor(Bells.name(request));
        if (wanted == null) {
            return null;
        }
        return broker.server()
                .metadataCache()
                .getAliveBrokerNode(broker.brokerId(), request.context().listenerName)
                .map(self -> {
                    Grant grant = new Grant(wanted, self, doorGrants.get(wanted.who()));
                    doorGrants.put(wanted.who(), grant);
                    return grant;
                })
                .orElse(null);
    }

    private CompletableFuture<ReportClients.Answer> answer(ReportClients call) {
        if (call.keeper() != broker.brokerId()) {
            return broker.network().call(new Address.Broker(call.keeper()), call, RELAY_TIMEOUT);
        }
        Keeper keeper = keeperFor(call.listener());
        return CompletableFuture.completedFuture(
                new ReportClients.Answer(keeper == null ? List.of() : keeper.report(call)));
    }

    private CompletableFuture<Done> answer(ReportPulses call) {
        if (call.keeper() != broker.brokerId()) {
            return broker.network().call(new Address.Broker(call.keeper()), call, RELAY_TIMEOUT);
        }
        Keeper keeper = keeperFor(call.listener());
        if (keeper != null) {
            keeper.seats.pulses(call.pulses(), call.local(), System.nanoTime());
        }
        return CompletableFuture.completedFuture(Done.DONE);
    }

    private @Nullable Keeper keeperFor(String callersListener) {
        String listener = sights.apply(callersListener).links().isEmpty() ? onlyListener() : callersListener;
        return listener == null || quiet.get().isZero() ? null : of(listener);
    }

    /** The clusters' listeners may have different names, if each has one. */
    private @Nullable String onlyListener() {
        List<String> all = broker.links().stream()
                .flatMap(link -> link.spec().followingListeners().stream())
                .map(name -> ListenerName.normalised(name).value())
                .distinct()
                .toList();
        return all.size() == 1 ? all.get(0) : null;
    }

    private void count(Link link, Health.Report report) {
        keepers.forEach((listener, keeper) -> {
            if (!quiet.get().isZero()
                    && link.phase().mirrors()
                    && sights.apply(listener).links().stream()
                            .anyMatch(one -> one.name().equals(link.name()))) {
                Seats.Counts counts = keeper.seats.count(System.nanoTime());
                report.figures().merge(UncalledClients.CALLABLE, counts.callable(), Long::sum);
                report.figures().merge(UncalledClients.UNCALLABLE, counts.uncallable(), Long::sum);
            }
        });
    }
}
