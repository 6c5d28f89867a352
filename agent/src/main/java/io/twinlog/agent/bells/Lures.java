package io.twinlog.agent.bells;

import io.twinlog.agent.bells.ReportClients.Wanted;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Edits of answers that make a client dial its keeper. Each names the keeper as a leader, and makes the client ask for
 * metadata again at once. Any broker's plain answer then undoes it, and the client keeps the socket.
 */
final class Lures {
    private static final int NO_EPOCH = -1;

    private Lures() {}

    /** A producer heeds {@link #byWrite} only for a partition whose epoch it does not know. It sends no epoch itself. */
    static void hideEpochs(MetadataResponseData data) {
        edit(data, partition -> true, partition -> partition.setLeaderEpoch(NO_EPOCH));
    }

    /** Withdraws the answer for one stored batch, which so cannot be overtaken. Only for an idempotent producer. */
    static void byWrite(ProduceResponseData data, Grant grant) {
        var stored = data.responses().stream()
                .flatMap(topic -> topic.partitionResponses().stream())
                .toList();
        if (stored.isEmpty()
                || stored.stream().anyMatch(partition -> partition.errorCode() != Errors.NONE.code())
                || !grant.disturbs()) {
            return;
        }
        int node = grant.wanted.nodes().get(0);
        stored.get(0)
                .setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code())
                .setErrorMessage("Twinlog asks this producer to open a socket to the standby region")
                .setBaseOffset(-1)
                .currentLeader()
                .setLeaderId(node)
                .setLeaderEpoch(0);
        data.nodeEndpoints()
                .add(new ProduceResponseData.NodeEndpoint()
                        .setNodeId(node)
                        .setHost(grant.keeper.host())
                        .setPort(grant.keeper.port()));
    }

    /** The chosen partitions take turns among the wanted nodes, and wait for about 100 ms. */
    static void byMetadata(MetadataResponseData data, Grant grant, Predicate<MetadataResponsePartition> chosen) {
        MetadataResponseBroker keeper = listed(data, grant.keeper);
        if (keeper == null || data.topics().isEmpty() || !grant.lures()) {
            return;
        }
        List<Integer> nodes = grant.wanted.nodes();
        nodes.stream()
                .filter(node -> node != Wanted.DOOR)
                .forEach(node -> data.brokers().add(keeper.duplicate().setNodeId(node)));
        int[] turn = {grant.wanted.attempt()};
        edit(data, chosen, partition -> {
            int node = nodes.get(turn[0]++ % nodes.size());
            partition.setErrorCode(Errors.REPLICA_NOT_AVAILABLE.code());
            // A door may come to serve, and must then be asked under an epoch. Without one the client does not back
            // off.
            return node == Wanted.DOOR
                    ? partition.setLeaderId(keeper.nodeId())
                    : partition.setLeaderId(node).setLeaderEpoch(NO_EPOCH);
        });
    }

    /** It may have an alias. */
    private static @Nullable MetadataResponseBroker listed(MetadataResponseData data, Node keeper) {
        return data.brokers().stream()
                .filter(broker ->
                        broker.port() == keeper.port() && broker.host().equals(keeper.host()))
                .findAny()
                .orElse(null);
    }

    /** Answers share their partitions, so these are copied. */
    private static void edit(
            MetadataResponseData data,
            Predicate<MetadataResponsePartition> chosen,
            UnaryOperator<MetadataResponsePartition> change) {
        data.topics()
                .forEach(topic -> topic.setPartitions(topic.partitions().stream()
                        .map(partition -> chosen.test(partition) ? change.apply(partition.duplicate()) : partition)
                        .toList()));
    }
}
