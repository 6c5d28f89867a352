package io.twinlog.agent.migration;

import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.core.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a broker of the source, with a thread that fetches for some copies. A stock broker serves one request
 * of a connection at a time, so a long line is filled by having many lanes.
 */
final class Lane implements Runnable {
    /** For all lanes of a broker together. */
    private static final long BUDGET_BYTES = 96 << 20;

    private static final int LEAST_BYTES = 1 << 20;
    private static final int MOST_BYTES = 32 << 20;
    private static final int GATHERED_BYTES = 64 << 10;
    private static final int WAIT_MS = 200;
    private static final int LONGEST_WAIT_MS = 12_800;
    private static final Duration REST = Duration.ofMillis(20);

    /** Longer than a quota on the source delays an answer. */
    private static final Duration SILENCE = Duration.ofSeconds(30);

    final Endpoint endpoint;
    private final SourceCluster source;
    private final LongSupplier nanos;
    private final LongSupplier allBacklogs;

    /** In the order in which they last had records, so that a full answer starves none. */
    private final Set<Inflow> inflows = new LinkedHashSet<>();

    /** Some brokers cancel a read of their remote tier when the fetch's wait ends. Zero while no copy needs more time. */
    private int longWaitMs;

    private boolean ended;
    private volatile long backlog;

    Lane(Endpoint endpoint, SourceCluster source, LongSupplier allBacklogs, LongSupplier nanos) {
        this.allBacklogs = allBacklogs;
        this.endpoint = endpoint;
        this.source = source;
        this.nanos = nanos;
    }

    /** Returns false if the lane has ended. */
    synchronized boolean add(Inflow inflow) {
        if (!ended) {
            inflows.add(inflow);
            backlog = backlog + inflow.backlog();
        }
        return !ended;
    }

    /** In records, as of its last request. */
    long backlog() {
        return backlog;
    }

    synchronized int size() {
        return inflows.size();
    }

    synchronized boolean hasEnded() {
        return ended;
    }

    /** Gives its copies up at once. The thread ends with its next answer, which it drops. */
    synchronized void end(@Nullable String why) {
        ended = true;
        inflows.forEach(inflow -> inflow.detach(why));
        inflows.clear();
    }

    @Override
    public void run() {
        String why = null;
        try (KafkaConnection connection = source.dial(endpoint)) {
            source.layout(connection, List.of());
            connection.reuseBuffers();
            while (!connection.isSuperseded() && hasWork()) {
                fetch(connection);
            }
        } catch (RuntimeException e) {
            why = Futures.message(e);
        } finally {
            end(why);
        }
    }

    private synchronized boolean hasWork() {
        inflows.removeIf(inflow -> !inflow.leader.leads() || !inflow.mayChange());
        return !inflows.isEmpty();
    }

    private synchronized List<Inflow> due() {
        // Catching up must not push the copy's own followers out of sync.
        return inflows.stream()
                .filter(inflow -> !inflow.leader.followerStruggles())
                .toList();
    }

    private void fetch(KafkaConnection connection) {
        List<Inflow> asked = due();
        if (asked.isEmpty()) {
            LockSupport.parkNanos(REST.toNanos());
            return;
        }
        Map<TopicPartition, FetchRequest.PartitionData> wanted = new LinkedHashMap<>();
        Map<Uuid, String> names = new HashMap<>();
        backlog = asked.stream().mapToLong(Inflow::backlog).sum();
        // Each answer takes a round trip, so with equal shares the hottest partition would end long after the rest.
        double share = backlog / (double) Math.max(backlog + 1, allBacklogs.getAsLong());
        int bytes = (int) Math.max(LEAST_BYTES, Math.min(MOST_BYTES, BUDGET_BYTES * share));
        for (Inflow inflow : asked) {
            wanted.put(inflow.leader.name(), inflow.request(bytes));
            names.put(inflow.route().topicId(), inflow.leader.name().topic());
        }
        if (asked.stream().allMatch(inflow -> inflow.isAligned() && inflow.backlog() == 0)) {
            longWaitMs = 0;
        }
        int waitMs = asked.stream().allMatch(Inflow::isAligned) ? WAIT_MS : (int) REST.toMillis();
        FetchRequest request = connection.build(
                FetchRequest.Builder.forConsumer(
                                ApiKeys.FETCH.latestVersion(false),
                                Math.max(waitMs, longWaitMs),
                                longWaitMs == 0 && asked.stream().allMatch(Inflow::isPatient) ? GATHERED_BYTES : 1,
                                wanted)
                        .setMaxBytes(bytes),
                SILENCE);
        long askedNanos = nanos.getAsLong();
        FetchResponse response = (FetchResponse) connection.exchange(request, SILENCE);
        SourceCluster.check("serve a fetch", response.error().code());
        var answers = response.responseData(names, request.version());
        for (Inflow inflow : asked) {
            FetchResponseData.PartitionData answer = answers.get(inflow.leader.name());
            if (answer != null) {
                deliver(inflow, answer, askedNanos);
            }
        }
        long received =
                answers.values().stream().mapToLong(FetchResponse::recordsSize).sum();
        List<Inflow> starved = asked.stream()
                .filter(inflow -> isWithheld(wanted.get(inflow.leader.name()), answers.get(inflow.leader.name())))
                .toList();
        if (received == 0 && longWaitMs == LONGEST_WAIT_MS) {
            starved.forEach(Inflow::starve);
        }
        if (!starved.isEmpty() && received < bytes / 2) {
            longWaitMs = Math.min(LONGEST_WAIT_MS, 2 * Math.max(WAIT_MS, longWaitMs));
        }
    }

    private static boolean isWithheld(
            FetchRequest.@Nullable PartitionData asked, FetchResponseData.@Nullable PartitionData answer) {
        return asked != null
                && answer != null
                && FetchResponse.recordsSize(answer) == 0
                && !FetchResponse.isDivergingEpoch(answer)
                && asked.fetchOffset < answer.highWatermark();
    }

    /** Under the lane's lock, so that a copy is never handed the answer to another attachment's request. */
    private synchronized void deliver(Inflow inflow, FetchResponseData.PartitionData answer, long askedNanos) {
        if (!inflows.contains(inflow)) {
            return;
        }
        boolean goesOn;
        try {
            goesOn = inflow.take(answer, askedNanos);
        } catch (RuntimeException e) {
            goesOn = inflow.detach(Futures.message(e));
        }
        if (!goesOn || FetchResponse.recordsSize(answer) > 0) {
            inflows.remove(inflow);
        }
        if (goesOn) {
            inflows.add(inflow);
        }
    }
}
