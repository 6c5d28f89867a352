package io.twinlog.agent.bells;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.producers.Recent;
import java.util.List;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.network.Request;

/**
 * Leads a called transactional producer past its silent coordinators, each of which it would dial for 10 s unless it had a
 * socket under that ID. So this broker first shows itself under each ID in turn, and then says that it is not the coordinator.
 */
final class Arrivals {
    private static final int MAX_CONNECTIONS = 20_000;

    private final Broker broker;
    /** The IDs that are still to be shown, by the connection of a back door that has just opened, or of the last such ID. */
    private final Recent<String, List<Integer>> toLend = new Recent<>(MAX_CONNECTIONS);

    private final Recent<Loan, List<Integer>> lent = new Recent<>(MAX_CONNECTIONS);
    private final Recent<String, Boolean> borrowers = new Recent<>(MAX_CONNECTIONS);

    private record Loan(long name, int node) {}

    Arrivals(Broker broker) {
        this.broker = broker;
    }

    /** An ID that this cluster has too would keep the client from that broker. */
    void opened(Greeting backDoor, List<Integer> coordinators) {
        toLend.put(
                backDoor.connection(),
                coordinators.stream()
                        .filter(node -> !broker.registeredBrokers().contains(node))
                        .toList());
    }

    /** Returns whether it has changed the answer. */
    boolean lend(Request request, MetadataResponseData data) {
        List<Integer> coordinators = toLend.remove(request.context().connectionId);
        var self = data.brokers().find(broker.brokerId());
        if (coordinators == null
                || coordinators.isEmpty()
                || self == null
                || data.topics().isEmpty()) {
            return false;
        }
        int coordinator = coordinators.get(0);
        lent.put(new Loan(Bells.name(request), coordinator), coordinators.subList(1, coordinators.size()));
        var alias = self.duplicate().setNodeId(coordinator);
        data.brokers().clear();
        data.brokers().add(alias);
        data.setControllerId(MetadataResponse.NO_CONTROLLER_ID);
        data.topics()
                .forEach(topic ->
                        topic.setErrorCode(Errors.LEADER_NOT_AVAILABLE.code()).setPartitions(List.of()));
        return true;
    }

    void greeted(Greeting greeting) {
        List<Integer> further = lent.get(new Loan(greeting.name(), greeting.node()));
        if (greeting.node() != broker.brokerId() && further != null) {
            borrowers.put(greeting.connection(), true);
            toLend.put(greeting.connection(), further);
        }
    }

    /** For a request to a coordinator. Even if this is the new one, the client must learn its own address. */
    boolean refuses(Request request) {
        boolean borrowed = borrowers.remove(request.context().connectionId) != null;
        if (borrowed) {
            broker.requests().fail(request, Errors.NOT_COORDINATOR.exception());
        }
        return borrowed;
    }
}
