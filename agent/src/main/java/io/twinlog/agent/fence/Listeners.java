package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.link.ClosedListeners;
import io.twinlog.core.link.Followed;
import io.twinlog.core.link.Link;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/** Which links each of this broker's listeners follows. */
public final class Listeners {
    private final Broker broker;
    private final String interBroker;

    public Listeners(Broker broker) {
        this.broker = broker;
        interBroker = broker.server().config().interBrokerListenerName().value();
    }

    /** Null for a direct listener. */
    public @Nullable Followed of(Request request) {
        return of(request.context().listenerName.value());
    }

    /** By the name that Kafka gives it. */
    public @Nullable Followed of(String listener) {
        // Redirecting the brokers' own requests would stop replication.
        return isInterBroker(listener) ? null : broker.view().followedBy(listener);
    }

    /**
     * The link that a following client's request is for; null on a direct listener. Of several links it is that of its first
     * name, or else the home. So it is for writes and fetches, whose partitions each go their own way.
     */
    public @Nullable Link followed(Request request) {
        Followed followed = of(request);
        if (followed == null) {
            return null;
        }
        ApiKeys api = request.header().apiKey();
        List<Link> named = followed.isShared() && api != ApiKeys.PRODUCE && api != ApiKeys.FETCH
                ? named(request, followed)
                : List.of();
        return named.isEmpty() ? followed.home() : named.get(0);
    }

    /** Those of the listener's links that have the names by which the request is routed. */
    public List<Link> named(Request request, Followed followed) {
        return Name.in(request, broker.view())
                .map(name -> name.link(broker.view(), followed))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    public boolean isInterBroker(String listener) {
        return listener.equals(interBroker);
    }

    /** The listeners that do follow a link, by the names that Kafka gives them. */
    public List<String> following(Link link) {
        return link.spec().followingListeners().stream()
                .map(ClosedListeners::normal)
                .filter(name -> !isInterBroker(name))
                .distinct()
                .toList();
    }
}
