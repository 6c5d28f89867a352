package io.twinlog.agent.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.WithLog;
import io.twinlog.agent.records.LogCalls.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class JoinedAppendsTest extends WithLog {
    private static final int BROKERS = 20;
    private static final int OVERTAKEN = 7;

    private final JoinedAppends appends = new JoinedAppends(() -> new JoinedAppends.Target(log, 1), this::write);
    private final List<String> keys = new ArrayList<>();
    private final Map<Integer, CompletableFuture<Long>> told = new ConcurrentHashMap<>();
    private final List<Thread> threads = IntStream.range(0, BROKERS)
            .mapToObj(broker -> new Thread(() -> send(broker)))
            .toList();
    private int writes;

    @Test
    void brokersShareASyncAndEachIsToldItsOwnOffsetOrRefusal() throws InterruptedException {
        threads.forEach(Thread::start);
        for (Thread thread : threads) {
            thread.join();
        }

        assertThat(writes).isLessThanOrEqualTo(2);
        assertThat(told.remove(OVERTAKEN)).isCompletedExceptionally();
        assertThat(keys).hasSize(2 * (BROKERS - 1));
        assertThat(told)
                .hasSize(BROKERS - 1)
                .allSatisfy(
                        (broker, first) -> assertThat(first).isCompletedWithValue((long) keys.indexOf(broker + "a")));
    }

    private void send(int broker) {
        told.put(
                broker,
                appends.append(
                        List.of(new Entry(broker + "a", null), new Entry(broker + "b", null)),
                        new AppendFence.Turn(new UUID(0, broker), 0, broker == OVERTAKEN ? 0 : 1)));
    }

    /** The first lasts until all others wait or have ended. */
    private CompletableFuture<Long> write(MemoryRecords records) {
        while (writes == 0
                && threads.stream()
                        .filter(thread -> thread != Thread.currentThread())
                        .map(Thread::getState)
                        .anyMatch(state -> state != Thread.State.WAITING && state != Thread.State.TERMINATED)) {
            LockSupport.parkNanos(1_000_000);
        }
        writes++;
        long first = keys.size();
        records.records().forEach(record -> keys.add(Utils.utf8(record.key())));
        return CompletableFuture.completedFuture(first);
    }
}
