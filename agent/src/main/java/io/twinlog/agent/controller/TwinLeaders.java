package io.twinlog.agent.controller;

import io.twinlog.core.sync.TopicSpec;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.controller.TwinlogQuorum;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.metadata.placement.PartitionAssignment;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/**
 * Gives a copy's new partitions the leaders that their topic asks for. Kafka still chooses the followers, with its care
 * for racks: each partition takes one of Kafka's own placements that begins with the wanted broker.
 */
final class TwinLeaders {
    /** With uneven racks, Kafka lets the brokers of a large one lead less often. */
    private static final int SPARE_ROUNDS = 8;

    private TwinLeaders() {}

    /** Changes the records, and returns them. A partition whose wanted leader is down stays where Kafka put it. */
    static List<ApiMessageAndVersion> place(TwinlogQuorum quorum, TopicSpec topic, List<ApiMessageAndVersion> records) {
        List<PartitionRecord> partitions = records.stream()
                .map(ApiMessageAndVersion::message)
                .filter(PartitionRecord.class::isInstance)
                .map(PartitionRecord.class::cast)
                .filter(partition -> partition.partitionId() < topic.leaders().size())
                .toList();
        if (partitions.isEmpty()) {
            return records;
        }
        List<Integer> brokers =
                quorum.brokers().stream().map(BrokerRegistration::id).sorted().toList();
        Map<Integer, Deque<PartitionAssignment>> offers = new HashMap<>();
        int replicas = partitions.get(0).replicas().size();
        for (PartitionAssignment offer :
                quorum.placements(partitions.size() + SPARE_ROUNDS * brokers.size(), replicas)) {
            int leader = offer.replicas().get(0);
            if (quorum.isActive(leader)) {
                offers.computeIfAbsent(brokers.indexOf(leader), rank -> new ArrayDeque<>())
                        .add(offer);
            }
        }
        for (PartitionRecord partition : partitions) {
            Deque<PartitionAssignment> inTurn = offers.get(topic.leaders().get(partition.partitionId()));
            if (inTurn != null) {
                PartitionAssignment offer = inTurn.remove();
                inTurn.add(offer);
                partition
                        .setReplicas(offer.replicas())
                        .setIsr(offer.replicas().stream()
                                .filter(quorum::isActive)
                                .toList())
                        .setLeader(offer.replicas().get(0));
                // Old metadata versions have no directories.
                if (!partition.directories().isEmpty()) {
                    partition.setDirectories(offer.directories());
                }
            }
        }
        return records;
    }
}
