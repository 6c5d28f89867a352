package io.twinlog.lab.sandbox.relay;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One direction of a connection: bytes wait here until the line would have delivered them. */
final class Pipe {
    static final long NEVER = Long.MAX_VALUE;

    /** Allows about 500 MB/s on one connection at a round trip of 60 ms. */
    private static final int WINDOW_BYTES = 16 << 20;

    private static final long ALL_WINDOWS_BYTES = 512L << 20;
    private static final AtomicLong ALL_QUEUED_BYTES = new AtomicLong();

    private static final long BUSY_NANOS = 1_000_000_000;

    /** A chunk without bytes is the end of the stream. */
    private record Chunk(@Nullable ByteBuffer bytes, long dueNanos) {}

    private final Line line;
    private final ArrayDeque<Chunk> queue = new ArrayDeque<>();
    private long queuedBytes;
    private long nextTurnNanos = System.nanoTime();
    private boolean sourceEnded;
    private boolean sinkFull;
    private boolean finished;
    private volatile long lastReadNanos = System.nanoTime() - BUSY_NANOS;
    private volatile long stalledUntilNanos = System.nanoTime();

    Pipe(Line line) {
        this.line = line;
    }

    void read(SocketChannel source, ByteBuffer scratch, long nowNanos) {
        scratch.clear().limit((int) Math.min(scratch.capacity(), line.turnBytes()));
        int count;
        try {
            count = source.read(scratch);
        } catch (IOException reset) {
            count = -1;
        }
        if (count < 0) {
            end(nowNanos);
        } else if (count > 0) {
            lastReadNanos = nowNanos;
            nextTurnNanos = line.book(count, nowNanos);
            ByteBuffer copy = ByteBuffer.allocate(count).put(scratch.flip()).flip();
            queue.add(new Chunk(copy, nextTurnNanos + line.delayNanos));
            account(count);
        }
    }

    /** The end travels like data, so a cut line hides that the other side has gone. */
    void end(long nowNanos) {
        if (!sourceEnded) {
            sourceEnded = true;
            queue.add(new Chunk(null, nowNanos + line.delayNanos));
        }
    }

    /** Writes what is due. Returns false if the receiver has gone. */
    boolean deliver(SocketChannel sink, long nowNanos) {
        sinkFull = false;
        while (!sinkFull && !queue.isEmpty() && nanosUntilDue(nowNanos) <= 0) {
            ByteBuffer bytes = queue.element().bytes();
            if (bytes == null) {
                finished = true;
                return true;
            }
            try {
                account(-sink.write(bytes));
            } catch (IOException gone) {
                discard();
                return false;
            }
            sinkFull = bytes.hasRemaining();
            if (!sinkFull) {
                queue.remove();
            }
        }
        return true;
    }

    void discard() {
        account(-queuedBytes);
        queue.clear();
        sourceEnded = true;
    }

    boolean wantsToRead(long nowNanos) {
        boolean room = queuedBytes < WINDOW_BYTES && ALL_QUEUED_BYTES.get() < ALL_WINDOWS_BYTES;
        return !sourceEnded && nextTurnNanos - nowNanos <= 0 && (room || queue.isEmpty());
    }

    /** How long until time alone gives this pipe something to do. */
    long nanosToWait(boolean deliverable, long nowNanos) {
        long turn = nextTurnNanos - nowNanos > 0 ? nextTurnNanos - nowNanos : NEVER;
        boolean waiting = deliverable && !sinkFull && !queue.isEmpty();
        return waiting ? Math.min(turn, nanosUntilDue(nowNanos)) : turn;
    }

    private long nanosUntilDue(long nowNanos) {
        return Math.max(queue.element().dueNanos() - nowNanos, stalledUntilNanos - nowNanos);
    }

    /** Whether it was given bytes in the last second. Any thread may ask. */
    boolean busy(long nowNanos) {
        return nowNanos - lastReadNanos < BUSY_NANOS;
    }

    /** Delivers nothing until then, as when TCP backs off after a loss. Any thread may order that. */
    void stallUntil(long nanos) {
        stalledUntilNanos = nanos;
    }

    boolean cut() {
        return line.cut;
    }

    boolean sourceEnded() {
        return sourceEnded;
    }

    /** Nothing more will come out of this pipe, not even the end of the stream. */
    boolean spent() {
        return sourceEnded && queue.isEmpty();
    }

    boolean sinkFull() {
        return sinkFull;
    }

    boolean finished() {
        return finished;
    }

    private void account(long bytes) {
        queuedBytes += bytes;
        ALL_QUEUED_BYTES.addAndGet(bytes);
    }
}
