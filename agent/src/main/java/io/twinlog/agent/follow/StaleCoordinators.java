package io.twinlog.agent.follow;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.producers.SequenceGaps;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Recent;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.network.Request;

/**
 * librdkafka takes its transaction coordinator's address from its own broker list, which may still be the old cluster's,
 * and keeps it for as long as each look-up gives the same node ID. It forgets it when a look-up fails. So where the
 * clusters share node IDs, every other look-up fails.
 */
final class StaleCoordinators {
    private static final int MAX_REMEMBERED = 100_000;

    private record Lookup(UUID link, int keysHash) {}

    private final Broker broker;
    private final Recent<Lookup, Boolean> failed = new Recent<>(MAX_REMEMBERED);

    StaleCoordinators(Broker broker) {
        this.broker = broker;
    }

    /** Returns whether it has answered the request. */
    boolean failEveryOther(Request request, Link link, PeerLayout peer) {
        if (!(request.body().data() instanceof FindCoordinatorRequestData asked)
                || asked.keyType() != CoordinatorType.TRANSACTION.id()
                || SequenceGaps.isJava(request.context())
                || !mayShareIds(peer.brokers(Directions.listener(request)))) {
            return false;
        }
        List<String> keys = asked.coordinatorKeys().isEmpty() ? List.of(asked.key()) : asked.coordinatorKeys();
        Lookup lookup = new Lookup(link.spec().id(), keys.hashCode());
        if (failed.put(lookup, true) != null) {
            failed.remove(lookup);
            return false;
        }
        broker.requests().fail(request, Errors.COORDINATOR_NOT_AVAILABLE.exception());
        return true;
    }

    private boolean mayShareIds(List<Node> theirs) {
        return theirs.isEmpty()
                || !Collections.disjoint(
                        broker.registeredBrokers(),
                        theirs.stream().map(Node::id).toList());
    }
}
