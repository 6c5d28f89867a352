package io.twinlog.agent.readiness;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.fence.Listeners;
import io.twinlog.client.Endpoint;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Call;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.Problem;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Tries the addresses that a standby's broker advertises to following clients. A network may keep brokers from those
 * altogether, so a failure counts only where the same try works with the clusters' places swapped. Its methods block.
 */
final class FollowingAddresses {
    private static final Duration DIAL = Duration.ofSeconds(2);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int MOST = 16;

    private final Broker broker;
    private final Listeners listeners;
    private final Map<UUID, Problem> problems = new ConcurrentHashMap<>();

    /** To any broker of the writer: connect to these addresses of the standby, and to your own. */
    record TryFollowing(String link, List<String> addresses) implements Call<Tried> {}

    /** @param addresses the answering broker's own */
    record Tried(List<String> addresses, List<String> unreachable) {}

    FollowingAddresses(Broker broker) {
        this.broker = broker;
        listeners = new Listeners(broker);
        broker.calls().serve(TryFollowing.class, Access.NODE, (call, caller) -> {
            List<String> own = advertised(broker.view().chosen(call.link()));
            return new Tried(
                    own,
                    unreachable(Stream.concat(
                            own.stream(), call.addresses().stream().limit(MOST))));
        });
        broker.health().register(this::report);
    }

    void refresh(List<Link> links) {
        List<Link> mirrored = links.stream()
                .filter(link -> link.phase().mirrors() && !advertised(link).isEmpty())
                .toList();
        problems.keySet()
                .retainAll(mirrored.stream().map(link -> link.spec().id()).toList());
        for (Link link : mirrored) {
            // A second try tells a wrong address from a broker that was just starting or stopping.
            List<String> failing = failing(link);
            failing = failing.isEmpty() ? failing : failing(link);
            if (failing.isEmpty()) {
                problems.remove(link.spec().id());
            } else {
                problems.put(link.spec().id(), problem(failing));
            }
        }
    }

    private List<String> failing(Link link) {
        List<String> own = advertised(link);
        if (!broker.isCurrent(broker.view()) || !broker.liveBrokers().contains(broker.brokerId())) {
            return List.of();
        }
        Tried writer = broker.network().await(Address.peer(link.spec()), new TryFollowing(link.name(), own), TIMEOUT);
        boolean reachesItself =
                !writer.addresses().isEmpty() && writer.addresses().stream().noneMatch(writer.unreachable()::contains);
        List<String> fromHere = reachesItself ? unreachable(own.stream()) : List.of();
        boolean crossesOneWay = own.stream().anyMatch(writer.unreachable()::contains)
                && !writer.addresses().isEmpty()
                && unreachable(writer.addresses().stream()).isEmpty();
        return own.stream()
                .filter(address -> fromHere.contains(address)
                        || (crossesOneWay && writer.unreachable().contains(address)))
                .toList();
    }

    private List<String> advertised(Link link) {
        var registration = broker.view().image().cluster().broker(broker.brokerId());
        return registration == null
                ? List.of()
                : listeners.following(link).stream()
                        .map(registration.listeners()::get)
                        .filter(Objects::nonNull)
                        .map(listener -> new Endpoint(listener.host(), listener.port()).toString())
                        .toList();
    }

    private static List<String> unreachable(Stream<String> addresses) {
        return addresses.filter(address -> !connects(Endpoint.parse(address))).toList();
    }

    private static boolean connects(Endpoint to) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(to.host(), to.port()), (int) DIAL.toMillis());
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private Problem problem(List<String> addresses) {
        return new Problem(
                "listener-unreachable",
                true,
                "The standby's broker " + broker.brokerId() + " sends following clients to "
                        + String.join(", ", addresses)
                        + ", where no connection can be made, although the writer's address can be reached.",
                "Correct its advertised.listeners, or the firewall.");
    }

    private void report(Link link, Health.Report report) {
        Problem problem = problems.get(link.spec().id());
        if (problem != null) {
            report.problems().add(problem);
        }
    }
}
