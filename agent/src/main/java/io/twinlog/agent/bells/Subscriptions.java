package io.twinlog.agent.bells;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.network.Pipelining;
import io.twinlog.core.producers.Recent;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.GetTelemetrySubscriptionsResponseData;
import org.apache.kafka.common.message.PushTelemetryRequestData;
import org.apache.kafka.common.message.PushTelemetryResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.GetTelemetrySubscriptionsRequest;
import org.apache.kafka.common.requests.GetTelemetrySubscriptionsResponse;
import org.apache.kafka.common.requests.PushTelemetryRequest;
import org.apache.kafka.common.requests.PushTelemetryResponse;
import org.apache.kafka.network.Request;

/**
 * Has a Java client say when it closes, by a telemetry subscription of one metric. Its pushes show that it
 * lives while it has nothing to write, and the last one comes as {@code close()} begins. An operator's own subscription takes
 * precedence, and is only watched.
 */
final class Subscriptions {
    /** Only producers have it, so any other's pushes are empty. */
    private static final String METRIC = "org.apache.kafka.producer.connection.creation.total";

    private static final Duration KAFKAS_INTERVAL = Duration.ofMinutes(5);
    /** A keeper takes two or three requests for a sign of life. */
    private static final int PUSHES_A_HOLD = 5;
    /** Longer than a socket stays idle, so that a client which is not called keeps none to the standby for it. */
    private static final Duration SPARED_INTERVAL = Duration.ofDays(1);

    private static final int MAX_SPARED = 100_000;

    private final Broker broker;
    private final Function<Request, Duration> holds;
    private final Predicate<Request> hushes;
    private final BiConsumer<Request, Boolean> pulses;
    private final BooleanSupplier callsConsumers;
    /** The instances that have turned out to be of no kind that is called. */
    private final Recent<Uuid, Boolean> spared = new Recent<>(MAX_SPARED);

    private volatile int id;

    /**
     * @param holds zero if no client of the request's listener is called
     * @param hushes whether clients are about to be called. One whose pushes go on could never be rung
     * @param pulses hears of each sign from a client that has a subscription, and whether it may be closing
     */
    Subscriptions(
            Broker broker,
            Function<Request, Duration> holds,
            Predicate<Request> hushes,
            BiConsumer<Request, Boolean> pulses,
            BooleanSupplier callsConsumers) {
        this.broker = broker;
        this.holds = holds;
        this.hushes = hushes;
        this.pulses = pulses;
        this.callsConsumers = callsConsumers;
    }

    /** Our ID changes with the operator's subscriptions. Kafka then gets the next push, and has its client subscribe anew. */
    void refresh() {
        int sum = METRIC.hashCode();
        if (hasPlugIn()) {
            for (String name : broker.server().clientMetricsManager().listClientMetricsResources()) {
                sum += broker.server()
                        .metadataCache()
                        .config(new ConfigResource(ConfigResource.Type.CLIENT_METRICS, name))
                        .hashCode();
            }
        }
        id = sum;
    }

    private boolean hasPlugIn() {
        return broker.server().clientMetricsManager().isTelemetryExporterConfigured();
    }

    private boolean concerns(Request request) {
        return !holds.apply(request).isZero()
                && !Clients.isTool(request.context())
                && !Clients.isFrameworkAdmin(request.context());
    }

    /** Kafka offers telemetry only with a plug-in, and a client that once finds none never asks again. */
    void offer(Request request, ApiVersionsResponseData answer) {
        ApiVersionsRequestData hello = request.body(ApiVersionsRequest.class).data();
        if (answer.errorCode() == Errors.NONE.code()
                && answer.apiKeys().find(ApiKeys.PUSH_TELEMETRY.id) == null
                && Clients.heedsBells(hello)
                && concerns(request)) {
            answer.apiKeys().add(ApiVersionsResponse.toApiVersion(ApiKeys.GET_TELEMETRY_SUBSCRIPTIONS));
            answer.apiKeys().add(ApiVersionsResponse.toApiVersion(ApiKeys.PUSH_TELEMETRY));
        }
    }

    /**
     * Returns whether it has answered.
     *
     * @param consumer whether its client is known to be one, whose {@code close()} does not wait for ever
     */
    boolean subscribes(Request request, boolean consumer) {
        if (!Clients.heedsBells(request.context()) || !concerns(request)) {
            return false;
        }
        Uuid instance = instance(request);
        boolean first = instance.equals(Uuid.ZERO_UUID);
        if (isSpared(request)) {
            if (!hasPlugIn()) {
                answer(request, nothingFor(instance, SPARED_INTERVAL));
            }
            return !hasPlugIn();
        }
        if (!first && hushes.test(request)) {
            answer(request, nothingFor(instance, Seats.CALL));
            return true;
        }
        if (!first && !consumer) {
            // One that began to close between two subscriptions would not say so, and push for ever.
            pulses.accept(request, true);
        }
        if (hasPlugIn()) {
            return false;
        }
        answer(request, nothingFor(first ? Uuid.randomUuid() : instance, KAFKAS_INTERVAL));
        return true;
    }

    private static AbstractResponse nothingFor(Uuid instance, Duration time) {
        return new GetTelemetrySubscriptionsResponse(new GetTelemetrySubscriptionsResponseData()
                .setClientInstanceId(instance)
                .setPushIntervalMs((int) time.toMillis()));
    }

    /** For Kafka's answer, or the blank one of {@link #subscribes}. */
    AbstractResponse subscribed(Request request, AbstractResponse response) {
        var answer = (GetTelemetrySubscriptionsResponseData) response.data();
        Duration hold = holds.apply(request);
        if (hold.isZero() || !Clients.heedsBells(request.context()) || !concerns(request)) {
            return response;
        }
        if (answer.errorCode() == Errors.THROTTLING_QUOTA_EXCEEDED.code()) {
            // It would ask again at our short interval, for as long as Kafka's lasts.
            return nothingFor(instance(request), KAFKAS_INTERVAL);
        }
        if (answer.errorCode() != Errors.NONE.code() || isSpared(request)) {
            return response;
        }
        if (!answer.requestedMetrics().isEmpty()) {
            pulses.accept(request, false);
        } else if (answer.pushIntervalMs() != Seats.CALL.toMillis()) {
            answer.setSubscriptionId(id)
                    .setRequestedMetrics(List.of(METRIC))
                    .setAcceptedCompressionTypes(List.of())
                    .setPushIntervalMs((int) hold.toMillis() / PUSHES_A_HOLD);
        }
        return response;
    }

    private boolean isSpared(Request subscription) {
        return !callsConsumers.getAsBoolean() && spared.get(instance(subscription)) != null;
    }

    private static Uuid instance(Request request) {
        return request.body(GetTelemetrySubscriptionsRequest.class).data().clientInstanceId();
    }

    /**
     * Returns whether it has answered.
     *
     * @param pause for how long its client should shun this connection, so that it pushes on an idle one; mostly zero
     */
    boolean pushes(Request request, Supplier<Duration> pause) {
        if (!Clients.heedsBells(request.context()) || !concerns(request)) {
            return false;
        }
        PushTelemetryRequestData push = request.body(PushTelemetryRequest.class).data();
        boolean ours = push.subscriptionId() == id;
        boolean spares = ours && !isProducers(request) && !callsConsumers.getAsBoolean();
        if (spares) {
            spared.put(push.clientInstanceId(), true);
        } else {
            pulses.accept(request, push.terminating());
        }
        if (ours) {
            int pauseMs = push.terminating() ? 0 : (int) pause.get().toMillis();
            // At this error it subscribes again at once, and so finds the connection throttled or is told to wait.
            Errors error =
                    pauseMs == 0 && !spares && !hushes.test(request) ? Errors.NONE : Errors.UNKNOWN_SUBSCRIPTION_ID;
            answer(
                    request,
                    new PushTelemetryResponse(new PushTelemetryResponseData()
                            .setErrorCode(error.code())
                            .setThrottleTimeMs(pauseMs)));
        }
        return ours;
    }

    boolean isProducers(Request push) {
        PushTelemetryRequestData data = push.body(PushTelemetryRequest.class).data();
        return data.subscriptionId() == id && data.metrics().hasRemaining();
    }

    private void answer(Request request, AbstractResponse answer) {
        if (Pipelining.waitingBefore(request) > 0) {
            // Or the writes behind it would wait until those before it have reached the standby.
            Pipelining.readPast(broker.requests().apis().requestChannel(), request);
        }
        broker.requests().respond(request, answer);
    }
}
