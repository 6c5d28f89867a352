package io.twinlog.agent.bells;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.producers.Recent;
import java.util.List;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.network.Request;

/**
 * Leads a called transactional producer past its silent coordinator, which it would dial for 10 s unless it had a socket
 * under that ID. So this broker first shows itself under that ID, and then says that it is not the coordinator.
 */
final class Arrivals {
    private static final int MAX_CONNECTIONS = 20_000;

    private final Broker broker;
    /** The old coordinator's ID, by the connection of a back door that has just opened. */
    private final Recent<String, Integer> toLend = new Recent<>(MAX_CONNECTIONS);

    private final Recent<Loan, Boolean> lent = new Recent<>(MAX_CONNECTIONS);
    private final Recent<String, Boolean> borrowers = new Recent<>(MAX_CONNECTIONS);

    private record Loan(long name, int node) {}

    Arrivals(Broker broker) {
        this.broker = broker;
    }

    /** An ID that this cluster has too would keep the client from that broker. */
    void opened(Greeting backDoor, int coordinator) {
        if (coordinator >= 0 && !broker.registeredBrokers().contains(coordinator)) {
            toLend.put(backDoor.connection(), coordinator);
        }
    }

    /** Returns whether it has changed the answer. */
    boolean lend(Request request, MetadataResponseData data) {
        Integer coordinator = toLend.remove(request.context().connectionId);
        var self = data.brokers().find(broker.brokerId());
        if (coordinator == null || self == null || data.topics().isEmpty()) {
            return false;
        }
        lent.put(new Loan(Bells.name(request), coordinator), true);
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
        if (greeting.node() != broker.brokerId() && lent.get(new Loan(greeting.name(), greeting.node())) != null) {
            borrowers.put(greeting.connection(), true);
        }
    }

    /** For a request to a transaction's coordinator. Even if this is the new one, the client must learn its own address. */
    boolean refuses(Request request) {
        boolean borrowed = borrowers.remove(request.context().connectionId) != null;
        if (borrowed) {
            broker.requests().fail(request, Errors.NOT_COORDINATOR.exception());
        }
        return borrowed;
    }
}
