package io.twinlog.agent.readiness;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.call.Access;
import io.twinlog.core.Call;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Link;
import io.twinlog.core.readiness.Terms;
import io.twinlog.core.report.Problem;
import io.twinlog.core.sync.AccessScope;
import io.twinlog.core.sync.Names;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.metadata.DelegationTokenData;

/** Says where the standby would refuse a client that the writer accepts. Each of its brokers compares itself. */
final class Likeness {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Broker broker;
    private final LocalTerms local;

    /** Kept while the writer is away, which is when they matter. */
    private final Map<UUID, Terms> writers = new ConcurrentHashMap<>();

    /** To any broker of the other cluster. */
    record ReadTerms(String link) implements Call<Terms> {}

    Likeness(Broker broker, LocalTerms local) {
        this.broker = broker;
        this.local = local;
        broker.calls().serve(ReadTerms.class, Access.NODE, (call, caller) -> read(call));
        broker.health().register(this::report);
    }

    private Terms read(ReadTerms call) {
        if (!broker.isCurrent(broker.view())) {
            throw new Refusal("Broker " + broker.brokerId() + " is starting; ask again.");
        }
        return local.of(broker.view().chosen(call.link()));
    }

    void refresh(List<Link> links) {
        List<Link> mirrored =
                links.stream().filter(link -> link.phase().mirrors()).toList();
        writers.keySet()
                .retainAll(mirrored.stream().map(link -> link.spec().id()).toList());
        for (Link link : mirrored) {
            broker.network()
                    .call(Address.peer(link.spec()), new ReadTerms(link.name()), TIMEOUT)
                    .thenAccept(terms -> writers.put(link.spec().id(), terms));
        }
    }

    private void report(Link link, Health.Report report) {
        Terms writer = writers.get(link.spec().id());
        if (writer != null && link.phase().mirrors()) {
            report.problems().addAll(local.of(link).shortOf(writer));
        }
        if (broker.isDriver() && link.state().inOffice()) {
            reportTokens(link, report);
        }
    }

    /** A token is signed with a secret of the cluster that issued it, and only there is it renewed or withdrawn. */
    private void reportTokens(Link link, Health.Report report) {
        AccessScope scope = new AccessScope(link.spec(), broker.links(), Set.of());
        List<String> owners = broker.view().image().delegationTokens().tokens().values().stream()
                .map(DelegationTokenData::tokenInformation)
                .filter(token -> token.expiryTimestamp() > System.currentTimeMillis())
                .map(token -> token.owner().getName())
                .filter(scope::coversUser)
                .distinct()
                .toList();
        if (!owners.isEmpty()) {
            report.problems()
                    .add(
                            new Problem(
                                    "delegation-tokens",
                                    true,
                                    "The delegation tokens of " + Names.some(owners)
                                            + " do not cross over, so the standby refuses their logins.",
                                    "Give those applications SCRAM users and expire the tokens, or exclude their owners from the link."));
        }
    }
}
