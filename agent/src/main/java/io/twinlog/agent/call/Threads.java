package io.twinlog.agent.call;

import io.twinlog.core.call.Loop;
import io.twinlog.core.call.NoAnswer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Twinlog's threads in one node: daemons, named, and bounded. */
public final class Threads implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Threads.class);
    private static final int MAX_WORKERS = 1024;

    private final ExecutorService workers =
            new ThreadPoolExecutor(0, MAX_WORKERS, 60, TimeUnit.SECONDS, new SynchronousQueue<>(), factory("worker"));
    private final List<ExecutorService> loops = new CopyOnWriteArrayList<>();
    private volatile boolean closed;

    public static ThreadFactory factory(String name) {
        AtomicInteger count = new AtomicInteger();
        return task -> {
            Thread thread = new Thread(task, "twinlog-" + name + "-" + count.incrementAndGet());
            thread.setDaemon(true);
            thread.setUncaughtExceptionHandler((dead, failure) -> LOG.error("Thread {} died", dead.getName(), failure));
            return thread;
        };
    }

    /** For short work that may block. Each task gets a thread at once, or is rejected. */
    public Executor workers() {
        return workers;
    }

    /** A new loop with a thread of its own. A task that throws is logged, and the loop goes on. */
    public Loop loop(String name) {
        ScheduledExecutorService thread = new java.util.concurrent.ScheduledThreadPoolExecutor(
                1, factory(name), new ThreadPoolExecutor.DiscardPolicy());
        loops.add(thread);
        return new Loop() {
            @Override
            public long nanos() {
                return System.nanoTime();
            }

            @Override
            public long wallMillis() {
                return System.currentTimeMillis();
            }

            @Override
            public void schedule(Duration delay, Runnable task) {
                thread.schedule(() -> guarded(name, task), delay.toNanos(), TimeUnit.NANOSECONDS);
            }

            @Override
            public void execute(Runnable task) {
                schedule(Duration.ZERO, task);
            }
        };
    }

    /** Runs a task that may block again and again on a thread of its own, with a pause between runs. */
    public void repeat(String name, Duration pause, Runnable task) {
        ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(factory(name));
        loops.add(thread);
        thread.scheduleWithFixedDelay(() -> guarded(name, task), 0, pause.toNanos(), TimeUnit.NANOSECONDS);
    }

    private void guarded(String name, Runnable task) {
        try {
            if (!closed) {
                task.run();
            }
        } catch (NoAnswer e) {
            LOG.debug("A task of {} got no answer: {}", name, e.getMessage());
        } catch (RuntimeException | Error e) {
            if (!closed) {
                LOG.error("A task of {} failed", name, e);
            }
        }
    }

    /** Never interrupts: an interrupt closes the log file that its thread is reading. */
    @Override
    public void close() {
        closed = true;
        workers.shutdown();
        loops.forEach(ExecutorService::shutdown);
    }
}
