package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.LeaseTimes;
import io.twinlog.agent.controller.ControllerCalls;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Passes this broker's leases on to the controller, which dials nobody, and changes topics and permissions. */
public final class LeasePassing implements Component {
    private static final Duration PAUSE = Duration.ofMillis(250);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final Broker broker;
    private ControllerCalls.@Nullable ClockReading reading;

    /** By link, the generation. */
    private volatile Map<UUID, Integer> passed = Map.of();

    public LeasePassing(Broker broker) {
        this.broker = broker;
    }

    @Override
    public void start() {
        broker.threads().repeat("lease-passing", PAUSE, this::pass);
    }

    /** Whether the controller has heard of the lease, which it does a moment after this broker. */
    boolean hasPassed(Link link) {
        return passed.getOrDefault(link.spec().id(), -1) == link.generation();
    }

    private void pass() {
        List<Link> links = broker.links();
        if (!broker.isDriver() && links.stream().noneMatch(link -> link.state().inOffice())) {
            return;
        }
        Set<UUID> inTheClear = links.stream()
                .filter(broker.network()::inTheClear)
                .map(link -> link.spec().id())
                .collect(Collectors.toSet());
        List<ControllerCalls.LeaseLeft> leases = links.stream()
                .map(link -> new ControllerCalls.LeaseLeft(
                        link.spec().id(),
                        link.generation(),
                        broker.service(LeaseTimes.class).left(link).toMillis()))
                .toList();
        ControllerCalls.PassLeases call = new ControllerCalls.PassLeases(reading, leases, inTheClear);
        ControllerCalls.ClockReading arrived = broker.network().await(Address.CONTROLLER, call, TIMEOUT);
        reading = arrived;
        passed = leases.stream()
                .filter(lease -> call.leftNanos(lease, arrived) > 0)
                .collect(Collectors.toMap(ControllerCalls.LeaseLeft::link, ControllerCalls.LeaseLeft::generation));
    }
}
