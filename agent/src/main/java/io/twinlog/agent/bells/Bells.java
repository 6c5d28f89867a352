package io.twinlog.agent.bells;

import io.twinlog.agent.bells.ReportClients.Kind;
import io.twinlog.agent.bells.ReportClients.Wanted;
import io.twinlog.agent.bells.ReportClients.Who;
import io.twinlog.agent.bells.ReportPulses.Pulse;
import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.Write;
import io.twinlog.agent.call.Access;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Loop;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Recent;
import io.twinlog.core.status.UncalledClients;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.GetTelemetrySubscriptionsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/**
 * Calls Java clients out of a region that has gone silent. Each keeps two sockets to one broker of the standby, its keeper.
 * The writer's brokers lure it there. docs/contributing/moving-clients.md explains the sockets.
 */
public final class Bells {
    private static final Duration SETTING_PAUSE = Duration.ofSeconds(2);
    private static final Duration RELAY_TIMEOUT = Duration.ofSeconds(1);
    /** The first greeting that names the node which was dialled. Kafka 4.3 does not know it. */
    private static final short NAMING_VERSION = 5;
    /** A Java producer with such a request timeout has the manual's settings. */
    private static final int SHORT_TIMEOUT_MS = 10_000;
    /** A batch that has waited longer may be near the end of its time. */
    private static final long PROMPT_NANOS = Duration.ofSeconds(1).toNanos();

    private static final int REQUESTS_TO_BOOTSTRAP = 20;
    private static final int MAX_DOOR_LURES = 10_000;

    private final Broker broker;
    private final Function<String, Sight> sights;
    private final Supplier<Duration> setting;
    private final Loop loop;
    private final Arrivals arrivals;
    private final BootstrapSockets bootstrapSockets;
    private final Subscriptions subscriptions;
    private final Map<String, Pulses> pulses = new ConcurrentHashMap<>();
    private final Map<String, Keeper> keepers = new ConcurrentHashMap<>();
    private final Map<String, Sightings> sightings = new ConcurrentHashMap<>();
    private final Recent<Who, Grant> doorGrants = new Recent<>(MAX_DOOR_LURES);
    private volatile Duration quiet = Duration.ZERO;

    /**
     * @param sights by a listener's name
     * @param setting for how long a client that sends nothing is held; zero turns all of this off. It may block
     */
    public Bells(Broker broker, Function<String, Sight> sights, Supplier<Duration> setting) {
        this.broker = broker;
        this.sights = sights;
        loop = broker.threads().loop("bells");
        arrivals = new Arrivals(broker);
        bootstrapSockets = new BootstrapSockets(loop);
        subscriptions = new Subscriptions(broker, this::hold, this::pulse);
        this.setting = setting;
    }

    public void register() {
        if (ApiKeys.API_VERSIONS.latestVersion() >= NAMING_VERSION) {
            readSettings();
            broker.threads().repeat("bells-setting", SETTING_PAUSE, this::readSettings);
        }
        for (ApiKeys api : ApiKeys.values()) {
            broker.requests().before(api, this::intercept);
        }
        broker.requests().after(ApiKeys.METADATA, this::describe);
        broker.requests().after(ApiKeys.PRODUCE, this::acknowledge);
        broker.requests().after(ApiKeys.API_VERSIONS, (request, response) -> {
            subscriptions.offer(request, (ApiVersionsResponseData) response.data());
            return response;
        });
        broker.requests().after(ApiKeys.GET_TELEMETRY_SUBSCRIPTIONS, (request, response) -> {
            subscriptions.subscribed(request, (GetTelemetrySubscriptionsResponseData) response.data());
            return response;
        });
        broker.calls().serveAsync(ReportClients.class, Access.NODE, (call, caller) -> answer(call));
        broker.calls().serveAsync(ReportPulses.class, Access.NODE, (call, caller) -> answer(call));
        broker.health().register(this::count);
    }

    private void readSettings() {
        subscriptions.refresh();
        quiet = setting.get();
    }

    private Duration hold(Request request) {
        Duration hold = quiet;
        return hold.isZero() || sights.apply(listener(request)).links().isEmpty() ? Duration.ZERO : hold;
    }

    private void pulse(Request request, boolean closes) {
        Sightings seen = sightings.get(listener(request));
        Who who = seen == null ? null : seen.on(request);
        pulses.computeIfAbsent(listener(request), name -> new Pulses(broker, name, () -> sights.apply(name), loop))
                .heard(new Pulse(
                        name(request),
                        who == null ? -1 : who.producerId(),
                        request.header().correlationId(),
                        closes));
    }

    /** Whether a consumer was lured to this connection. Its requests for a leader are then no reason to hang up. */
    public boolean isDoor(Request request) {
        Keeper keeper = keepers.get(listener(request));
        return keeper != null && keeper.isDoor(request);
    }

    /** Clients with one ID behind one address share it. */
    static long name(Request request) {
        String name = Clients.id(request.context()) + "@"
                + request.context().clientAddress().getHostAddress();
        return UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
    }

    private static String listener(Request request) {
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
                asks(request);
                return false;
            }
            case FIND_COORDINATOR -> {
                return false;
            }
            case GET_TELEMETRY_SUBSCRIPTIONS -> {
                return subscriptions.subscribes(request);
            }
            case PUSH_TELEMETRY -> {
                return subscriptions.pushes(request);
            }
            case INIT_PRODUCER_ID -> {
                return arrivals.refuses(request);
            }
            case PRODUCE -> {
                return writes(request);
            }
            default -> bootstrapSockets.isInUse(request.context().connectionId);
        }
        return switch (api) {
            case FETCH -> fetches(request);
            case OFFSET_FOR_LEADER_EPOCH, LIST_OFFSETS -> mayBeDoor(request);
            case ADD_PARTITIONS_TO_TXN, ADD_OFFSETS_TO_TXN, END_TXN -> arrivals.refuses(request);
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
                broker.clusterId().equals(hello.clusterId()));
        if (greeting.node() != broker.brokerId() && keeper(listener).seats.greet(greeting, System.nanoTime())) {
            return true;
        }
        if (greeting.node() >= 0) {
            arrivals.greeted(greeting);
            keeper(listener).greeted(request, greeting.node());
        } else if (greeting.correlation() < REQUESTS_TO_BOOTSTRAP
                && !quiet.isZero()
                && !Clients.isTool(request.context())
                && !Clients.isFrameworkAdmin(request.context())) {
            closeLater(listener, greeting);
        }
        return false;
    }

    /** By then a client that is at work has been seen for long enough to be wanted. */
    private void closeLater(String listener, Greeting greeting) {
        bootstrapSockets.closeAfter(quiet.plusSeconds(3), greeting, () -> {
            Sight now = sights.apply(listener);
            return now.links().stream()
                    .allMatch(link ->
                            link.state().order() == null && (now.written().contains(link) || now.peerAnswers()));
        });
    }

    private Keeper keeper(String listener) {
        return keepers.computeIfAbsent(
                listener,
                name -> new Keeper(
                        broker, name, () -> sights.apply(name), () -> quiet, loop, (backDoor, coordinator) -> {
                            arrivals.opened(backDoor, coordinator);
                            closeLater(name, backDoor);
                        }));
    }

    private void asks(Request request) {
        if (isDoor(request)) {
            keeper(listener(request)).seats.askedAtDoor(name(request));
        }
    }

    private boolean mayBeDoor(Request request) {
        Keeper keeper = keepers.get(listener(request));
        if (keeper != null) {
            keeper.mayBeDoor(request);
        }
        return false;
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
        return heeds && sights.apply(listener(request)).standsBy() && mayBeDoor(request);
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

    private AbstractResponse describe(Request request, AbstractResponse response) {
        if (quiet.isZero() || !Clients.heedsBells(request.context())) {
            return response;
        }
        asks(request);
        MetadataResponseData data = (MetadataResponseData) response.data();
        Sightings seen = sightings(request);
        if (seen == null || arrivals.lend(request, data)) {
            return response;
        }
        Who who = seen.on(request);
        if (who != null && who.kind() == Kind.IDEMPOTENT) {
            if (seen.grant(who) != null) {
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
            grant = atDoor(request);
        }
        if (grant != null) {
            // A producer may ask one broker after another, and each would hold up all of its partitions again.
            Lures.byMetadata(data, grant, partition -> !producer || partition.leaderId() == broker.brokerId());
        }
    }

    private @Nullable Grant atDoor(Request request) {
        Keeper keeper = keepers.get(listener(request));
        Wanted wanted = keeper == null ? null : keeper.seats.wantedAtDoor(name(request));
        if (wanted == null) {
            return null;
        }
        return broker.server()
                .metadataCache()
                .getAliveBrokerNode(broker.brokerId(), request.context().listenerName)
                .map(self -> {
                    Grant grant = new Grant(wanted, self, doorGrants.get(wanted.who()));
                    doorGrants.put(wanted.who(), grant);
                    return grant;
                })
                .orElse(null);
    }

    /** Nobody is lured during a flip, or towards a cluster that does not answer. */
    private boolean isCalm(Request request) {
        Sight now = sights.apply(listener(request));
        return now.peerAnswers()
                && now.links().stream().allMatch(link -> link.state().order() == null);
    }

    private CompletableFuture<ReportClients.Answer> answer(ReportClients call) {
        if (call.keeper() != broker.brokerId()) {
            return broker.network().call(new Address.Broker(call.keeper()), call, RELAY_TIMEOUT);
        }
        Keeper keeper = keeperFor(call.listener());
        return CompletableFuture.completedFuture(
                new ReportClients.Answer(keeper == null ? List.of() : keeper.report(call)));
    }

    private CompletableFuture<Done> answer(ReportPulses call) {
        if (call.keeper() != broker.brokerId()) {
            return broker.network().call(new Address.Broker(call.keeper()), call, RELAY_TIMEOUT);
        }
        Keeper keeper = keeperFor(call.listener());
        if (keeper != null) {
            keeper.seats.pulses(call.pulses(), System.nanoTime());
        }
        return CompletableFuture.completedFuture(Done.DONE);
    }

    private @Nullable Keeper keeperFor(String callersListener) {
        String listener = sights.apply(callersListener).links().isEmpty() ? onlyListener() : callersListener;
        return listener == null || quiet.isZero() ? null : keeper(listener);
    }

    /** The clusters' listeners may have different names, if each has one. */
    private @Nullable String onlyListener() {
        List<String> all = broker.links().stream()
                .flatMap(link -> link.spec().followingListeners().stream())
                .map(name -> ListenerName.normalised(name).value())
                .distinct()
                .toList();
        return all.size() == 1 ? all.get(0) : null;
    }

    private void count(Link link, Health.Report report) {
        keepers.forEach((listener, keeper) -> {
            if (!quiet.isZero()
                    && link.phase().mirrors()
                    && sights.apply(listener).links().stream()
                            .anyMatch(one -> one.name().equals(link.name()))) {
                Seats.Counts counts = keeper.seats.count(System.nanoTime());
                report.figures().merge(UncalledClients.CALLABLE, counts.callable(), Long::sum);
                report.figures().merge(UncalledClients.UNCALLABLE, counts.uncallable(), Long::sum);
            }
        });
    }
}
