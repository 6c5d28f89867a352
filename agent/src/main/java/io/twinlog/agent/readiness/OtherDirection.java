package io.twinlog.agent.readiness;

import io.twinlog.agent.Agent;
import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.Health;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.readiness.Expiry;
import io.twinlog.core.sync.LinkSize;
import io.twinlog.witness.TlsSettings;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.errors.InvalidConfigurationException;

/**
 * Has {@code check} try the other direction: whatever lets an application, or the link, work one way is compared or
 * tried the other way. The work is done ahead, so that no status waits for a silent address.
 */
public final class OtherDirection implements Component {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /** After a try that went well. One that did not is repeated at once, so that its problem goes with its cause. */
    private static final Duration CONNECT_EVERY = Duration.ofSeconds(5);

    private static final Duration CONTROLLERS_EVERY = Duration.ofSeconds(30);

    private final Broker broker;
    private final Stores stores = new Stores();
    private final LocalTerms terms;
    private final Likeness likeness;
    private final WayBack wayBack;
    private final FreshConnections connections;
    private final ControllerCertificates controllers;
    private final Map<LinkSpec, FreshConnections.Outcome> outcomes = new ConcurrentHashMap<>();
    private final Map<LinkSpec, Long> dueNanos = new HashMap<>();
    private volatile List<Expiry> expiries = List.of();

    public OtherDirection(Broker broker) {
        this.broker = broker;
        terms = new LocalTerms(broker, stores);
        likeness = new Likeness(broker, terms);
        wayBack = new WayBack(broker);
        connections = new FreshConnections(broker);
        controllers = new ControllerCertificates(broker, terms, stores);
        broker.health().register(this::report);
    }

    @Override
    public void start() {
        broker.threads().repeat("likeness", PAUSE, () -> {
            likeness.refresh(broker.links());
            wayBack.refresh(broker.links());
        });
        broker.threads().repeat("fresh-connections", PAUSE, this::tryConnections);
        broker.threads().repeat("controller-certificates", CONTROLLERS_EVERY, controllers::refresh);
    }

    private void tryConnections() {
        List<LinkSpec> links = broker.links().stream().map(Link::spec).toList();
        outcomes.keySet().retainAll(links);
        dueNanos.keySet().retainAll(links);
        for (LinkSpec link : links) {
            long now = System.nanoTime();
            if (now - dueNanos.getOrDefault(link, now) >= 0) {
                expiries = ownExpiries();
                FreshConnections.Outcome outcome = connections.tryAll(link);
                outcomes.put(link, outcome);
                dueNanos.put(link, now + (outcome.problems().isEmpty() ? CONNECT_EVERY.toNanos() : 0));
            }
        }
    }

    private List<Expiry> ownExpiries() {
        Map<String, Map<String, ?>> byUse = new TreeMap<>();
        terms.protocols().forEach((listener, protocol) -> {
            if (protocol.name.endsWith("SSL")) {
                byUse.put("of the listener " + listener, terms.settingsOf(listener));
            }
        });
        byUse.put("in peer.ssl.keystore", Agent.settings().peer());
        byUse.put("in witness.ssl.keystore", witnessStores());
        List<Expiry> all = new ArrayList<>();
        byUse.forEach((use, settings) -> {
            Stores.Contents contents = stores.of(settings);
            all.addAll(Chains.expiries(use, contents.presented(), contents.trusted()));
        });
        return all;
    }

    /** Empty if a file cannot be read, which the next connection reports. */
    private static Map<String, String> witnessStores() {
        try {
            return TlsSettings.forKafka(Agent.settings().witness());
        } catch (InvalidConfigurationException e) {
            return Map.of();
        }
    }

    private void report(Link link, Health.Report report) {
        List<Expiry> all = new ArrayList<>(expiries);
        all.addAll(controllers.expiries());
        FreshConnections.Outcome outcome = outcomes.get(link.spec());
        if (outcome != null) {
            report.problems().addAll(outcome.problems());
            all.addAll(Chains.expiries(
                    "of the witness",
                    outcome.witness(),
                    stores.of(witnessStores()).trusted()));
        }
        Instant now = Instant.now();
        all.forEach(expiry -> expiry.problem(now).ifPresent(report.problems()::add));
        if (broker.isDriver()) {
            LinkSize.of(broker.topics(link.name())).problem().ifPresent(report.problems()::add);
            Reconcilers.problem(broker.view().image(), link, now.toEpochMilli()).ifPresent(report.problems()::add);
        }
    }
}
