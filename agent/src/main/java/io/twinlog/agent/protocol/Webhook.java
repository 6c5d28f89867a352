package io.twinlog.agent.protocol;

import io.twinlog.agent.NodeSettings;
import io.twinlog.agent.broker.Health;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Loop;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.report.Problem;
import io.twinlog.core.store.Json;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Posts a link's events to the operator's URL, in order. No flip waits for it. The URL may be a secret, so no message has it. */
final class Webhook {
    static final Duration RETRY_PAUSE = Duration.ofSeconds(5);
    static final Duration PATIENCE = Duration.ofMinutes(10);

    private static final Logger LOG = LoggerFactory.getLogger(Webhook.class);
    private static final int TIMEOUT_MS = 5000;
    private static final int MOST_EVENTS = 100;

    /** @param text for chat services, which show a field of that name */
    record Message(
            String id,
            String time,
            String clusterId,
            String link,
            int generation,
            String kind,
            String summary,
            @Nullable Boolean lossless,
            String text) {}

    private record Waiting(Message message, long untilNanos, CompletableFuture<Done> ended) {}

    private final Supplier<Map<String, String>> settings;
    private final String clusterId;
    private final Loop loop;
    private final Deque<Waiting> waiting = new ArrayDeque<>();
    /** An event is recorded again until the history has it, and when its report gains something. */
    private final Deque<Waiting> known = new ArrayDeque<>();

    private volatile @Nullable String failure;

    Webhook(Supplier<Map<String, String>> settings, String clusterId, Loop loop) {
        this.settings = settings;
        this.clusterId = clusterId;
        this.loop = loop;
    }

    boolean isSet() {
        return settings.get().containsKey(NodeSettings.WEBHOOK_URL);
    }

    Message messageOf(Event event) {
        FlipReport report = event.report();
        Boolean lossless =
                report != null && report.kind() == FlipReport.Kind.FAILOVER ? Boolean.valueOf(report.lossless()) : null;
        return new Message(
                // A verdict that is withdrawn must not pass for a repeat.
                clusterId + "/" + event.id() + (Boolean.TRUE.equals(lossless) ? "/lossless" : ""),
                Instant.ofEpochMilli(event.timeMs()).toString(),
                clusterId,
                event.link(),
                event.generation(),
                event.kind(),
                event.summary(),
                lossless,
                "Twinlog link %s, cluster %s: %s".formatted(event.link(), clusterId, event.summary()));
    }

    /** Ends once it has arrived or is given up. */
    CompletableFuture<Done> tell(Message message) {
        return CompletableFuture.supplyAsync(() -> add(message), loop).thenCompose(ended -> ended);
    }

    void report(Link link, Health.Report report) {
        String cause = failure;
        if (cause != null) {
            report.problems()
                    .add(new Problem(
                            "webhook-failing",
                            false,
                            "The webhook could not be called (" + cause + ").",
                            "Check the receiver, and the webhook settings of the brokers' agents."));
        }
    }

    private CompletableFuture<Done> add(Message message) {
        for (Waiting told : known) {
            if (told.message().id().equals(message.id())) {
                return told.ended();
            }
        }
        boolean idle = waiting.isEmpty();
        Waiting added = new Waiting(message, loop.nanos() + PATIENCE.toNanos(), new CompletableFuture<>());
        known.add(added);
        waiting.add(added);
        Stream.of(known, waiting)
                .filter(queue -> queue.size() > MOST_EVENTS)
                .forEach(queue -> queue.remove().ended().complete(Done.DONE));
        if (idle) {
            deliver();
        }
        return added.ended();
    }

    private void deliver() {
        for (Waiting next = waiting.peek(); next != null; next = waiting.peek()) {
            failure = attempt(next.message());
            if (failure != null && next.untilNanos() - loop.nanos() > 0) {
                loop.schedule(RETRY_PAUSE, this::deliver);
                return;
            }
            if (failure != null) {
                LOG.warn(
                        "The webhook was not told of an event: kind={} cause={}",
                        next.message().kind(),
                        failure);
            }
            waiting.remove().ended().complete(Done.DONE);
        }
        failure = null;
    }

    /** Returns why it failed. */
    private @Nullable String attempt(Message message) {
        try {
            Map<String, String> now = settings.get();
            int status = now.containsKey(NodeSettings.WEBHOOK_URL) ? post(now, message) : HttpURLConnection.HTTP_OK;
            return status / 100 == 2 ? null : "it answered with status " + status;
        } catch (IOException | RuntimeException e) {
            return e.getClass().getSimpleName();
        }
    }

    private static int post(Map<String, String> settings, Message message) throws IOException {
        var http = (HttpURLConnection) URI.create(settings.getOrDefault(NodeSettings.WEBHOOK_URL, ""))
                .toURL()
                .openConnection();
        try {
            if (http instanceof HttpsURLConnection https) {
                try (DefaultSslEngineFactory tls = new DefaultSslEngineFactory()) {
                    tls.configure(new ConfigDef().withClientSslSupport().parse(settings));
                    https.setSSLSocketFactory(new LimitedSockets(
                            tls.sslContext().getSocketFactory(), tls.createClientSslEngine("", 0, "")));
                }
            }
            http.setConnectTimeout(TIMEOUT_MS);
            http.setReadTimeout(TIMEOUT_MS);
            http.setInstanceFollowRedirects(false);
            http.setRequestProperty("Content-Type", "application/json");
            Optional.ofNullable(settings.get(NodeSettings.WEBHOOK_AUTHORIZATION))
                    .ifPresent(value -> http.setRequestProperty("Authorization", value));
            http.setDoOutput(true);
            http.getOutputStream().write(Json.write(message).getBytes(StandardCharsets.UTF_8));
            return http.getResponseCode();
        } finally {
            http.disconnect();
        }
    }
}
