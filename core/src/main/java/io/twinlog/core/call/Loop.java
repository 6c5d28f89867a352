package io.twinlog.core.call;

import java.time.Duration;
import java.util.concurrent.Executor;

/** One thread and a monotonic clock. Protocol code runs on a loop and never blocks it. */
public interface Loop extends Executor {
    long nanos();

    /** Wall-clock time, for reports only. */
    long wallMillis();

    void schedule(Duration delay, Runnable task);
}
