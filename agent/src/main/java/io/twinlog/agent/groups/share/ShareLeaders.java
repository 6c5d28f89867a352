package io.twinlog.agent.groups.share;

import static io.twinlog.agent.broker.Private.field;
import static io.twinlog.agent.broker.Private.method;
import static io.twinlog.agent.broker.Private.run;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.core.Call;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import kafka.server.share.SharePartition;
import kafka.server.share.SharePartitionCache;
import kafka.server.share.SharePartitionManager;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.server.share.SharePartitionKey;
import org.jspecify.annotations.Nullable;

/** Asks partition leaders where a share group began. Kafka stores that only with the first acknowledgement. */
final class ShareLeaders {
    private static final Field CACHE = field(SharePartitionManager.class, "partitionCache");
    private static final Method STATE = method(SharePartition.class, "partitionState");
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final Broker broker;

    /** Where each of Kafka's share partitions began on this broker. The keys are weak, and compare by identity. */
    private final Map<Object, Beginning> began = Collections.synchronizedMap(new WeakHashMap<>());

    /** To the leader of each partition. */
    record FindShareStarts(String group, List<PartitionId> partitions) implements Call<Found> {}

    record Found(List<Start> starts) {}

    /** To each broker. */
    record ForgetShareState(String group, Set<PartitionId> partitions) implements Call<Done> {}

    record Start(PartitionId partition, long offset) {}

    /** @param fromAll whether every leader answered */
    record Heard(Map<PartitionId, Long> starts, boolean fromAll) {}

    /** @param generation null if the group was in no link */
    private record Beginning(@Nullable Integer generation, long offset) {}

    ShareLeaders(Broker broker) {
        this.broker = broker;
        broker.calls().serve(FindShareStarts.class, Access.NODE, (call, caller) -> find(call));
        broker.calls().serve(ForgetShareState.class, Access.NODE, (call, caller) -> {
            forgetIf(key ->
                    key.groupId().equals(call.group()) && call.partitions().contains(id(key)));
            return Done.DONE;
        });
    }

    /** Leaves out the partitions that the group has not fetched, and those whose leader does not answer. */
    Heard ask(String group, List<PartitionId> partitions) {
        var topics = broker.view().image().topics();
        Map<Integer, List<PartitionId>> byLeader = new HashMap<>();
        for (PartitionId id : partitions) {
            var partition = topics.getPartition(LinkView.kafkaId(id.topic()), id.index());
            if (partition != null && partition.leader >= 0) {
                byLeader.computeIfAbsent(partition.leader, leader -> new ArrayList<>())
                        .add(id);
            }
        }
        List<CompletableFuture<Found>> answers = new ArrayList<>();
        byLeader.forEach((leader, its) -> answers.add(
                broker.network().call(new Address.Broker(leader), new FindShareStarts(group, its), TIMEOUT)));
        Map<PartitionId, Long> starts = answers.stream()
                .flatMap(answer -> answer.exceptionally(silent -> new Found(List.of())).join().starts().stream())
                .collect(Collectors.toMap(Start::partition, Start::offset));
        return new Heard(starts, answers.stream().noneMatch(CompletableFuture::isCompletedExceptionally));
    }

    void began(Object partition, String group, long offset) {
        began.put(partition, new Beginning(generationOf(group), offset));
    }

    private @Nullable Integer generationOf(String group) {
        Link link = broker.view().linkOfGroup(group);
        return link == null ? null : link.generation();
    }

    /** Makes this broker read the group's state anew. */
    void forget(String group) {
        forgetIf(key -> key.groupId().equals(group));
    }

    /** The same for every group's state in these partitions. */
    void forget(Set<PartitionId> partitions) {
        forgetIf(key -> partitions.contains(id(key)));
    }

    /** Blocks, and fails if a broker is silent. */
    void forgetEverywhere(String group, Set<PartitionId> partitions) {
        for (int id : broker.liveBrokers()) {
            broker.network().await(new Address.Broker(id), new ForgetShareState(group, partitions), TIMEOUT);
        }
    }

    private static PartitionId id(SharePartitionKey key) {
        return new PartitionId(LinkView.id(key.topicId()), key.partition());
    }

    private void forgetIf(Predicate<SharePartitionKey> chosen) {
        SharePartitionCache cache = cache();
        cache.cachedSharePartitionKeys().stream().filter(chosen).toList().forEach(cache::remove);
    }

    private SharePartitionCache cache() {
        return (SharePartitionCache) run(() -> CACHE.get(broker.server().sharePartitionManager()));
    }

    private Found find(FindShareStarts call) {
        SharePartitionCache cache = cache();
        List<Start> starts = new ArrayList<>();
        Set<PartitionId> asked = Set.copyOf(call.partitions());
        for (TopicIdPartition cached : cache.topicIdPartitionsForGroup(call.group())) {
            PartitionId id = new PartitionId(LinkView.id(cached.topicId()), cached.partition());
            SharePartition partition =
                    asked.contains(id) ? cache.get(new SharePartitionKey(call.group(), cached)) : null;
            Beginning beginning = began.get(partition);
            // What is left from this cluster's last turn goes only at the group's next fetch.
            if (beginning != null
                    && (beginning.generation() == null || beginning.generation().equals(generationOf(call.group())))
                    && run(() -> STATE.invoke(partition)).toString().equals("ACTIVE")) {
                starts.add(new Start(id, beginning.offset()));
            }
        }
        return new Found(starts);
    }
}
