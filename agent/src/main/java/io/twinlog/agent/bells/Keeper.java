package io.twinlog.agent.bells;

import io.twinlog.agent.bells.ReportClients.Wanted;
import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.call.Ticker;
import io.twinlog.agent.network.Pipelining;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Loop;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Recent;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.network.Request;
import org.apache.kafka.network.SocketServerConfigs;
import org.apache.kafka.server.util.Csv;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds one listener's share of the other cluster's clients on this broker, and decides when to call them. */
final class Keeper {
    private static final Logger LOG = LoggerFactory.getLogger(Keeper.class);
    /** A round of greetings takes a second, which is within any request timeout that works across regions. */
    private static final Duration TURN = Duration.ofSeconds(1).dividedBy(Seats.TURNS);

    private static final Duration REST = Duration.ofSeconds(1);
    /** A failover can open before the other cluster's last answer has grown old. */
    private static final long OPENING_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final int MAX_CONNECTIONS = 100_000;
    private static final int MAX_CLIENTS = 5_000;
    /** Each has up to three sockets, so they take a quarter of a limit at most. */
    private static final int CONNECTIONS_A_CLIENT = 12;

    private static final int SECOND_BOOTSTRAP_SERVER = -2;

    final Seats seats;
    private final Broker broker;
    private final String listener;
    private final Supplier<Sight> sight;
    private final Supplier<Duration> quiet;
    private final Loop loop;
    private final Ticker ticker;
    private final Map<String, Request> doors = new ConcurrentHashMap<>();
    private final Recent<String, Boolean> meantForThis = new Recent<>(MAX_CONNECTIONS);
    /** The last generation in which this broker served each link. */
    private final Map<UUID, Integer> served = new HashMap<>();

    private long openedNanos = System.nanoTime() - OPENING_NANOS;
    private int turn;
    private boolean asking;

    Keeper(
            Broker broker,
            String listener,
            Supplier<Sight> sight,
            Supplier<Duration> quiet,
            Loop loop,
            BiConsumer<Greeting, List<Integer>> backDoorOpened) {
        this.broker = broker;
        this.listener = listener;
        this.sight = sight;
        this.quiet = quiet;
        this.loop = loop;
        seats = new Seats(new Random(), backDoorOpened, System.nanoTime());
        hasOpened(sight.get());
        ticker = new Ticker(loop, TURN, REST, this::tick);
        ticker.wake();
    }

    List<Wanted> report(ReportClients call) {
        Sight now = sight.get();
        Duration held = quiet.get();
        if (held.isZero() || !now.standsBy()) {
            return List.of();
        }
        seats.committed(call.committers(), call.caller());
        // Where both clusters write, a producer has a back door to each.
        boolean second = !now.written().isEmpty()
                && broker.clusterId().compareTo(now.links().get(0).spec().peerClusterId()) > 0;
        return seats.report(
                call.clients(), held, room(), SECOND_BOOTSTRAP_SERVER - (second ? 1 : 0), System.nanoTime());
    }

    /** All clients may be behind one address, so the lowest limit of any kind counts. */
    private int room() {
        var config = broker.server().config();
        Map<String, Object> own = config.valuesWithPrefixOverride(new ListenerName(listener).configPrefix());
        int limit = Stream.concat(
                        Stream.of(
                                config.getInt(SocketServerConfigs.MAX_CONNECTIONS_CONFIG),
                                own.get(SocketServerConfigs.MAX_CONNECTIONS_CONFIG),
                                config.getInt(SocketServerConfigs.MAX_CONNECTIONS_PER_IP_CONFIG)),
                        Csv.parseCsvMap(config.getString(SocketServerConfigs.MAX_CONNECTIONS_PER_IP_OVERRIDES_CONFIG))
                                .values()
                                .stream())
                .filter(Objects::nonNull)
                .mapToInt(one -> Integer.parseInt(one.toString()))
                .filter(one -> one > 0)
                .min()
                .orElse(0);
        return Math.min(MAX_CLIENTS, limit / CONNECTIONS_A_CLIENT);
    }

    /** A client that may have meant a broker of the other cluster must not be kept here. */
    void greeted(Request request, int node) {
        boolean ambiguous = sight.get().peers().stream().anyMatch(peer -> peer.id() == node);
        if (!ambiguous && (node == broker.brokerId() || Seats.isAlias(node))) {
            meantForThis.put(request.context().connectionId, true);
            mayBeDoor(request);
        }
    }

    /** A consumer may be lured to a socket that it has already. */
    void mayBeDoor(Request request) {
        String connection = request.context().connectionId;
        if (!isDoor(request)
                && meantForThis.get(connection) != null
                && seats.takesAsDoor(Bells.name(request), connection)) {
            doors.put(connection, request);
        }
    }

    boolean isDoor(Request request) {
        return doors.containsKey(request.context().connectionId);
    }

    private boolean tick() {
        long now = System.nanoTime();
        Sight seen = sight.get();
        if (hasOpened(seen)) {
            openedNanos = now;
        }
        boolean opening = now - openedNanos < OPENING_NANOS;
        if (opening && !seen.peerAnswers()) {
            openedNanos = now - OPENING_NANOS;
            long called = seats.call(now);
            LOG.info("Calling {} clients of listener {} out of the silent cluster", called, listener);
        } else if (quiet.get().isZero()
                || seen.links().isEmpty()
                || (!opening
                        && seen.peerAnswers()
                        && seen.written().size() == seen.links().size())) {
            seats.clear();
        }
        turn = (turn + 1) % Seats.TURNS;
        boolean holds = seats.turn(turn, now);
        if (turn == 0) {
            checkDoors();
        }
        if (turn == 0 && holds && !seen.peerAnswers() && seen.standsBy()) {
            askWhetherWriterLives(seen);
        }
        return holds;
    }

    private boolean hasOpened(Sight seen) {
        boolean opened = false;
        for (Link link : seen.written()) {
            opened |= !Integer.valueOf(link.generation())
                    .equals(served.put(link.spec().id(), link.generation()));
        }
        return opened;
    }

    private void checkDoors() {
        // A door is taken before it is listed here, so one that comes meanwhile is not dropped.
        Set<String> gone = new HashSet<>(doors.keySet());
        seats.doors().forEach(gone::remove);
        doors.keySet().removeAll(gone);
        doors.forEach((connection, request) -> Pipelining.ifClosed(
                broker.requests().apis().requestChannel(),
                request,
                () -> loop.execute(() -> seats.doorClosed(Bells.name(request), connection))));
    }

    /** Behind a cut line its clients go on, and may want to close. The witness still hears it. */
    private void askWhetherWriterLives(Sight seen) {
        Link link = seen.links().stream()
                .filter(one -> one.phase().mirrors())
                .findFirst()
                .orElseThrow();
        if (asking) {
            return;
        }
        asking = true;
        long askedNanos = System.nanoTime();
        broker.network()
                .call(Address.DRIVER, new Steps.DescribeProtocol(link.name()), Duration.ofSeconds(5))
                .whenCompleteAsync(
                        (view, failure) -> {
                            asking = false;
                            Long renewedMs = view == null ? null : view.writerRenewedMs();
                            if (renewedMs != null) {
                                seats.writerWasAlive(askedNanos - TimeUnit.MILLISECONDS.toNanos(renewedMs));
                            }
                        },
                        loop);
    }
}
