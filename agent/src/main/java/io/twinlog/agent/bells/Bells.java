package io.twinlog.agent.bells;

import io.twinlog.agent.bells.ReportClients.Kind;
import io.twinlog.agent.bells.ReportClients.Who;
import io.twinlog.agent.bells.ReportPulses.Pulse;
import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.Write;
import io.twinlog.core.call.Loop;
import io.twinlog.core.link.Phase;
import io.twinlog.core.producers.Recent;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/**
 * Calls Java clients out of a region that has gone silent. Each keeps two or three sockets to one broker of the standby, its keeper.
 * The writer's brokers lure it there. docs/contributing/moving-clients.md explains the sockets.
 */
public final class Bells {
    private static final Duration SETTING_PAUSE = Duration.ofSeconds(2);
    /** The first greeting that names the node which was dialled. Kafka 4.3 does not know it. */
    private static final short NAMING_VERSION = 5;
    /** A Java producer with such a request timeout has the manual's settings. */
    private static final int SHORT_TIMEOUT_MS = 10_000;
    /** A batch that has waited longer may be near the end of its time. */
    private static final long PROMPT_NANOS = Duration.ofSeconds(1).toNanos();

    private static final int MAX_CONNECTIONS = 100_000;
    private static final int REQUESTS_TO_BOOTSTRAP = 20;
    /** A greeting that is kept stays in memory, and a client can pad it. */
    private static final int LONGEST_GREETING_BYTES = 1024;

    private static final Duration FETCHING_PAUSE = Duration.ofMillis(200);
    private static final Duration LONGEST_LURE = Duration.ofSeconds(2);
    private static final Duration IDLE_PAUSE = Duration.ofSeconds(1);

    private final Broker broker;
    private final Function<String, Sight> sights;
    private final Supplier<Duration> setting;
    private final BooleanSupplier consumersSetting;
    private final Loop loop;
    private final Arrivals arrivals;
    private final BootstrapSockets bootstrapSockets;
    private final Subscriptions subscriptions;
    private final Keepers keepers;
    private final Map<String, Pulses> pulses = new ConcurrentHashMap<>();
    private final Map<String, Sightings> sightings = new ConcurrentHashMap<>();
    /** Their connections that may never carry a write. */
    private final Recent<String, Boolean> producers = new Recent<>(MAX_CONNECTIONS);

    private volatile Duration quiet = Duration.ZERO;
    private volatile boolean callsConsumers;

    /**
     * @param sights by a listener's name
     * @param setting for how long a client that sends nothing is held; zero turns all of this off. It may block
     * @param consumersSetting whether consumers are called too. It may block
     */
    public Bells(
            Broker broker,
            Function<String, Sight> sights,
            Supplier<Duration> setting,
            BooleanSupplier consumersSetting) {
        this.broker = broker;
        this.sights = sights;
        loop = broker.threads().loop("bells");
        arrivals = new Arrivals(broker);
        bootstrapSockets = new BootstrapSockets(loop);
        subscriptions = new Subscriptions(broker, this::hold, this::hushes, this::pulse, () -> callsConsumers);
        keepers = new Keepers(broker, sights, () -> quiet, this::newKeeper);
        this.setting = setting;
        this.consumersSetting = consumersSetting;
    }

    public void register() {
        if (ApiKeys.API_VERSIONS.latestVersion() >= NAMING_VERSION) {
            readSettings();
            broker.threads().repeat("bells-setting", SETTING_PAUSE, this::readSettings);
        }
        for (ApiKeys api : ApiKeys.values()) {
            broker.requests().before(api, this::intercept);
        }
        broker.requests().hold(ApiKeys.METADATA, (request, response) -> prolong(request));
        broker.requests().after(ApiKeys.METADATA, this::describe);
        broker.requests().after(ApiKeys.PRODUCE, this::acknowledge);
        broker.requests().after(ApiKeys.API_VERSIONS, (request, response) -> {
            subscriptions.offer(request, (ApiVersionsResponseData) response.data());
            return response;
        });
        broker.requests().after(ApiKeys.GET_TELEMETRY_SUBSCRIPTIONS, subscriptions::subscribed);
        keepers.register();
    }

    private void readSettings() {
        subscriptions.refresh();
        callsConsumers = consumersSetting.getAsBoolean();
        quiet = setting.get();
    }

    private Duration hold(Request request) {
        Duration hold = quiet;
        return hold.isZero() || sights.apply(listener(request)).links().isEmpty() ? Duration.ZERO : hold;
    }

    private boolean hushes(Request request) {
        Sight now = sights.apply(listener(request));
        return !now.peerAnswers()
                && (keepers.isCalling(listener(request))
                        || now.links().stream().anyMatch(link -> link.phase() == Phase.PROMOTING));
    }

    private void pulse(Request request, boolean closes) {
        Who who = on(request);
        pulses.computeIfAbsent(listener(request), name -> new Pulses(broker, name, () -> sights.apply(name), loop))
                .heard(new Pulse(
                        name(request),
                        who == null ? -1 : who.producerId(),
                        request.header().correlationId(),
                        closes));
    }

    /** Whether a consumer was lured to this connection. Its requests for a leader are then no reason to hang up. */
    public boolean isDoor(Request request) {
        return keepers.isDoor(request);
    }

    /** Clients with one ID behind one address share it. */
    static long name(Request request) {
        String name = Clients.id(request.context()) + "@"
                + request.context().clientAddress().getHostAddress();
        return UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
    }

    static String listener(Request request) {
        return request.context().listenerName.value();
    }

    private boolean intercept(Request request) {
        if (quiet.isZero()) {
            // A client that was lured just before the switch must not be served under a made-up ID.
            return !keepers.isEmpty()
                    && request.body() instanceof ApiVersionsRequest hello
                    && greet(request, hello.data());
        }
        ApiKeys api = request.header().apiKey();
        switch (api) {
            case API_VERSIONS -> {
                return greet(request, request.body(ApiVersionsRequest.class).data());
            }
            case METADATA -> {
                keepers.asks(request);
                return false;
            }
            case FIND_COORDINATOR -> {
                return false;
            }
            case GET_TELEMETRY_SUBSCRIPTIONS -> {
                return subscriptions.subscribes(request, isConsumer(request));
            }
            case PUSH_TELEMETRY -> {
                if (subscriptions.isProducers(request)) {
                    producers.put(request.context().connectionId, true);
                }
                return subscriptions.pushes(request, () -> pauseOfPushes(request));
            }
            case INIT_PRODUCER_ID -> {
                producers.put(request.context().connectionId, true);
                return arrivals.refuses(request);
            }
            case PRODUCE -> {
                return writes(request);
            }
            default -> bootstrapSockets.isInUse(request.context().connectionId);
        }
        return switch (api) {
            case FETCH -> callsConsumers && fetches(request);
            case OFFSET_FOR_LEADER_EPOCH, LIST_OFFSETS -> keepers.mayBeDoor(request);
            case ADD_PARTITIONS_TO_TXN, ADD_OFFSETS_TO_TXN, END_TXN -> arrivals.refuses(request);
            case TXN_OFFSET_COMMIT -> commits(request);
            default -> false;
        };
    }

    private boolean greet(Request request, ApiVersionsRequestData hello) {
        String listener = listener(request);
        if (request.header().apiVersion() < NAMING_VERSION
                || !Clients.heedsBells(hello)
                || sights.apply(listener).links().isEmpty()) {
            return false;
        }
        Greeting greeting = new KeptGreeting(
                broker.requests(),
                request,
                name(request),
                hello.nodeId(),
                // A listener of several links shows one ID for both clusters.
                sights.apply(listener).links().size() == 1 && broker.clusterId().equals(hello.clusterId()));
        if (request.sizeInBytes() > LONGEST_GREETING_BYTES) {
            boolean lured = Seats.isLure(greeting.node());
            if (lured) {
                greeting.hangUp();
            }
            return lured;
        }
        if (greeting.node() != broker.brokerId() && keepers.of(listener).seats.greet(greeting, System.nanoTime())) {
            return true;
        }
        if (greeting.node() >= 0) {
            arrivals.greeted(greeting);
            keepers.of(listener).greeted(request, greeting.node());
        } else if (greeting.correlation() < REQUESTS_TO_BOOTSTRAP
                && !quiet.isZero()
                && !Clients.isTool(request.context())
                && !Clients.isFrameworkAdmin(request.context())) {
            // By then a client that is at work has been seen for long enough to be wanted.
            closeLater(listener, greeting, quiet.plusSeconds(3));
        }
        return false;
    }

    private void closeLater(String listener, Greeting greeting, Duration delay) {
        bootstrapSockets.closeAfter(delay, greeting, () -> {
            Sight now = sights.apply(listener);
            return now.links().stream()
                    .allMatch(link ->
                            link.state().order() == null && (now.written().contains(link) || now.peerAnswers()));
        });
    }

    private Keeper newKeeper(String listener) {
        return new Keeper(
                broker, listener, () -> sights.apply(listener), () -> quiet, loop, (backDoor, coordinators) -> {
                    arrivals.opened(backDoor, coordinators);
                    closeLater(listener, backDoor, Seats.CALL.plusSeconds(3));
                });
    }

    /** Null for a connection that has carried no write or fetch. */
    private @Nullable Who on(Request request) {
        Sightings seen = sightings.get(listener(request));
        return seen == null ? null : seen.on(request);
    }

    private boolean isProducers(Request request) {
        return producers.get(request.context().connectionId) != null;
    }

    private boolean isConsumer(Request request) {
        Who who = on(request);
        return who == null ? isDoor(request) : who.kind() == Kind.CONSUMER;
    }

    /** Zero unless a push's consumer should move its pushes to its door. */
    private Duration pauseOfPushes(Request request) {
        Sightings seen = sightings.get(listener(request));
        Grant grant = seen == null ? null : seen.grant(new Who(name(request), -1, Kind.CONSUMER));
        Who who = on(request);
        // Where both clusters write, each would send it to the other.
        if (grant == null
                || (who == null ? isProducers(request) : who.kind() != Kind.CONSUMER)
                || sights.apply(listener(request)).standsBy()
                || !isCalm(request)
                || !grant.movesPushes()) {
            return Duration.ZERO;
        }
        if (who != null) {
            return FETCHING_PAUSE;
        }
        // It would be left idle, and after a knock the consumer could ask there.
        bootstrapSockets.closeAfter(
                IDLE_PAUSE, new KeptGreeting(broker.requests(), request, name(request), -1, true), () -> true);
        return IDLE_PAUSE;
    }

    /** Null unless the request's listener has followed a link. */
    private @Nullable Sightings sightings(Request request) {
        String listener = listener(request);
        Sightings known = sightings.get(listener);
        return known != null || sights.apply(listener).links().isEmpty()
                ? known
                : sightings.computeIfAbsent(
                        listener, name -> new Sightings(broker, name, () -> sights.apply(name), () -> quiet, loop));
    }

    private boolean writes(Request request) {
        Sightings seen = sightings(request);
        if (seen == null) {
            return false;
        }
        Write write = broker.writes().of(request).read(broker.view());
        if (write.producerId() < 0) {
            // Closing its socket could double it. Any other may have been lured to a bootstrap socket with the back
            // door's ID.
            bootstrapSockets.isInUse(request.context().connectionId);
        }
        if (Clients.isJava(write.client()) && write.timeoutMs() <= SHORT_TIMEOUT_MS) {
            return false;
        }
        if (!Clients.heedsBells(write.client())) {
            seen.saw(request, Kind.UNTESTED, -1, null);
        } else if (write.producerId() < 0) {
            seen.saw(request, Kind.PLAIN, -1, null);
        } else {
            seen.saw(request, Kind.IDEMPOTENT, write.producerId(), write.transactionalId());
        }
        return false;
    }

    private boolean commits(Request request) {
        Sightings seen = sightings(request);
        if (seen != null && Clients.heedsBells(request.context())) {
            seen.sawOffsets(
                    request, request.body(TxnOffsetCommitRequest.class).data().producerId());
        }
        return arrivals.refuses(request);
    }

    private boolean fetches(Request request) {
        Sightings seen = sightings(request);
        if (seen == null) {
            return false;
        }
        boolean heeds = Clients.heedsBells(request.context());
        Grant grant = seen.grant(seen.saw(request, heeds ? Kind.CONSUMER : Kind.UNTESTED, -1, null));
        if (grant != null && grant.disturbs()) {
            // It asks for metadata, and fetches again at once. A leader that was named in this answer would stay for
            // good.
            broker.requests().fail(request, Errors.FETCH_SESSION_TOPIC_ID_ERROR.exception());
            return true;
        }
        return heeds && sights.apply(listener(request)).standsBy() && keepers.mayBeDoor(request);
    }

    private AbstractResponse acknowledge(Request request, AbstractResponse response) {
        Sightings seen = quiet.isZero() ? null : sightings.get(listener(request));
        Grant grant = seen == null ? null : seen.grant(seen.on(request));
        if (grant != null
                && grant.wanted.who().kind() == Kind.IDEMPOTENT
                && System.nanoTime() - request.startTimeNanos() < PROMPT_NANOS
                && isCalm(request)) {
            Lures.byWrite((ProduceResponseData) response.data(), grant);
        }
        return response;
    }

    /** A consumer heeds a lure only when it next fetches. One that is mostly at work on its records would miss it. */
    private CompletableFuture<?> prolong(Request request) {
        Sightings seen = sightings.get(listener(request));
        Who who = on(request);
        Grant grant = seen == null || who == null || who.kind() != Kind.CONSUMER ? null : seen.grant(who);
        if (seen == null || grant == null || !isCalm(request) || !grant.prolongs()) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> fetched = new CompletableFuture<>();
        loop.schedule(Collections.min(List.of(seen.gapOn(request), LONGEST_LURE)), () -> fetched.complete(null));
        return fetched;
    }

    private AbstractResponse describe(Request request, AbstractResponse response) {
        if (quiet.isZero() || !Clients.heedsBells(request.context())) {
            return response;
        }
        keepers.asks(request);
        MetadataResponseData data = (MetadataResponseData) response.data();
        Sightings seen = sightings(request);
        if (seen == null || arrivals.lend(request, data)) {
            return response;
        }
        Who who = seen.on(request);
        if (who == null ? isProducers(request) : who.kind() == Kind.IDEMPOTENT) {
            // A busy producer asks on an idle socket, where nobody knows whether it is wanted.
            boolean unknown = who == null || sights.apply(listener(request)).standsBy();
            if (unknown ? isCalm(request) : seen.grant(who) != null) {
                Lures.hideEpochs(data);
            }
        } else if (isCalm(request)) {
            lure(request, data, seen, who);
        }
        return response;
    }

    /** A consumer asks on a socket on which it does not fetch, if it has one. */
    private void lure(Request request, MetadataResponseData data, Sightings seen, @Nullable Who who) {
        boolean producer = who != null && who.kind() == Kind.PLAIN;
        Grant grant = seen.grant(producer ? who : new Who(name(request), -1, Kind.CONSUMER));
        if (grant == null && !producer) {
            grant = keepers.atDoor(request);
        }
        if (grant != null) {
            // A producer may ask one broker after another, and each would hold up all of its partitions again.
            Lures.byMetadata(data, grant, partition -> !producer || partition.leaderId() == broker.brokerId());
        }
    }

    /** Nobody is lured during a flip, or towards a cluster that does not answer. */
    private boolean isCalm(Request request) {
        Sight now = sights.apply(listener(request));
        return now.peerAnswers()
                && now.links().stream().allMatch(link -> link.state().order() == null);
    }
}
