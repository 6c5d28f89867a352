package io.twinlog.agent.protocol;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Attachments;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.Event;
import io.twinlog.core.store.Json;
import io.twinlog.core.sync.Digest;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps each of the webhook's messages with its link until it has arrived, so that the next driver sends what this one could not. */
final class UnsentEvents {
    static final Duration EVERY = Duration.ofSeconds(5);

    private static final Logger LOG = LoggerFactory.getLogger(UnsentEvents.class);
    private static final String PREFIX = "unsent.";

    private final Broker broker;
    private final Webhook webhook;
    private final Set<String> sending = ConcurrentHashMap.newKeySet();

    UnsentEvents(Broker broker, Webhook webhook) {
        this.broker = broker;
        this.webhook = webhook;
    }

    /** Ends once the message is stored, or cannot be. It is sent meanwhile. */
    CompletableFuture<?> tell(Event event) {
        Webhook.Message message = webhook.messageOf(event);
        CompletableFuture<Done> ended = webhook.tell(message);
        String key = PREFIX + Digest.of(message.id() + message.lossless()).substring(0, 20);
        return CompletableFuture.runAsync(
                        () -> {
                            if (webhook.isSet() && !ended.isDone()) {
                                store(message.link(), key, Json.write(message));
                                send(key, message);
                            }
                        },
                        broker.threads().workers())
                .exceptionally(failure -> {
                    LOG.debug("An event for the webhook was not stored: {}", Futures.message(failure));
                    return null;
                });
    }

    void tend() {
        if (broker.isDriver()) {
            LinkView view = broker.view();
            view.links().stream()
                    .flatMap(link -> Attachments.all(view, link, PREFIX, Webhook.Message.class).entrySet().stream())
                    .sorted(Comparator.comparing(
                            stored -> Instant.parse(stored.getValue().time())))
                    .forEachOrdered(stored -> send(stored.getKey(), stored.getValue()));
        }
    }

    private void send(String key, Webhook.Message message) {
        if (sending.add(key)) {
            webhook.tell(message)
                    .thenRunAsync(
                            () -> store(message.link(), key, ""),
                            broker.threads().workers())
                    .whenComplete((removed, failure) -> sending.remove(key));
        }
    }

    private void store(String name, String key, String json) {
        Link link = broker.view().link(name);
        if (link != null) {
            Attachments.store(broker, link, Map.of(key, json));
        }
    }
}
