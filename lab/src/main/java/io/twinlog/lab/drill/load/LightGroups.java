package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.load.LightGroup.Cursor;
import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.OutOfRange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/** Runs many light groups on one thread, with one fetch in flight to each broker. */
final class LightGroups extends Worker {
    private static final short FETCH_VERSION = 12;
    private static final int WAIT_MS = 200;
    private static final int MIN_BYTES = 64_000;
    private static final int PARTITION_BYTES = 1 << 20;

    private final List<LightGroup> groups;

    /** Those that were fetched go to the back, so groups on the same partition take turns. */
    private final Set<Cursor> idle = new LinkedHashSet<>();

    private final Set<Node> fetching = new HashSet<>();
    private long progressUs;

    LightGroups(Stage stage, List<Client> clients) {
        super(stage, clients.get(0));
        groups = clients.stream().map(each -> new LightGroup(stage, each)).toList();
        groups.forEach(group -> idle.addAll(group.cursors));
    }

    @Override
    void work() {
        try (Wire wire = new Wire(stage, client)) {
            while (!over()) {
                long nowUs = Clock.nowUs();
                List<LightGroup> asking = groups.stream()
                        .filter(group -> group.needsCoordinator(nowUs))
                        .toList();
                if (!asking.isEmpty()) {
                    wire.anyReadyNode().ifPresent(node -> LightGroup.findCoordinators(wire, node, asking));
                }
                groups.forEach(group -> group.advance(wire, nowUs));
                fetch(wire, nowUs);
                wire.poll();
                ready = ready || cursors().allMatch(cursor -> cursor.leaderEpoch.isPresent());
            }
        }
    }

    private Stream<Cursor> cursors() {
        return groups.stream().flatMap(group -> group.cursors.stream());
    }

    private boolean over() {
        if (!stage.finalEnds.isDone()) {
            progressUs = Clock.nowUs();
            return false;
        }
        long[] ends = stage.finalEnds.join();
        return Clock.nowUs() - progressUs > Drain.STUCK_US
                || cursors().allMatch(cursor -> cursor.offset >= ends[cursor.number]);
    }

    private void fetch(Wire wire, long nowUs) {
        Map<Node, Map<TopicPartition, Cursor>> requests = new HashMap<>();
        for (Cursor cursor : idle) {
            if (nowUs >= cursor.retryUs) {
                wire.readyLeader(cursor.partition)
                        .filter(node -> !fetching.contains(node) && cursor.current(wire))
                        .ifPresent(node -> requests.computeIfAbsent(node, n -> new LinkedHashMap<>())
                                .putIfAbsent(cursor.partition, cursor));
            }
        }
        requests.forEach((node, cursors) -> fetch(wire, node, cursors));
    }

    private void fetch(Wire wire, Node node, Map<TopicPartition, Cursor> cursors) {
        Map<TopicPartition, FetchRequest.PartitionData> wanted = new LinkedHashMap<>();
        cursors.forEach((partition, cursor) -> wanted.put(
                partition,
                new FetchRequest.PartitionData(
                        Uuid.ZERO_UUID, cursor.offset, -1, PARTITION_BYTES, cursor.leaderEpoch)));
        cursors.values().forEach(idle::remove);
        fetching.add(node);
        wire.send(
                node,
                FetchRequest.Builder.forConsumer(FETCH_VERSION, WAIT_MS, MIN_BYTES, wanted),
                FetchResponse.class,
                response -> {
                    var answers = response.map(r -> r.responseData(Map.of(), FETCH_VERSION))
                            .orElseGet(LinkedHashMap::new);
                    wanted.forEach((partition, asked) -> {
                        Cursor cursor = Objects.requireNonNull(cursors.get(partition));
                        var answer = answers.get(partition);
                        if (answer != null && asked.currentLeaderEpoch.equals(cursor.leaderEpoch)) {
                            take(wire, cursor, answer);
                        }
                    });
                    idle.addAll(cursors.values());
                    fetching.remove(node);
                });
    }

    /** Kafka's refusal does not say where the log starts. If this asking fails, the next refusal repeats it. */
    private void startOver(Wire wire, Cursor cursor) {
        long lost = cursor.offset;
        var earliest = new ListOffsetsPartition()
                .setPartitionIndex(cursor.partition.partition())
                .setTimestamp(ListOffsetsRequest.EARLIEST_TIMESTAMP);
        var request = ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_UNCOMMITTED)
                .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(Map.of(cursor.partition, earliest)));
        wire.readyLeader(cursor.partition).ifPresent(node -> {
            cursor.retryUs = Long.MAX_VALUE;
            wire.send(node, request, ListOffsetsResponse.class, response -> {
                cursor.retryUs = Clock.nowUs() + Wire.BACKOFF_US;
                long start = response.map(
                                r -> r.topics().get(0).partitions().get(0).offset())
                        .orElse(-1L);
                if (start >= 0 && cursor.offset == lost) {
                    cursor.offset = start;
                }
                if (start > lost) {
                    stage.events.accept(new OutOfRange(cursor.number, cursor.group, lost, start, Clock.nowUs()));
                }
            });
        });
    }

    private void take(Wire wire, Cursor cursor, FetchResponseData.PartitionData answer) {
        Errors error = Errors.forCode(answer.errorCode());
        if (error != Errors.NONE) {
            wire.refresh();
            cursor.retryUs = Clock.nowUs() + Wire.BACKOFF_US;
            if (error == Errors.OFFSET_OUT_OF_RANGE) {
                stage.events.accept(new OutOfRange(cursor.number, cursor.group, cursor.offset, -1, Clock.nowUs()));
                startOver(wire, cursor);
            }
            return;
        }
        for (RecordBatch batch : FetchResponse.recordsOrFail(answer).batches()) {
            for (var record : batch) {
                if (record.offset() >= cursor.offset) {
                    stage.events.accept(Payload.read(
                            cursor.number,
                            cursor.group,
                            record.offset(),
                            batch.partitionLeaderEpoch(),
                            record.value()));
                    cursor.offset = record.offset() + 1;
                    cursor.lastRecordEpoch = batch.partitionLeaderEpoch();
                    cursor.uncommitted = true;
                    progressUs = Clock.nowUs();
                }
            }
        }
    }
}
