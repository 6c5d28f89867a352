package io.twinlog.agent.push;

import io.twinlog.agent.feed.StreamField;
import io.twinlog.core.call.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.server.storage.log.FetchParams;

/**
 * On a leader: when to push to one fetcher of a follower. Each of the follower's requests is leave for one push, so a
 * follower that stands still is simply sent nothing more, and nothing waits for it here. All runs on the session's loop.
 */
public final class PushSession {
    /** Kafka's own are not negative. */
    public static final int ID = -0x7478;

    /** So often Kafka hears of every partition, as from an idle stock follower. That also mends a missed wake. */
    private static final long SWEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(450);

    /** Watermarks ride with a partition's next records, or wait this long. Sent at once, they would double the parts. */
    private static final Duration MARKS_WAIT = Duration.ofMillis(100);

    private final Loop loop;
    private final PushedLogs logs;
    private final LongSupplier gapNanos;
    private final Meter meter;
    private final Deque<Leave> held = new ArrayDeque<>();

    /** Whether news must wake the loop. */
    private final AtomicBoolean asleep = new AtomicBoolean();

    private final AtomicBoolean marksWait = new AtomicBoolean();
    private boolean marksDue;
    private long heard;
    private long pushed;
    private long sweptNanos;
    private long pushedNanos;
    private boolean alarmSet;
    private long alarmNanos;
    private boolean closed;

    public interface Meter {
        void count(int follower, Map<TopicIdPartition, FetchResponseData.PartitionData> push);
    }

    private record Leave(FetchParams follower, long dueNanos, Consumer<FetchResponse> answer) {}

    /** @param gapNanos the least time between two pushes */
    public PushSession(Loop loop, Function<PushedLogs.Wakes, PushedLogs> logs, LongSupplier gapNanos, Meter meter) {
        this.loop = loop;
        this.gapNanos = gapNanos;
        this.meter = meter;
        sweptNanos = loop.nanos();
        this.logs = logs.apply(new PushedLogs.Wakes() {
            @Override
            public void news() {
                if (asleep.get() && asleep.compareAndSet(true, false)) {
                    loop.execute(PushSession.this::look);
                }
            }

            @Override
            public void marks() {
                if (!marksWait.get() && marksWait.compareAndSet(false, true)) {
                    loop.schedule(MARKS_WAIT, PushSession.this::tellMarks);
                }
            }
        });
    }

    /** Each request gets one answer, in their order. The first names every partition, and so does its answer. */
    public void take(FetchParams follower, FetchRequestData request, Consumer<FetchResponse> answer) {
        long now = loop.nanos();
        held.add(new Leave(follower, now + TimeUnit.MILLISECONDS.toNanos(follower.maxWaitMs), answer));
        if (closed) {
            close();
            return;
        }
        asleep.set(false);
        boolean sweep = now - sweptNanos >= SWEEP_NANOS;
        sweptNanos = sweep ? now : sweptNanos;
        // A stock follower asks only once it has taken the last answer.
        logs.hear(follower, request, StreamField.TAKEN.get(request).orElse(pushed), sweep);
        heard++;
        look();
    }

    private void tellMarks() {
        marksWait.set(false);
        marksDue = logs.haveMarks();
        look();
    }

    private void look() {
        while (!held.isEmpty()) {
            // Before the look, so that whatever it misses wakes the loop.
            asleep.set(true);
            long now = loop.nanos();
            boolean news = marksDue || logs.haveNews();
            // The latest request may be in a hurry, and is answered last.
            long due = Math.min(held.getFirst().dueNanos() - now, held.getLast().dueNanos() - now);
            long waitNanos = news ? Math.min(due, pushedNanos + gapNanos.getAsLong() - now) : due;
            if (pushed > 0 && waitNanos > 0) {
                asleep.compareAndSet(true, !news);
                setAlarm(now, waitNanos);
                return;
            }
            asleep.set(false);
            push(now);
        }
    }

    private void setAlarm(long now, long waitNanos) {
        long at = now + waitNanos;
        if (!alarmSet || at - alarmNanos < 0) {
            alarmSet = true;
            alarmNanos = at;
            loop.schedule(Duration.ofNanos(waitNanos), () -> {
                if (alarmSet && alarmNanos == at) {
                    alarmSet = false;
                    look();
                }
            });
        }
    }

    private void push(long now) {
        var parts = logs.push(
                held.getLast().follower(),
                pushed == 0
                        ? PushedLogs.Parts.ALL
                        : marksDue ? PushedLogs.Parts.NEWS_AND_MARKS : PushedLogs.Parts.NEWS);
        meter.count(held.getLast().follower().replicaId, parts);
        FetchResponse push = FetchResponse.of(Errors.NONE, 0, ID, parts, List.of());
        StreamField.HEARD.put(push.data(), heard);
        marksDue = false;
        pushedNanos = now;
        pushed++;
        held.remove().answer().accept(push);
    }

    /** The follower then asks for every partition again, at once. */
    public void close() {
        closed = true;
        logs.close();
        while (!held.isEmpty()) {
            held.remove().answer().accept(ended());
        }
    }

    static FetchResponse ended() {
        return FetchResponse.of(new FetchResponseData().setErrorCode(Errors.FETCH_SESSION_ID_NOT_FOUND.code()));
    }
}
