package io.twinlog.core.call;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** What this broker's metadata says about its own cluster. It may be out of date. */
public interface LocalCluster {
    String clusterId();

    int brokerId();

    /** The brokers that are not fenced. Only they lead partitions. */
    Set<Integer> liveBrokers();

    Set<Integer> registeredBrokers();

    /** Whether this broker believes that it is the driver. For a while two may. */
    boolean isDriver();

    /** How far into the metadata log this view reaches. */
    long metadataOffset();

    List<Link> links();

    /** The protocol that every node of this cluster, the other cluster and the witness speak; 0 until all were heard. */
    int protocolWith(Link link);

    /** After how many transactions a level link does without a recovery point; empty if it never does. */
    default OptionalInt ordersAfter() {
        return OptionalInt.empty();
    }

    <T> Optional<T> attachment(String link, String key, Class<T> type);

    Set<String> attachmentNames(String link);

    /** The topics that the link covers here, without shadows. */
    List<Topic> topics(String link);

    default int partitions(Link link) {
        return topics(link.name()).stream().mapToInt(Topic::partitions).sum();
    }

    /** Whether raising the link's leader epochs takes longer than a promotion. */
    default boolean isLarge(Link link) {
        return false;
    }

    /** The partitions without a leader that a flip may need: those of linked and of internal topics. */
    List<String> leaderless();

    /** The same without those that only another link needs. */
    default List<String> leaderless(Link link) {
        return leaderless().stream()
                .filter(partition -> {
                    String topic = partition.substring(0, partition.lastIndexOf('-'));
                    return links().stream()
                            .map(Link::spec)
                            .filter(other -> !other.id().equals(link.spec().id()))
                            .noneMatch(other -> other.coversTopic(topic)
                                    || Stream.of(Shadow.values())
                                            .anyMatch(shadow ->
                                                    shadow.topic(other).equals(topic)));
                })
                .toList();
    }

    record Topic(String name, UUID id, int partitions) {}
}
