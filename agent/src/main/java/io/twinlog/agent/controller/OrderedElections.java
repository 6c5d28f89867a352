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
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.metadata.Replicas;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.slf4j.LoggerFactory;

/**
 * Notes the unclean elections that an operator orders or allows, in their own batch, so that the standby follows them. A broker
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

    /** A preferred election may pick the last known leader too, but gives no word for what that has lost. */
    List<ApiMessageAndVersion> noted(List<ApiMessageAndVersion> elections) {
        return type == ElectionType.UNCLEAN
                ? noted(elections, topic -> true, last -> last.kind() == Standing.Kind.SHORT)
                : elections;
    }

    /** For any other operation, which must not fail. Without its note, a log that has lost records awaits the operator. */
    List<ApiMessageAndVersion> notedIfAllowed(List<ApiMessageAndVersion> records) {
        try {
            return records.stream()
                            .anyMatch(record ->
                                    record.message() instanceof PartitionChangeRecord change && change.leader() >= 0)
                    ? noted(records, log.quorum()::allowsUncleanElection, Standing::closes)
                    : records;
        } catch (RuntimeException e) {
            LoggerFactory.getLogger(OrderedElections.class).warn("Could not note some unclean elections", e);
            return records;
        }
    }

    /**
     * The notes come first, since Kafka splits a batch that is too long.
     *
     * @param awaitsWord whether a log has an earlier loss, which this election does not answer for
     */
    private List<ApiMessageAndVersion> noted(
            List<ApiMessageAndVersion> elections, Predicate<String> topics, Predicate<Standing> awaitsWord) {
        List<ApiMessageAndVersion> all = new ArrayList<>();
        for (Link link : log.links()) {
            List<Standing> chosen = link.state().inOffice() ? chosen(link, elections, topics, awaitsWord) : List.of();
            if (!chosen.isEmpty()) {
                Map<String, String> note = Map.of(Standing.newName(link), Json.write(new Standing.Note(chosen)));
                Batch batch = new Batch();
                LinkStore.write(StateCodec.changes(Map.of(), link.name(), note), batch);
                all.addAll(batch.records());
            }
        }
        if (all.isEmpty()) {
            return elections;
        }
        all.addAll(elections);
        Batch.checkRequestFits(all);
        return all;
    }

    private List<Standing> chosen(
            Link link, List<ApiMessageAndVersion> elections, Predicate<String> topics, Predicate<Standing> awaitsWord) {
        List<Standing> chosen = new ArrayList<>();
        for (ApiMessageAndVersion record : elections) {
            if (record.message() instanceof PartitionChangeRecord change && change.leader() >= 0) {
                String topic = log.quorum().topicName(change.topicId()).orElseThrow();
                PartitionRegistration before = log.quorum()
                        .partition(change.topicId(), change.partitionId())
                        .orElseThrow();
                if (isUnclean(before, change.leader())
                        && topics.test(topic)
                        && (link.spec().coversTopic(topic)
                                || Shadow.ofSource(topic).isPresent())) {
                    chosen.add(Standing.atElection(
                            Shadow.sharedId(topic, LinkView.id(change.topicId()), change.partitionId()),
                            before.leaderEpoch + 1,
                            Standing.Kind.CHOSEN));
                }
            }
        }
        Set<PartitionId> lacking = chosen.isEmpty() ? Set.of() : standingSo(link, awaitsWord);
        chosen.removeIf(standing -> lacking.contains(standing.partition()));
        return chosen;
    }

    private Set<PartitionId> standingSo(Link link, Predicate<Standing> wanted) {
        Map<String, String> settings = log.quorum().settings(LinkView.STATE);
        Map<PartitionId, Standing> latest = StateCodec.attachmentNames(settings, link.name()).stream()
                .filter(name -> name.startsWith(Standing.prefix(link)))
                .flatMap(name -> StateCodec.attachment(settings, link.name(), name).stream())
                .flatMap(json -> Json.read(json, Standing.Note.class).logs().stream())
                .collect(Collectors.toMap(Standing::partition, standing -> standing, Standing::latest, HashMap::new));
        latest.values().removeIf(wanted.negate());
        return latest.keySet();
    }

    private static boolean isUnclean(PartitionRegistration before, int leader) {
        return !Replicas.contains(before.isr, leader) && !Replicas.contains(before.elr, leader);
    }
}
