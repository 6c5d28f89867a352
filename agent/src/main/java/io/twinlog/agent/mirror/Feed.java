package io.twinlog.agent.mirror;

import io.twinlog.agent.call.Threads;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.core.Futures;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.mirror.AnswerSize;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One thread and one connection, which fetch everything that this broker copies from one broker of the writer. */
final class Feed {
    private static final Logger LOG = LoggerFactory.getLogger(Feed.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final long SILENT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The time between requests. Less would spend CPU on smaller answers, and more would add lag. */
    private static final long PACE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final int MAX_IN_FLIGHT = 8;
    private static final int IDLE_IN_FLIGHT = 2;
    private static final int IDLE_WAIT_MS = 250;
    private static final int PARKED_WAIT_MS = 20;

    private final LinkMirror owner;
    private final Endpoint endpoint;

    /** Holds one tap of each copy at most. */
    private final LinkedBlockingQueue<Tap> arrivals = new LinkedBlockingQueue<>();

    private final FetchStream stream = new FetchStream();
    private final AnswerSize size = new AnswerSize();

    /** When each request in flight was sent. */
    private final Deque<Long> inFlight = new ArrayDeque<>();

    private volatile boolean stopped;
    private volatile long heardNanos = System.nanoTime();
    private long sentNanos = System.nanoTime() - PACE_NANOS;
    private long reviewedNanos = System.nanoTime();
    private long roundTripNanos;
    private int answerBytes;
    private int parked;
    private boolean idle;
    private boolean backlog;

    Feed(LinkMirror owner, Endpoint endpoint) {
        this.owner = owner;
        this.endpoint = endpoint;
    }

    void start() {
        Threads.factory("feed").newThread(this::run).start();
    }

    Endpoint endpoint() {
        return endpoint;
    }

    void add(Tap tap) {
        arrivals.add(tap);
        if (stopped) {
            tap.release(null);
        }
    }

    void stop() {
        stopped = true;
        arrivals.forEach(tap -> tap.release(null));
    }

    boolean isAnswering() {
        return System.nanoTime() - heardNanos < SILENT_NANOS;
    }

    private void run() {
        while (!stopped) {
            Copy.Trouble trouble = null;
            try {
                Tap first = arrivals.poll(1, TimeUnit.SECONDS);
                if (first != null && first.isLive()) {
                    stream.add(first);
                    connectAndFetch();
                }
            } catch (NoAnswer | Refusal e) {
                trouble = Copy.Trouble.source(Futures.message(e));
            } catch (InterruptedException | RuntimeException e) {
                LOG.warn("Fetching from {} failed", endpoint, e);
                trouble = Copy.Trouble.source(Futures.message(e));
            }
            for (Tap tap : stream.taps()) {
                tap.release(trouble);
            }
            stream.disconnected();
        }
    }

    private void connectAndFetch() {
        try (KafkaConnection connection = KafkaConnection.open(endpoint, owner.dialer(), TIMEOUT)) {
            short version = connection
                    .build(FetchRequest.Builder.forConsumer(ApiKeys.FETCH.latestVersion(), 0, 0, Map.of()), TIMEOUT)
                    .version();
            roundTripNanos = Math.min(timeExchange(connection), timeExchange(connection));
            int depth = (int) Math.min(MAX_IN_FLIGHT, 1 + (roundTripNanos + PACE_NANOS / 2) / PACE_NANOS);
            inFlight.clear();
            heardNanos = System.nanoTime();
            while (!stopped && !(stream.isEmpty() && arrivals.isEmpty())) {
                review();
                // All feeds keep one beat, so that their answers come together and followers fetch them at once.
                long due = (Math.floorDiv(sentNanos, PACE_NANOS) + 1) * PACE_NANOS;
                long untilDue = backlog ? 0 : due - System.nanoTime();
                boolean room = stream.canSend() && stream.inFlight() < (idle ? Math.min(depth, IDLE_IN_FLIGHT) : depth);
                if (room && untilDue <= 0) {
                    send(connection, version);
                } else if (stream.inFlight() > 0) {
                    receive(connection, room ? untilDue : REVIEW_NANOS);
                } else {
                    LockSupport.parkNanos(room ? untilDue : PACE_NANOS);
                    heardNanos = System.nanoTime();
                }
            }
        }
    }

    private static long timeExchange(KafkaConnection connection) {
        long start = System.nanoTime();
        connection.exchange(new ApiVersionsRequest.Builder().build((short) 3), TIMEOUT);
        return System.nanoTime() - start;
    }

    /** A backlog waits for the throttle, and for local followers that would otherwise fall out of the ISR. */
    private void review() {
        for (Tap tap = arrivals.poll(); tap != null; tap = arrivals.poll()) {
            if (tap.isLive()) {
                stream.add(tap);
            }
        }
        long now = System.nanoTime();
        boolean spent = owner.throttle().isSpent(now);
        if (now - reviewedNanos >= REVIEW_NANOS || (backlog && spent)) {
            reviewedNanos = now;
            stream.removeEnded();
            parked = stream.park(tap -> tap.isLive()
                    && tap.copy().isBehind()
                    && (spent || tap.copy().leader.followerStruggles()));
        }
    }

    private void send(KafkaConnection connection, short version) {
        FetchRequestData request = stream.request()
                .setMaxBytes(size.next(owner.maxAnswerBytes()))
                .setMaxWaitMs(parked > 0 ? PARKED_WAIT_MS : IDLE_WAIT_MS);
        connection.send(new FetchRequest(request, version), TIMEOUT);
        sentNanos = System.nanoTime();
        inFlight.add(sentNanos);
    }

    private void receive(KafkaConnection connection, long waitNanos) {
        if (!connection.hasAnswer(Duration.ofNanos(waitNanos))) {
            if (System.nanoTime() - heardNanos > TIMEOUT.toNanos()) {
                // Even the first size may be too much for this line.
                size.timedOut();
                throw new NoAnswer(endpoint + " did not answer in time");
            }
            return;
        }
        heardNanos = System.nanoTime();
        long delayNanos = heardNanos - inFlight.remove() - roundTripNanos;
        answerBytes = 0;
        List<Leader> grown = new ArrayList<>();
        backlog = false;
        stream.answer(
                ((FetchResponse) connection.receive(TIMEOUT)).data(), (tap, partition) -> take(tap, partition, grown));
        // Only now, so that a follower's one fetch carries all of it.
        grown.forEach(Leader::wakeReaders);
        idle = grown.isEmpty();
        size.answered(answerBytes, delayNanos);
        heardNanos = System.nanoTime();
        owner.clock().succeeded();
    }

    private void take(Tap tap, FetchResponseData.PartitionData partition, List<Leader> grown) {
        boolean wasBehind = tap.isLive() && tap.copy().isBehind();
        tap.take(partition);
        boolean behind = tap.isLive() && tap.copy().isBehind();
        int bytes = FetchResponse.recordsSize(partition);
        if (bytes > 0) {
            grown.add(tap.copy().leader);
            backlog |= behind;
            answerBytes += bytes;
            owner.fetched(bytes, wasBehind || behind);
        }
    }
}
