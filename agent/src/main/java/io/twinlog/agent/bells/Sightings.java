package io.twinlog.agent.bells;

import io.twinlog.agent.bells.ReportClients.Kind;
import io.twinlog.agent.bells.ReportClients.Seen;
import io.twinlog.agent.bells.ReportClients.Wanted;
import io.twinlog.agent.bells.ReportClients.Who;
import io.twinlog.agent.broker.Broker;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Loop;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/** The clients that work on one listener of this broker. It reports them to one keeper after another, and learns who is wanted. */
final class Sightings {
    private static final int MAX_CONNECTIONS = 100_000;
    private static final Duration SHORTEST_PAUSE = Duration.ofMillis(200);
    private static final Duration SHORTEST_ROUND = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    /** By then an idle connection has been closed. */
    private static final long FORGOTTEN_NANOS = TimeUnit.MINUTES.toNanos(11);

    private final Broker broker;
    private final String listener;
    private final Supplier<Sight> sight;
    private final Supplier<Duration> quiet;
    private final Loop loop;
    private final Map<String, Visitor> visitors = new ConcurrentHashMap<>();
    private final Map<Who, Grant> grants = new ConcurrentHashMap<>();
    private final Set<Who> committers = ConcurrentHashMap.newKeySet();
    private List<Node> keepers = List.of();
    private int next;

    /** One connection of a client. */
    private static final class Visitor {
        final Who who;
        /** Of its transactional ID, which may be long and is not yet authorized. */
        final @Nullable Integer idHash;

        volatile int correlation;
        volatile long seenNanos;
        volatile long gapNanos;
        long reportedNanos;
        List<Node> chosenAmong = List.of();
        int keeper;

        Visitor(Who who, @Nullable String transactionalId) {
            this.who = who;
            idHash = transactionalId == null ? null : transactionalId.hashCode();
        }
    }

    Sightings(Broker broker, String listener, Supplier<Sight> sight, Supplier<Duration> quiet, Loop loop) {
        this.broker = broker;
        this.listener = listener;
        this.sight = sight;
        this.quiet = quiet;
        this.loop = loop;
        loop.execute(this::report);
    }

    /** For each write and fetch. Returns who it is from; null if there are too many to tell. */
    @Nullable
    Who saw(Request request, Kind kind, long producerId, @Nullable String transactionalId) {
        String connection = request.context().connectionId;
        Visitor visitor = visitors.get(connection);
        if (visitor == null || visitor.who.producerId() != producerId || visitor.who.kind() != kind) {
            if (visitor == null && visitors.size() >= MAX_CONNECTIONS) {
                return null;
            }
            visitor = new Visitor(new Who(Bells.name(request), producerId, kind), transactionalId);
            visitor.seenNanos = System.nanoTime();
            visitors.put(connection, visitor);
        }
        visitor.correlation = request.header().correlationId();
        visitor.gapNanos = Math.max(0, request.startTimeNanos() - visitor.seenNanos);
        visitor.seenNanos = request.startTimeNanos();
        return visitor.who;
    }

    /** For a group's offsets in a transaction. Its producer will come back to this broker with the next. */
    void sawOffsets(Request request, long producerId) {
        if (committers.size() < MAX_CONNECTIONS) {
            committers.add(new Who(Bells.name(request), producerId, Kind.IDEMPOTENT));
        }
    }

    /** Null for a connection that has carried no write or fetch. */
    @Nullable
    Who on(Request request) {
        Visitor visitor = visitors.get(request.context().connectionId);
        return visitor == null ? null : visitor.who;
    }

    /** Between the last two writes or fetches on the request's connection. */
    Duration gapOn(Request request) {
        Visitor visitor = visitors.get(request.context().connectionId);
        return Duration.ofNanos(visitor == null ? 0 : visitor.gapNanos);
    }

    @Nullable
    Grant grant(@Nullable Who who) {
        return who == null ? null : grants.get(who);
    }

    private void report() {
        Sight now = sight.get();
        Link link = now.written().stream()
                .filter(one -> broker.protocolWith(one) >= ProtocolVersion.SEVENTH)
                .findFirst()
                .orElse(null);
        long nanos = System.nanoTime();
        visitors.values().removeIf(visitor -> nanos - visitor.seenNanos > FORGOTTEN_NANOS);
        if (link == null
                || !now.peerAnswers()
                || now.peers().isEmpty()
                || quiet.get().isZero()) {
            grants.clear();
            committers.clear();
            loop.schedule(SHORTEST_ROUND, this::report);
            return;
        }
        if (!keepers.equals(now.peers())) {
            keepers = now.peers();
            grants.values().removeIf(grant -> !keepers.contains(grant.keeper));
        }
        next = (next + 1) % keepers.size();
        Node keeper = keepers.get((next + broker.brokerId()) % keepers.size());
        Duration pause =
                Duration.ofNanos(Math.max(SHORTEST_PAUSE.toNanos(), SHORTEST_ROUND.toNanos() / keepers.size()));
        List<Who> its = committers.stream()
                .filter(who -> keeperOf(who.name(), keepers) == keeper.id())
                .toList();
        its.forEach(committers::remove);
        var call = new ReportClients(listener, keeper.id(), seenFor(keeper), broker.brokerId(), its);
        broker.network()
                .call(Address.peer(link.spec()), call, TIMEOUT)
                .whenCompleteAsync(
                        (answer, failure) -> {
                            loop.schedule(pause.minusNanos(System.nanoTime() - nanos), this::report);
                            learn(keeper, answer == null ? List.of() : answer.wanted());
                        },
                        loop);
    }

    private List<Seen> seenFor(Node keeper) {
        Map<Who, Seen> seen = new HashMap<>();
        for (Visitor visitor : visitors.values()) {
            long seenNanos = visitor.seenNanos;
            if (seenNanos != visitor.reportedNanos && keeperOf(visitor) == keeper.id()) {
                visitor.reportedNanos = seenNanos;
                seen.put(visitor.who, new Seen(visitor.who, visitor.correlation, coordinator(visitor.idHash)));
            }
        }
        return List.copyOf(seen.values());
    }

    @SuppressWarnings("ReferenceEquality")
    private int keeperOf(Visitor visitor) {
        if (visitor.chosenAmong != keepers) {
            visitor.chosenAmong = keepers;
            visitor.keeper = keeperOf(visitor.who.name(), keepers);
        }
        return visitor.keeper;
    }

    /** Every broker chooses the same, and a keeper that leaves or comes moves only its own clients. */
    static int keeperOf(long name, List<Node> keepers) {
        return keepers.stream()
                .map(Node::id)
                .max(Comparator.comparingLong(id -> new SplittableRandom(name + id).nextLong()))
                .orElseThrow();
    }

    private int coordinator(@Nullable Integer idHash) {
        if (idHash == null) {
            return -1;
        }
        var logs = broker.view().partitions(Topic.TRANSACTION_STATE_TOPIC_NAME);
        var log = logs.isEmpty() ? null : logs.get(Utils.abs(idHash) % logs.size());
        return log == null ? -1 : log.leader;
    }

    private void learn(Node keeper, List<Wanted> wanted) {
        Map<Who, Grant> fresh = new HashMap<>();
        wanted.forEach(one -> fresh.put(one.who(), new Grant(one, keeper, grants.get(one.who()))));
        grants.values().removeIf(grant -> grant.keeper.equals(keeper) && !fresh.containsKey(grant.wanted.who()));
        grants.putAll(fresh);
    }
}
