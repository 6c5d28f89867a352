package io.twinlog.agent.call;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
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
    static final int MAX_WORKERS = 1024;

    /** Longer than most pauses, so that a thread is not made anew for each run. */
    private static final Duration IDLE = Duration.ofSeconds(15);

    /** For checks and workers alike, so that each does not keep idle threads for its own bursts. */
    private final ExecutorService pool = new ThreadPoolExecutor(
            0, Integer.MAX_VALUE, IDLE.toNanos(), TimeUnit.NANOSECONDS, new SynchronousQueue<>(), factory("worker"));

    /** Checks need none, so that this limit stops no check. Each has one thread at most. */
    private final Semaphore workerPermits = new Semaphore(MAX_WORKERS);

    private final ScheduledExecutorService timer = scheduler("timer");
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

    private static ScheduledExecutorService scheduler(String name) {
        ScheduledThreadPoolExecutor thread =
                new ScheduledThreadPoolExecutor(1, factory(name), new ThreadPoolExecutor.DiscardPolicy());
        thread.setKeepAliveTime(IDLE.toNanos(), TimeUnit.NANOSECONDS);
        thread.allowCoreThreadTimeOut(true);
        return thread;
    }

    /** For short work that may block. Each task gets a thread at once, or is rejected. */
    public Executor workers() {
        return this::work;
    }

    private void work(Runnable task) {
        if (!workerPermits.tryAcquire()) {
            throw new RejectedExecutionException("all " + MAX_WORKERS + " workers are busy");
        }
        try {
            pool.execute(() -> {
                try {
                    task.run();
                } finally {
                    workerPermits.release();
                }
            });
        } catch (RejectedExecutionException | OutOfMemoryError noThread) {
            workerPermits.release();
            throw noThread;
        }
    }

    /** A new loop with a thread of its own while it has work. A task that throws is logged, and the loop goes on. */
    public Loop loop(String name) {
        ScheduledExecutorService thread = scheduler(name);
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

    /**
     * Runs a task again and again, with a pause between runs. It holds a thread only while it runs, and may block without
     * delaying any other.
     */
    public void repeat(String name, Duration pause, Runnable task) {
        repeatAfter(Duration.ZERO, name, pause, task);
    }

    private void repeatAfter(Duration delay, String name, Duration pause, Runnable task) {
        Runnable run = () -> {
            guarded(name, task);
            repeatAfter(pause, name, pause, task);
        };
        timer.schedule(() -> dispatch(name, pause, run), delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    private void dispatch(String name, Duration pause, Runnable run) {
        try {
            pool.execute(run);
        } catch (RejectedExecutionException | OutOfMemoryError noThread) {
            if (!closed) {
                LOG.error("No thread could be had for {}", name, noThread);
                timer.schedule(() -> dispatch(name, pause, run), pause.toNanos(), TimeUnit.NANOSECONDS);
            }
        }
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

    /** Never interrupts a task: an interrupt closes the log file that its thread is reading. */
    @Override
    public void close() {
        closed = true;
        timer.shutdownNow();
        pool.shutdown();
        loops.forEach(ExecutorService::shutdown);
    }
}
