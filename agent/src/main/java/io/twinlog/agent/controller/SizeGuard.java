package io.twinlog.agent.controller;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.sync.LinkSize;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.controller.TwinlogQuorum;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/** Refuses a client's new topics and partitions beyond {@link LinkSize}. It counts once a request, and not once a topic. */
final class SizeGuard {
    private final MetadataLog log;

    SizeGuard(MetadataLog log) {
        this.log = log;
    }

    /** Any exception but an {@link ApiException} would make the controller resign. */
    List<ApiMessageAndVersion> review(List<ApiMessageAndVersion> records) {
        try {
            check(records);
            return records;
        } catch (ApiException e) {
            throw e;
        } catch (RuntimeException e) {
            throw TopicGuard.failed(e).exception();
        }
    }

    private void check(List<ApiMessageAndVersion> records) {
        Map<Uuid, String> names = new HashMap<>();
        Map<String, Integer> added = new HashMap<>();
        TwinlogQuorum quorum = log.quorum();
        for (ApiMessageAndVersion record : records) {
            if (record.message() instanceof TopicRecord topic) {
                names.put(topic.topicId(), topic.name());
            } else if (record.message() instanceof PartitionRecord partition) {
                String name = names.computeIfAbsent(
                        partition.topicId(), id -> quorum.topicName(id).orElse(""));
                added.merge(name, 1, Integer::sum);
            }
        }
        for (Link link : added.isEmpty() ? List.<Link>of() : log.links()) {
            if (added.keySet().stream().anyMatch(link.spec()::coversTopic)) {
                Map<String, Integer> all = new HashMap<>(added);
                quorum.topics().forEach((name, id) -> all.merge(name, quorum.partitionCount(id), Integer::sum));
                all.keySet().removeIf(name -> !link.spec().coversTopic(name));
                LinkSize size = new LinkSize(
                        all.size(),
                        all.values().stream().mapToLong(count -> count).sum());
                LinkSize judged =
                        StateCodec.hasAttachment(quorum.settings(LinkView.STATE), link.name() + "/" + LinkSize.DEFLATES)
                                ? size
                                : size.plain();
                if (!judged.fits()) {
                    throw new PolicyViolationException(judged.refusal(link.name()));
                }
            }
        }
    }
}
