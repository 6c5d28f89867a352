package io.twinlog.agent.network;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/**
 * The requests behind a held write, which Kafka must not see yet. They are read since a client's hang-up comes after them. For
 * the connection's network thread. See journal/bugs/abandoned-writes-are-appended.md.
 */
final class ReadAhead {
    /** More than a closed socket has left to deliver, with Linux's defaults. */
    private static final long MOST_BYTES = 8 << 20;

    private static final long MOST_BYTES_IN_ALL = Runtime.getRuntime().maxMemory() / 16;
    private static final long OBJECTS_BYTES = 2048;
    private static final AtomicLong BYTES_IN_ALL = new AtomicLong();

    private final Deque<Request> requests = new ArrayDeque<>();
    private long bytes;
    private @Nullable Runnable onHangUp;

    void begin(Runnable onHangUp) {
        this.onHangUp = onHangUp;
    }

    void end() {
        onHangUp = null;
    }

    boolean mayRead() {
        return onHangUp != null && bytes < MOST_BYTES && BYTES_IN_ALL.get() < MOST_BYTES_IN_ALL;
    }

    void add(Request request) {
        if (request.header().apiKey() == ApiKeys.PRODUCE) {
            // Its records stay valid, and must not keep others out by queued.max.request.bytes.
            request.releaseBuffer();
        }
        requests.add(request);
        count(heapBytes(request));
    }

    boolean isEmpty() {
        return requests.isEmpty();
    }

    Request next() {
        Request request = requests.remove();
        count(-heapBytes(request));
        return request;
    }

    void closed() {
        while (!isEmpty()) {
            next().releaseBuffer();
        }
        if (onHangUp != null) {
            onHangUp.run();
        }
    }

    private static long heapBytes(Request request) {
        return request.sizeInBytes() + OBJECTS_BYTES;
    }

    private void count(long more) {
        bytes += more;
        BYTES_IN_ALL.addAndGet(more);
    }
}
