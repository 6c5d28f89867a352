package io.twinlog.agent.mirror;

import io.twinlog.agent.call.Threads;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Mirroring's own threads. A queue holds one task of each partition at most. */
record Pools(ExecutorService inspections, ExecutorService saves, ExecutorService repairs) {
    private static final int REPAIR_THREADS = 32;
    /** They mostly wait for the quarantine's replicas, and share their appends. */
    private static final int SAVE_THREADS = 512;

    Pools() {
        this(
                pool("cut", Math.min(8, Runtime.getRuntime().availableProcessors())),
                pool("save", SAVE_THREADS),
                pool("repair", REPAIR_THREADS));
    }

    private static ExecutorService pool(String name, int threads) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threads, threads, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), Threads.factory(name));
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    void shutdown() {
        inspections.shutdown();
        saves.shutdown();
        repairs.shutdown();
    }
}
