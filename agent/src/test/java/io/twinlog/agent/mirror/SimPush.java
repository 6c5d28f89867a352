package io.twinlog.agent.mirror;

import static io.twinlog.agent.broker.TestBroker.PARTITION;
import static io.twinlog.agent.broker.TestBroker.TOPIC_ID;

import io.twinlog.agent.push.PushSession;
import io.twinlog.agent.push.PushWindow;
import io.twinlog.agent.push.PushedLogs;
import io.twinlog.core.call.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.random.RandomGenerator;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.server.storage.log.FetchParams;

/**
 * One connection on which a leader pushes, with the real session at one end and the real window at the other. Requests and
 * pushes stay on it from step to step, also through elections and truncations.
 */
final class SimPush implements Loop {
    static final int WINDOW = 3;

    private final SimBroker follower;
    private final SimBroker leader;
    /** Another object once the leader has restarted. */
    private final Partition served;

    private final PushSession session;
    private final Queue<FetchRequestData> requests = new ArrayDeque<>();
    private final Queue<FetchResponseData> pushes = new ArrayDeque<>();
    private final Queue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::nanos).thenComparingLong(Task::number));
    private PushWindow window;
    private FetchRequest.PartitionData told;
    private boolean brought;
    private long nanos;
    private long scheduled;

    private record Task(long nanos, long number, Runnable work) {}

    SimPush(SimBroker follower, SimBroker leader) {
        this.follower = follower;
        this.leader = leader;
        served = leader.partition;
        session = new PushSession(
                this,
                wakes -> new PushedLogs(
                        leader.kafka.replicas,
                        id -> Optional.of(PARTITION.topic()),
                        leader.kafka.quotas.leader(),
                        wakes),
                () -> 1_000_000,
                (to, push) -> {});
    }

    boolean reaches(SimBroker other) {
        return other == leader && leader.up && leader.partition == served;
    }

    /** What Kafka's fetcher gets for a request. */
    Map<TopicPartition, FetchResponseData.PartitionData> exchange(FetchRequest.PartitionData wanted) {
        var asked = new FetchRequest.PartitionData(
                TOPIC_ID,
                wanted.fetchOffset,
                wanted.logStartOffset,
                Integer.MAX_VALUE,
                wanted.currentLeaderEpoch,
                wanted.lastFetchedEpoch);
        var moved =
                asked.equals(told) ? Map.<TopicPartition, FetchRequest.PartitionData>of() : Map.of(PARTITION, asked);
        told = asked;
        FetchRequestData request = FetchRequest.Builder.forReplica((short) 17, follower.id, -1, 500, 1, moved)
                .build()
                .data();
        requests.addAll(window == null ? List.of(request) : window.requests(request));
        leader.run(served::tryCompleteDelayedRequests);
        while (pushes.isEmpty()) {
            if (requests.isEmpty()) {
                runUntil(tasks.element().nanos());
            } else {
                deliver();
            }
        }
        FetchResponseData push = pushes.remove();
        if (window == null) {
            window = new PushWindow(WINDOW, 1);
        } else {
            window.take(push);
        }
        brought = !push.responses().isEmpty();
        return brought ? Map.of(PARTITION, push.responses().get(0).partitions().get(0)) : Map.of();
    }

    /** Whether the last push had the partition. */
    boolean brought() {
        return brought;
    }

    /** What the leader does while its follower is busy. */
    void goOn(RandomGenerator random) {
        while (reaches(leader) && !requests.isEmpty() && random.nextBoolean()) {
            deliver();
        }
        if (reaches(leader) && random.nextBoolean()) {
            leader.run(served::tryCompleteDelayedRequests);
            runUntil(nanos + Duration.ofMillis(random.nextInt(600)).toNanos());
        }
    }

    private void deliver() {
        int bytes = leader.cluster.world.answerBytes;
        FetchParams params = new FetchParams(follower.id, -1, 500, 1, bytes, FetchIsolation.LOG_END, Optional.empty());
        leader.run(() -> session.take(params, requests.remove(), push -> pushes.add(push.data())));
    }

    private void runUntil(long end) {
        while (!tasks.isEmpty() && tasks.element().nanos() <= end) {
            Task task = tasks.remove();
            nanos = Math.max(nanos, task.nanos());
            leader.run(task.work()::run);
        }
        nanos = end;
    }

    void close() {
        session.close();
    }

    @Override
    public void execute(Runnable task) {
        schedule(Duration.ZERO, task);
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
        tasks.add(new Task(nanos + delay.toNanos(), scheduled++, task));
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return SimEdges.wallMillis;
    }
}
