package io.twinlog.agent.controller;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.store.Json;
import io.twinlog.core.sync.Deletion;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.RemoveTopicRecord;
import org.apache.kafka.controller.TwinlogPermissions;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/** Stores a {@link Deletion} where Kafka would delete a linked topic, and deletes the topic once the driver says so. */
final class DeletionStore {
    private final MetadataLog log;
    private final TwinlogPermissions permissions;
    private final PassedLeases leases;

    DeletionStore(MetadataLog log, TwinlogPermissions permissions, PassedLeases leases) {
        this.permissions = permissions;
        this.log = log;
        this.leases = leases;
    }

    /** What takes the place of Kafka's record; empty for a topic that is deleted at once. */
    Optional<ApiMessageAndVersion> inPlaceOfRemoval(Uuid topic) {
        try {
            return log.quorum()
                    .topicName(topic)
                    .flatMap(name -> log.links().stream()
                            .filter(link -> link.spec().coversTopic(name))
                            .findFirst())
                    .map(link -> order(link, LinkView.id(topic)));
        } catch (RuntimeException e) {
            throw TopicGuard.failed(e).exception();
        }
    }

    private ApiMessageAndVersion order(Link link, UUID topic) {
        Deletion order = Deletion.ordered(link, topic);
        Batch batch = new Batch();
        Map<String, String> settings =
                StateCodec.changes(Map.of(), link.name(), Map.of(order.key(), Json.write(order)));
        // A client that asks again must not take the decision back.
        settings.keySet().removeIf(name -> permissions.setting(LinkView.STATE, name) != null);
        LinkStore.write(settings, batch);
        return batch.records().get(0);
    }

    Map<String, String> finish(ControllerCalls.FinishDeletions call, Batch batch) {
        Link link = log.linkAt(call.link());
        if (!leases.mayFinishDeletions(link)) {
            throw new NoAnswer("the controller has no lease for link " + link.name());
        }
        Map<String, String> settings = log.quorum().settings(LinkView.STATE);
        for (UUID topic : Set.copyOf(call.topics())) {
            String key = Deletion.ordered(link, topic).key();
            if (StateCodec.attachment(settings, link.name(), key)
                    .filter(json -> Json.read(json, Deletion.class).decided())
                    .isPresent()) {
                LinkStore.write(StateCodec.changes(settings, link.name(), Map.of(key, "")), batch);
                Uuid id = LinkView.kafkaId(topic);
                log.quorum().topicName(id).ifPresent(name -> batch.add(new RemoveTopicRecord().setTopicId(id)));
            }
        }
        return Map.of();
    }
}
