package io.twinlog.agent.follow;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.fence.Listeners;
import io.twinlog.agent.fence.Name;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Recent;
import io.twinlog.core.producers.Route;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.network.Request;

/**
 * Routes the requests of a listener whose links lead to different places, of which this broker is one. A connection may carry
 * several links' work, so no request is kept waiting, and a working connection is not closed. {@link SharedAnswers} refuses by partition.
 */
final class SharedRequests {
    private static final int MAX_CONNECTIONS = 200_000;

    /** Without a name these are about this broker, or about all links. Any other is about users. */
    private static final Set<ApiKeys> OF_ANY_BROKER = EnumSet.of(
            ApiKeys.DESCRIBE_CLUSTER,
            ApiKeys.DESCRIBE_LOG_DIRS,
            ApiKeys.DESCRIBE_TOPIC_PARTITIONS,
            ApiKeys.LIST_CONFIG_RESOURCES);

    private static final Set<ApiKeys> OF_THE_CONTROLLER =
            EnumSet.of(ApiKeys.CREATE_TOPICS, ApiKeys.CREATE_PARTITIONS, ApiKeys.DELETE_TOPICS);

    private final Broker broker;
    private final Listeners listeners;
    private final Dismissals dismissals;
    private final Listings listings;
    private final SharedDirections directions;

    /** By connection, the links that were not served when its fetch session began. */
    private final Recent<String, List<String>> sessions = new Recent<>(MAX_CONNECTIONS);

    SharedRequests(
            Broker broker, Listeners listeners, Dismissals dismissals, Listings listings, SharedDirections directions) {
        this.broker = broker;
        this.listeners = listeners;
        this.dismissals = dismissals;
        this.listings = listings;
        this.directions = directions;
    }

    /** For a broker that serves all links or none: the one by which the request is treated as on a listener of its own. */
    Link deciding(Request request, Routes routes) {
        List<Link> links =
                switch (Kind.of(request)) {
                    case LEADER, COORDINATOR ->
                        routes.any(Route::servesReads) ? List.of() : listeners.named(request, routes.followed);
                    // A share of a list is empty only if the other cluster has every link.
                    case LISTING ->
                        routes.unserved().stream()
                                .filter(link -> !routes.of(link).leadsToPeer())
                                .toList();
                    case ANYWHERE, DIRECTIONS, OTHER -> List.of();
                };
        return links.isEmpty() ? routes.lead() : links.get(0);
    }

    /** Kafka answers a session only about what has changed, so an idle partition would never be refused. A new one names them all. */
    boolean endsSession(Request request, Routes routes) {
        if (!(request.body() instanceof FetchRequest fetch) || fetch.metadata().epoch() == FetchMetadata.FINAL_EPOCH) {
            return false;
        }
        List<String> unserved = routes.unserved().stream().map(Link::name).toList();
        if (fetch.metadata().isFull()) {
            sessions.put(request.context().connectionId, unserved);
            return false;
        }
        if (unserved.equals(sessions.get(request.context().connectionId))) {
            return false;
        }
        broker.requests().fail(request, Errors.FETCH_SESSION_ID_NOT_FOUND.exception());
        return true;
    }

    /** True if Kafka must not have the request. */
    boolean intercept(Request request, Routes routes) {
        return switch (Kind.of(request)) {
            case ANYWHERE -> false;
            case DIRECTIONS -> directions.sendsOn(request, routes);
            case LEADER -> {
                directions.works(request);
                yield !isLeftToKafka(request) && refusesLeaders(request, routes);
            }
            case COORDINATOR -> {
                directions.works(request);
                boolean elsewhere =
                        !listeners.named(request, routes.followed).stream().allMatch(routes::serves);
                if (elsewhere) {
                    dismissals.refuse(request, Errors.NOT_COORDINATOR, false);
                }
                yield elsewhere;
            }
            case LISTING -> listings.refusesShare(request, routes);
            case OTHER -> refusesAdministration(request, routes);
        };
    }

    /** The fence refuses a write by partition. A session's request does not name all that it reads. */
    private static boolean isLeftToKafka(Request request) {
        return request.header().apiKey() == ApiKeys.PRODUCE
                || (request.body() instanceof FetchRequest fetch
                        && !fetch.metadata().isFull());
    }

    private boolean refusesLeaders(Request request, Routes routes) {
        List<Link> named = listeners.named(request, routes.followed);
        boolean elsewhere = !named.isEmpty() && named.stream().noneMatch(routes::serves);
        if (elsewhere) {
            dismissals.refuse(request, Errors.NOT_LEADER_OR_FOLLOWER, false);
        }
        return elsewhere;
    }

    /** A description of several links is answered from the copies, and a change of several is refused later. */
    private boolean refusesAdministration(Request request, Routes routes) {
        ApiKeys api = request.header().apiKey();
        List<Link> named = listeners.named(request, routes.followed);
        boolean here = named.isEmpty()
                ? OF_ANY_BROKER.contains(api)
                        || routes.serves(routes.followed.home())
                        || Name.in(request, broker.view()).findAny().isPresent()
                : named.stream().anyMatch(routes::serves);
        if (!here && OF_THE_CONTROLLER.contains(api) && Clients.isJava(request.context())) {
            broker.requests().fail(request, Errors.NOT_CONTROLLER.exception());
        } else if (!here) {
            dismissals.hangUp(request);
        }
        return !here;
    }
}
