package io.twinlog.agent.controller;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.mirror.Standing;
import io.twinlog.core.store.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.metadata.Replicas;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/**
 * Notes the unclean elections that an operator orders, in their own batch, so that the standby follows them. A broker
 * could not tell them from those that Kafka makes by itself after a loss of power, which carry the same flag.
 */
final class OrderedElections {
    /** Kafka's name for the operation. */
    static final String OPERATION = "electLeaders";

    private final MetadataLog log;

    OrderedElections(MetadataLog log) {
        this.log = log;
    }

    /** The notes come first, since Kafka splits a batch that is too long. */
    List<ApiMessageAndVersion> noted(List<ApiMessageAndVersion> elections) {
        List<ApiMessageAndVersion> all = new ArrayList<>();
        for (Link link : log.links()) {
            List<Standing> chosen = link.state().inOffice() ? chosen(link, elections) : List.of();
            if (!chosen.isEmpty()) {
                Map<String, String> note = Map.of(Standing.newName(link), Json.write(new Standing.Note(chosen)));
                Batch batch = new Batch();
                LinkStore.write(StateCodec.changes(Map.of(), link.name(), note), batch);
                all.addAll(batch.records());
            }
        }
        all.addAll(elections);
        return all;
    }

    private List<Standing> chosen(Link link, List<ApiMessageAndVersion> elections) {
        List<Standing> chosen = new ArrayList<>();
        for (ApiMessageAndVersion record : elections) {
            if (record.message() instanceof PartitionChangeRecord change && change.leader() >= 0) {
                String topic = log.quorum().topicName(change.topicId()).orElseThrow();
                PartitionRegistration before = log.quorum()
                        .partition(change.topicId(), change.partitionId())
                        .orElseThrow();
                if (isUnclean(before, change.leader())
                        && (link.spec().coversTopic(topic)
                                || Shadow.ofSource(topic).isPresent())) {
                    chosen.add(Standing.atElection(
                            Shadow.sharedId(topic, LinkView.id(change.topicId()), change.partitionId()),
                            before.leaderEpoch + 1,
                            Standing.Kind.CHOSEN));
                }
            }
        }
        return chosen;
    }

    /** Kafka elects the last known leader unasked as soon as it can, so an order never finds that left to do. */
    private static boolean isUnclean(PartitionRegistration before, int leader) {
        return !Replicas.contains(before.isr, leader) && !Replicas.contains(before.elr, leader);
    }
}
