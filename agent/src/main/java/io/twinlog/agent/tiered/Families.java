package io.twinlog.agent.tiered;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.sync.Ancestors;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;

/** The names under which a partition's remote segments are filed: its own, and those of its {@link Ancestors}. */
final class Families {
    private final Supplier<LinkView> view;

    /** Of this broker's partitions. Kafka deletes a topic's segments after its note has gone. */
    private final Map<TopicIdPartition, List<TopicIdPartition>> hosted = new ConcurrentHashMap<>();

    Families(Supplier<LinkView> view) {
        this.view = view;
    }

    /** Returns all names of these partitions. */
    Set<TopicIdPartition> host(Set<TopicIdPartition> partitions) {
        return partitions.stream()
                .flatMap(partition -> hosted.computeIfAbsent(partition, this::stored).stream())
                .collect(Collectors.toSet());
    }

    private List<TopicIdPartition> stored(TopicIdPartition partition) {
        List<TopicIdPartition> names = new ArrayList<>(List.of(partition));
        ancestors(view.get(), LinkView.id(partition.topicId()))
                .forEach((id, name) ->
                        names.add(new TopicIdPartition(LinkView.kafkaId(id), partition.partition(), name)));
        return names;
    }

    private static Map<UUID, String> ancestors(LinkView view, UUID heir) {
        return view.attachment(Ancestors.OWNER, Ancestors.key(heir), Ancestors.class)
                .orElse(Ancestors.NONE)
                .names();
    }

    /** A deleted topic has only those that no other topic uses, so that Kafka deletes no more. */
    List<TopicIdPartition> of(TopicIdPartition partition) {
        List<TopicIdPartition> names = hosted.getOrDefault(partition, List.of(partition));
        LinkView now = view.get();
        return exists(now, partition.topicId())
                ? names
                : names.stream().filter(name -> !isUsed(now, name.topicId())).toList();
    }

    private static boolean exists(LinkView view, Uuid topic) {
        return view.image().topics().getTopic(topic) != null;
    }

    private static boolean isUsed(LinkView view, Uuid topic) {
        return exists(view, topic)
                || Ancestors.heirs(view.attachmentNames(Ancestors.OWNER))
                        .anyMatch(heir -> exists(view, LinkView.kafkaId(heir))
                                && ancestors(view, heir).containsKey(LinkView.id(topic)));
    }

    /** Returns the names that this broker no longer needs. */
    Set<TopicIdPartition> leave(Set<TopicIdPartition> partitions) {
        Set<TopicIdPartition> names = new HashSet<>();
        partitions.forEach(partition -> names.addAll(of(partition)));
        hosted.keySet().removeAll(partitions);
        hosted.values().forEach(used -> used.forEach(names::remove));
        return names;
    }
}
