package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Committed;
import io.twinlog.lab.drill.record.Event.Unanswered;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetCommitResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;

/**
 * A group that commits offsets without joining. Whenever a partition's leader epoch changes it
 * resumes from the committed offset and, like librdkafka, trusts that offset without validating it. It has its
 * own connection to its coordinator: Kafka answers a connection in turn, and each of these requests awaits a write.
 */
final class LightGroup {
    private static final long COMMIT_US = Clock.SECOND_US;

    /** The group's place in one partition. */
    static final class Cursor {
        final Client group;
        final int number;
        final TopicPartition partition;

        /** The leader epoch under which the offset holds; empty until the group has resumed. */
        Optional<Integer> leaderEpoch = Optional.empty();

        long offset;
        int lastRecordEpoch;
        boolean uncommitted;
        long retryUs;

        Cursor(Client group, int number, TopicPartition partition) {
            this.group = group;
            this.number = number;
            this.partition = partition;
        }

        boolean current(Wire wire) {
            return leaderEpoch.isPresent() && leaderEpoch.equals(wire.leaderEpoch(partition));
        }
    }

    final List<Cursor> cursors;
    private final Stage stage;
    private final Client client;
    private final String name;
    private Optional<Node> coordinator = Optional.empty();
    private boolean waiting;
    private long retryUs;
    private long commitUs;

    LightGroup(Stage stage, Client client) {
        this.stage = stage;
        this.client = client;
        name = stage.layout.kafkaName(client);
        cursors = stage.layout
                .partitionsOf(client)
                .mapToObj(number -> new Cursor(client, number, stage.layout.name(number)))
                .toList();
        commitUs = Clock.nowUs() + stage.random(client).nextLong(COMMIT_US);
    }

    /** Resumes or commits, if either is needed. It only ever has one request under way. */
    void advance(Wire wire, long nowUs) {
        if (waiting || coordinator.isEmpty()) {
            return;
        }
        List<Cursor> lost = cursors.stream()
                .filter(cursor -> !cursor.current(wire)
                        && wire.leaderEpoch(cursor.partition).isPresent())
                .toList();
        boolean commitDue = nowUs >= commitUs && cursors.stream().anyMatch(cursor -> cursor.uncommitted);
        if (lost.isEmpty() && !commitDue) {
            return;
        }
        if (!wire.ready(coordinator.get())) {
            if (wire.unreachable(coordinator.get())) {
                answered(Errors.NETWORK_EXCEPTION);
            }
        } else if (!lost.isEmpty()) {
            resume(wire, coordinator.get(), lost);
        } else {
            commit(wire, coordinator.get(), nowUs);
        }
    }

    boolean needsCoordinator(long nowUs) {
        return coordinator.isEmpty() && !waiting && nowUs >= retryUs;
    }

    /** One request for all, since each would wait behind a fetch on the shared connection. */
    static void findCoordinators(Wire wire, Node node, List<LightGroup> groups) {
        groups.forEach(group -> group.waiting = true);
        var data = new FindCoordinatorRequestData()
                .setCoordinatorKeys(groups.stream().map(group -> group.name).toList());
        wire.send(node, new FindCoordinatorRequest.Builder(data), FindCoordinatorResponse.class, response -> {
            for (LightGroup group : groups) {
                var found = response.flatMap(r -> r.coordinatorByKey(group.name));
                if (group.answered(found.map(c -> Errors.forCode(c.errorCode())).orElse(Errors.NETWORK_EXCEPTION))) {
                    group.coordinator = found.map(c -> wire.apart(group.client, c.nodeId(), c.host(), c.port()));
                }
            }
        });
    }

    private void resume(Wire wire, Node node, List<Cursor> lost) {
        waiting = true;
        Map<Cursor, Optional<Integer>> epochs =
                lost.stream().collect(Collectors.toMap(cursor -> cursor, cursor -> wire.leaderEpoch(cursor.partition)));
        // As stock consumers ask. Otherwise Kafka answers from the high watermark, which is seconds old after all
        // replicas crashed.
        var data = new OffsetFetchRequestData().setRequireStable(true);
        data.groups().add(new OffsetFetchRequestGroup().setGroupId(name).setTopics(topicsOf(lost)));
        wire.send(node, OffsetFetchRequest.Builder.forTopicNames(data, false), OffsetFetchResponse.class, response -> {
            var answer = response.map(r -> r.group(name));
            if (answered(answer.map(LightGroup::errorOf).orElse(Errors.NETWORK_EXCEPTION))) {
                seek(answer.orElseThrow(), epochs);
            }
        });
    }

    private static List<OffsetFetchRequestTopics> topicsOf(List<Cursor> cursors) {
        List<OffsetFetchRequestTopics> topics = new ArrayList<>();
        cursors.stream()
                .collect(Collectors.groupingBy(
                        cursor -> cursor.partition.topic(),
                        Collectors.mapping(cursor -> cursor.partition.partition(), Collectors.toList())))
                .forEach((topic, indexes) ->
                        topics.add(new OffsetFetchRequestTopics().setName(topic).setPartitionIndexes(indexes)));
        return topics;
    }

    private static void seek(OffsetFetchResponseGroup answer, Map<Cursor, Optional<Integer>> epochs) {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        answer.topics()
                .forEach(topic -> topic.partitions()
                        .forEach(p -> offsets.put(
                                new TopicPartition(topic.name(), p.partitionIndex()), p.committedOffset())));
        epochs.forEach((cursor, epoch) -> {
            cursor.offset = Math.max(0, offsets.getOrDefault(cursor.partition, 0L));
            cursor.leaderEpoch = epoch;
            cursor.uncommitted = false;
        });
    }

    private static Errors errorOf(OffsetFetchResponseGroup group) {
        return group.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .map(partition -> Errors.forCode(partition.errorCode()))
                .filter(error -> error != Errors.NONE)
                .findAny()
                .orElse(Errors.forCode(group.errorCode()));
    }

    private void commit(Wire wire, Node node, long nowUs) {
        waiting = true;
        commitUs = nowUs + COMMIT_US;
        var data = new OffsetCommitRequestData().setGroupId(name);
        Map<Cursor, Long> offsets = cursors.stream()
                .filter(cursor -> cursor.uncommitted)
                .collect(Collectors.toMap(cursor -> cursor, cursor -> cursor.offset));
        offsets.keySet().stream()
                .collect(Collectors.groupingBy(
                        cursor -> cursor.partition.topic(),
                        Collectors.mapping(
                                cursor -> new OffsetCommitRequestPartition()
                                        .setPartitionIndex(cursor.partition.partition())
                                        .setCommittedOffset(cursor.offset)
                                        .setCommittedLeaderEpoch(cursor.lastRecordEpoch),
                                Collectors.toList())))
                .forEach((topic, partitions) -> data.topics()
                        .add(new OffsetCommitRequestTopic().setName(topic).setPartitions(partitions)));
        wire.send(node, OffsetCommitRequest.Builder.forTopicNames(data), OffsetCommitResponse.class, response -> {
            Errors error = response.map(r -> r.errorCounts().keySet().stream()
                            .filter(e -> e != Errors.NONE)
                            .findAny()
                            .orElse(Errors.NONE))
                    .orElse(Errors.NETWORK_EXCEPTION);
            if (answered(error)) {
                offsets.forEach((cursor, offset) -> {
                    cursor.uncommitted = cursor.offset != offset;
                    stage.events.accept(new Committed(cursor.number, client, offset, nowUs, Clock.nowUs()));
                });
            } else {
                offsets.forEach((cursor, offset) ->
                        stage.events.accept(new Unanswered(cursor.number, client, offset, Clock.nowUs())));
            }
        });
    }

    private boolean answered(Errors error) {
        waiting = false;
        if (error != Errors.NONE) {
            coordinator = Optional.empty();
            retryUs = Clock.nowUs() + Wire.BACKOFF_US;
            if (error == Errors.UNKNOWN_MEMBER_ID) {
                // After a lossy failover, a connection must read the offsets before it commits. The checker excuses
                // only that.
                cursors.forEach(cursor -> cursor.leaderEpoch = Optional.empty());
            }
            if (!(error.exception() instanceof RetriableException)) {
                stage.failed(client, error.exception());
            }
        }
        return error == Errors.NONE;
    }
}
