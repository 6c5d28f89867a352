package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.link.Link;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/** Which link each of this broker's listeners follows. */
public final class Listeners {
    private final Broker broker;
    private final String interBroker;

    public Listeners(Broker broker) {
        this.broker = broker;
        interBroker = broker.server().config().interBrokerListenerName().value();
    }

    /** The link that a request's listener follows; null for a direct listener. */
    public @Nullable Link followed(Request request) {
        return followed(request.context().listenerName.value());
    }

    public @Nullable Link followed(String listener) {
        // Redirecting the brokers' own requests would stop replication.
        if (isInterBroker(listener)) {
            return null;
        }
        for (Link link : broker.view().links()) {
            for (String following : link.spec().followingListeners()) {
                if (following.equalsIgnoreCase(listener)) {
                    return link;
                }
            }
        }
        return null;
    }

    public boolean isInterBroker(String listener) {
        return listener.equals(interBroker);
    }

    /** The listeners that do follow a link, by the names that Kafka gives them. */
    public List<String> following(Link link) {
        return link.spec().followingListeners().stream()
                .map(name -> ListenerName.normalised(name).value())
                .filter(name -> Optional.ofNullable(followed(name))
                        .filter(owner -> owner.name().equals(link.name()))
                        .isPresent())
                .distinct()
                .toList();
    }
}
