package io.twinlog.agent.readiness;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.controller.AccessCodec;
import io.twinlog.agent.fence.Listeners;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Call;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.Problem;
import io.twinlog.core.sync.AccessScope;
import io.twinlog.core.sync.Names;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.network.Request;

/**
 * Finds applications whose rights do not cross, as a super user's do not, and that the standby does not know by itself.
 * The clusters' own super users may well differ, so only those count that use a following listener.
 */
final class OwnPrincipals {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration REMEMBERED = Duration.ofMinutes(10);
    private static final int MOST = 10_000;

    private final Broker broker;
    private final Listeners listeners;
    private final Map<Client, Long> seenNanos = new ConcurrentHashMap<>();
    private final Map<UUID, Lacking> answers = new ConcurrentHashMap<>();

    private record Client(UUID link, KafkaPrincipal principal) {}

    /** To any broker of the standby: which of these it lacks. Each principal is written as TYPE:NAME. */
    record CompareOwnPrincipals(Lacking writers) implements Call<Lacking> {}

    record Lacking(List<String> superUsers, List<String> scramUsers) {}

    OwnPrincipals(Broker broker) {
        this.broker = broker;
        listeners = new Listeners(broker);
        broker.requests().before(ApiKeys.PRODUCE, this::saw);
        broker.requests().before(ApiKeys.FETCH, this::saw);
        broker.calls().serve(CompareOwnPrincipals.class, Access.NODE, (call, caller) -> lacking(call.writers()));
        broker.health().register(this::report);
    }

    private boolean saw(Request request) {
        Link link = listeners.followed(request);
        if (link != null) {
            Client client = new Client(link.spec().id(), request.context().principal);
            Long last = seenNanos.get(client);
            long now = System.nanoTime();
            // Rarely written, since every request thread comes here.
            if (last == null ? seenNanos.size() < MOST : now - last > REMEMBERED.toNanos() / 10) {
                seenNanos.put(client, now);
            }
        }
        return false;
    }

    void refresh(List<Link> links) {
        seenNanos.values().removeIf(seen -> System.nanoTime() - seen > REMEMBERED.toNanos());
        List<Link> written =
                links.stream().filter(link -> link.state().inOffice()).toList();
        answers.keySet()
                .retainAll(written.stream().map(link -> link.spec().id()).toList());
        for (Link link : written) {
            Lacking own = held(link);
            if (own.superUsers().isEmpty() && own.scramUsers().isEmpty()) {
                answers.remove(link.spec().id());
            } else {
                broker.network()
                        .call(Address.peer(link.spec()), new CompareOwnPrincipals(own), TIMEOUT)
                        .thenAccept(answer -> answers.put(link.spec().id(), answer));
            }
        }
    }

    private Lacking held(Link link) {
        Set<String> superUsers = superUsers();
        AccessScope scope = new AccessScope(link.spec(), superUsers);
        List<String> staying = seenNanos.keySet().stream()
                .filter(client -> client.link().equals(link.spec().id()))
                .map(client -> client.principal().getPrincipalType() + ":"
                        + client.principal().getName())
                .filter(principal -> !scope.coversPrincipal(principal))
                .sorted()
                .toList();
        return new Lacking(
                staying.stream().filter(superUsers::contains).toList(),
                staying.stream().filter(this::hasPassword).toList());
    }

    private Lacking lacking(Lacking writers) {
        Set<String> superUsers = superUsers();
        return new Lacking(
                writers.superUsers().stream()
                        .filter(one -> !superUsers.contains(one))
                        .toList(),
                writers.scramUsers().stream().filter(one -> !hasPassword(one)).toList());
    }

    private Set<String> superUsers() {
        return AccessCodec.staying(broker.server().config().originals(), List.of());
    }

    private boolean hasPassword(String principal) {
        String user = principal.substring(principal.indexOf(':') + 1);
        return broker.view().image().scram().mechanisms().values().stream().anyMatch(users -> users.containsKey(user));
    }

    private void report(Link link, Health.Report report) {
        Lacking answer = answers.getOrDefault(link.spec().id(), new Lacking(List.of(), List.of()));
        List<String> lacks = new ArrayList<>();
        answer.superUsers().forEach(principal -> lacks.add(principal + " in super.users"));
        answer.scramUsers().forEach(principal -> lacks.add("a password for " + principal));
        if (!lacks.isEmpty()) {
            report.problems()
                    .add(
                            new Problem(
                                    "principal-differs",
                                    true,
                                    "The standby lacks " + Names.some(lacks)
                                            + ". Applications use that principal, and its rights do not cross over.",
                                    "Give it the same on the standby, or give those applications a user that the link covers."));
        }
    }
}
