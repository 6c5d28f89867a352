package io.twinlog.agent.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.NoAnswer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedAppendsTest {
    private static final int THREADS = 200;
    private static final long FAILED = -1;

    private final List<String> log = new ArrayList<>();
    private final List<String> refused = new ArrayList<>();
    private final Map<String, Long> told = new ConcurrentHashMap<>();
    private final List<Thread> threads = new ArrayList<>();
    private int batches;

    @Test
    void eachThreadGetsItsOwnOffsetOrItsBatchsFailure() throws InterruptedException {
        SharedAppends appends = new SharedAppends(this::send);
        IntStream.range(0, THREADS).forEach(index -> threads.add(new Thread(() -> append(appends, "key" + index))));
        threads.forEach(Thread::start);
        for (Thread thread : threads) {
            thread.join();
        }

        assertThat(batches)
                .as("the first entry, and then 20 MB in batches of about one")
                .isBetween(18, 22);
        assertThat(refused).isNotEmpty();
        assertThat(log.size() + refused.size()).isEqualTo(THREADS);
        assertThat(told)
                .hasSize(THREADS)
                .allSatisfy((key, offset) -> assertThat(offset).isEqualTo(log.indexOf(key)));
    }

    private void append(SharedAppends appends, String key) {
        try {
            told.put(key, appends.append(new LogCalls.Entry(key, new byte[100_000])));
        } catch (NoAnswer e) {
            told.put(key, FAILED);
        }
    }

    /** The first append lasts until all others wait, and the third fails. */
    private long send(List<LogCalls.Entry> entries) {
        while (batches == 0
                && threads.stream()
                                .filter(thread -> thread.getState() == Thread.State.WAITING)
                                .count()
                        < THREADS - entries.size()) {
            LockSupport.parkNanos(1_000_000);
        }
        List<String> keys = entries.stream().map(LogCalls.Entry::key).toList();
        if (++batches == 3) {
            refused.addAll(keys);
            throw new NoAnswer("no leader");
        }
        log.addAll(keys);
        return log.size() - keys.size();
    }
}
