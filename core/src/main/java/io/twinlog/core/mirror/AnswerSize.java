package io.twinlog.core.mirror;

import java.util.concurrent.TimeUnit;

/**
 * How many bytes to ask for at a time. It grows while the line carries full answers promptly, and shrinks when they
 * queue. So a backlog stays on the writer, where it shows as lag, and not in buffers along a slow line.
 */
public final class AnswerSize {
    static final int SMALLEST = 64 << 10;

    private static final int FIRST = 1 << 20;

    private final long promptNanos;
    private final long queuedNanos;
    private int bytes = FIRST;

    private AnswerSize(long promptMs) {
        promptNanos = TimeUnit.MILLISECONDS.toNanos(promptMs);
        queuedNanos = 3 * promptNanos;
    }

    public AnswerSize() {
        this(250);
    }

    /** A backlog needs throughput, also where other traffic delays every answer, however small. */
    public static AnswerSize forBacklog() {
        return new AnswerSize(1_000);
    }

    public int next(int limit) {
        bytes = Math.max(SMALLEST, Math.min(bytes, limit));
        return bytes;
    }

    public void timedOut() {
        bytes = SMALLEST;
    }

    /** @param delayNanos by {@link Transit} */
    public void answered(int answerBytes, long delayNanos) {
        if (delayNanos > queuedNanos && answerBytes > SMALLEST) {
            bytes = Math.min(bytes, answerBytes / 2);
        } else if (delayNanos < promptNanos && answerBytes > bytes / 2) {
            bytes = (int) Math.min(2L * bytes, Integer.MAX_VALUE);
        }
    }
}
