package io.twinlog.agent.controller;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.mirror.Standing;
import io.twinlog.core.store.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.ElectionType;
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

    /** Of the order that the controller's thread is planning. Its records do not show that. */
    private ElectionType type = ElectionType.PREFERRED;

    OrderedElections(MetadataLog log) {
        this.log = log;
    }

    void planning(ElectionType ordered) {
        type = ordered;
    }

    /** The notes come first, since Kafka splits a batch that is too long. */
    List<ApiMessageAndVersion> noted(List<ApiMessageAndVersion> elections) {
        List<ApiMessageAndVersion> all = new ArrayList<>();
        // A preferred election may pick the last known leader too, but gives no word for what that has lost.
        for (Link link : type == ElectionType.UNCLEAN ? log.links() : List.<Link>of()) {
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
        Set<PartitionId> lacking = chosen.isEmpty() ? Set.of() : foundShort(link);
        chosen.removeIf(standing -> lacking.contains(standing.partition()));
        return chosen;
    }

    /** The order is for what this election loses. What these had lost before awaits a word of its own. */
    private Set<PartitionId> foundShort(Link link) {
        Map<String, String> settings = log.quorum().settings(LinkView.STATE);
        Map<PartitionId, Standing> latest = StateCodec.attachmentNames(settings, link.name()).stream()
                .filter(name -> name.startsWith(Standing.prefix(link)))
                .flatMap(name -> StateCodec.attachment(settings, link.name(), name).stream())
                .flatMap(json -> Json.read(json, Standing.Note.class).logs().stream())
                .collect(Collectors.toMap(Standing::partition, standing -> standing, Standing::latest, HashMap::new));
        latest.values().removeIf(standing -> standing.kind() != Standing.Kind.SHORT);
        return latest.keySet();
    }

    private static boolean isUnclean(PartitionRegistration before, int leader) {
        return !Replicas.contains(before.isr, leader) && !Replicas.contains(before.elr, leader);
    }
}
