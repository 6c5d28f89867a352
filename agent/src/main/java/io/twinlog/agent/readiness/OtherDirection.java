package io.twinlog.agent.readiness;

import io.twinlog.agent.Agent;
import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.Health;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.readiness.Expiry;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Has {@code check} try the other direction: whatever lets an application, or the link, work one way is compared or
 * tried the other way. The work is done ahead, so that no status waits for a silent address.
 */
public final class OtherDirection implements Component {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /** After a try that went well. One that did not is repeated at once, so that its problem goes with its cause. */
    private static final Duration CONNECT_EVERY = Duration.ofSeconds(5);

    private final Broker broker;
    private final Stores stores = new Stores();
    private final LocalTerms terms;
    private final Likeness likeness;
    private final WayBack wayBack;
    private final FreshConnections connections;
    private final Map<LinkSpec, FreshConnections.Outcome> outcomes = new ConcurrentHashMap<>();
    private final Map<LinkSpec, Long> dueNanos = new HashMap<>();
    private volatile Map<String, List<Certificate>> presented = Map.of();

    public OtherDirection(Broker broker) {
        this.broker = broker;
        terms = new LocalTerms(broker, stores);
        likeness = new Likeness(broker, terms);
        wayBack = new WayBack(broker);
        connections = new FreshConnections(broker);
        broker.health().register(this::report);
    }

    @Override
    public void start() {
        broker.threads().repeat("likeness", PAUSE, () -> {
            likeness.refresh(links());
            wayBack.refresh(links());
        });
        broker.threads().repeat("fresh-connections", PAUSE, this::tryConnections);
    }

    /** A peer with an earlier release refuses the calls, which leaves nothing to report. */
    private List<Link> links() {
        return broker.view().protocol() >= ProtocolVersion.THIRD ? broker.links() : List.of();
    }

    private void tryConnections() {
        List<LinkSpec> links = links().stream().map(Link::spec).toList();
        outcomes.keySet().retainAll(links);
        dueNanos.keySet().retainAll(links);
        for (LinkSpec link : links) {
            long now = System.nanoTime();
            if (now - dueNanos.getOrDefault(link, now) >= 0) {
                presented = ownCertificates();
                FreshConnections.Outcome outcome = connections.tryAll(link);
                outcomes.put(link, outcome);
                dueNanos.put(link, now + (outcome.problems().isEmpty() ? CONNECT_EVERY.toNanos() : 0));
            }
        }
    }

    /** By their use. */
    private Map<String, List<Certificate>> ownCertificates() {
        Map<String, List<Certificate>> all = new TreeMap<>();
        terms.protocols().forEach((listener, protocol) -> {
            if (protocol.name.endsWith("SSL")) {
                all.put(
                        "of the listener " + listener,
                        stores.of(terms.settingsOf(listener)).presented());
            }
        });
        all.put("in peer.ssl.keystore", stores.of(Agent.settings().peer()).presented());
        all.put("in witness.ssl.keystore", stores.of(Agent.settings().witness()).presented());
        return all;
    }

    private void report(Link link, Health.Report report) {
        Map<String, List<Certificate>> certificates = new TreeMap<>(presented);
        FreshConnections.Outcome outcome = outcomes.get(link.spec());
        if (outcome != null) {
            report.problems().addAll(outcome.problems());
            certificates.put("of the witness", outcome.witness());
        }
        certificates.forEach((use, chain) -> chain.forEach(certificate -> {
            if (certificate instanceof X509Certificate dated) {
                new Expiry(
                                dated.getSubjectX500Principal().getName(),
                                use,
                                dated.getNotAfter().toInstant())
                        .problem(Instant.now())
                        .ifPresent(report.problems()::add);
            }
        }));
    }
}
