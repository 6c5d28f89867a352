package io.twinlog.agent.mirror.replicas;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.mirror.copy.Sources;
import io.twinlog.agent.mirror.copy.Tap;
import io.twinlog.agent.mirror.writer.SourceLogs;
import io.twinlog.client.Endpoint;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * On the standby: tells the writer's {@code LostTails} once a copy's followers hold a prefix of its log too, or have a note.
 * An alignment does not wait for them, so that a dead follower keeps no record from crossing.
 */
public final class Assurances {
    public static final Duration EVERY = Duration.ofMillis(500);

    private Assurances() {}

    /** Blocks. What fails is sent again the next time. */
    public static void send(Broker broker, Link link, Collection<Copy> copies) {
        Map<Endpoint, Map<Tap, Sources.Route>> bySource = new HashMap<>();
        for (Copy copy : copies) {
            Tap tap = copy.tap();
            if (tap != null && copy.isDoubted() && tap.feed().isAnswering() && copy.leader.speaksForAll()) {
                bySource.computeIfAbsent(tap.route().endpoint(), source -> new LinkedHashMap<>())
                        .put(tap, tap.route());
            }
        }
        CompletableFuture.allOf(bySource.values().stream()
                        .map(routes -> CompletableFuture.runAsync(
                                () -> send(broker, link, routes),
                                broker.threads().workers()))
                        .toArray(CompletableFuture[]::new))
                .exceptionally(failure -> null)
                .join();
    }

    private static void send(Broker broker, Link link, Map<Tap, Sources.Route> routes) {
        broker.service(Absences.class).noteUnseen(link, routes.keySet());
        Iterator<SourceLogs.@Nullable SourceLog> logs = Sources.describe(
                        broker, link.spec(), routes, tap -> tap.copy().leader)
                .logs()
                .iterator();
        for (Tap tap : routes.keySet()) {
            SourceLogs.SourceLog source = logs.next();
            if (source != null && !source.inDoubt()) {
                tap.copy().assured(tap);
            }
        }
    }
}
