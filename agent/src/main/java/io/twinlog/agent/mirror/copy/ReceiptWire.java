package io.twinlog.agent.mirror.copy;

import io.twinlog.agent.call.Threads;
import io.twinlog.client.Carrier;
import io.twinlog.client.KafkaConnection;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.call.Reply;
import io.twinlog.core.receipts.ReceiptPace;
import io.twinlog.core.receipts.SendReceipts;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread and one connection of a {@link ReceiptLine}. It waits for no answer, and sends a heartbeat when it has nothing
 * else. After any failure all receipts are sent again.
 */
final class ReceiptWire {
    private static final Logger LOG = LoggerFactory.getLogger(ReceiptWire.class);

    /** A new connection is quicker than TCP's back-off, once a cut line has healed. */
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** While the other connection is answered, the fault is this one's own. */
    private static final long SILENT_BESIDE_ANOTHER_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long HEARTBEAT_NANOS = SendReceipts.Heartbeat.EVERY.toNanos();

    private final ReceiptLine line;
    private final ReceiptNews news;
    private final Supplier<ReceiptPace> paces;
    private final Thread thread = Threads.factory("receipts").newThread(this::run);
    private final Deque<Sent> inFlight = new ArrayDeque<>();

    /** Whether the thread waits for news, and not for its turn to send them. */
    private final AtomicBoolean resting = new AtomicBoolean();

    private volatile @Nullable KafkaConnection connected;
    private volatile boolean stopped;

    /** When the last call that was answered had been sent. */
    private volatile long confirmedNanos = System.nanoTime();

    private long toldNanos = System.nanoTime();
    private long lookedNanos = System.nanoTime();

    private record Sent(SendReceipts call, long nanos) {}

    ReceiptWire(ReceiptLine line, ReceiptNews news, Supplier<ReceiptPace> paces) {
        this.line = line;
        this.news = news;
        this.paces = paces;
    }

    void start() {
        thread.start();
    }

    void changed(Copy copy) {
        news.changed(copy);
        stir();
    }

    void handedOver(Copy copy) {
        news.handedOver(copy);
        stir();
    }

    void stop() {
        stopped = true;
        stir();
    }

    private void stir() {
        KafkaConnection waiting = connected;
        if (waiting != null && resting.get() && resting.compareAndSet(true, false)) {
            waiting.wake();
        }
    }

    private void run() {
        while (!stopped) {
            try (KafkaConnection connection = KafkaConnection.open(line.endpoint, line.dialer, TIMEOUT)) {
                connected = connection;
                serve(connection, paces.get());
            } catch (NoAnswer | Refusal e) {
                LOG.debug("Could not send receipts to {}: {}", line.endpoint, Futures.message(e));
            } catch (RuntimeException e) {
                LOG.warn("Could not send receipts to {}", line.endpoint, e);
            }
            connected = null;
            news.repeatAll();
            inFlight.clear();
            LockSupport.parkNanos(REDIAL_NANOS);
        }
    }

    private void serve(KafkaConnection connection, ReceiptPace pace) {
        while (!stopped && !connection.isSuperseded()) {
            // Before the look, so that whatever it misses wakes the thread.
            resting.set(true);
            boolean any = news.mayHaveAny();
            resting.compareAndSet(true, !any);
            long now = System.nanoTime();
            long leftNanos =
                    any ? lookedNanos + pace.gapNanos(inFlight.size()) - now : toldNanos + HEARTBEAT_NANOS - now;
            if (leftNanos <= 0) {
                tell(connection);
            } else {
                connection.hasAnswer(Duration.ofNanos(leftNanos), () -> stopped || (!any && !resting.get()));
            }
            while (connection.hasAnswer(Duration.ZERO)) {
                readAnswer(connection, pace);
            }
            if (isSilent(connection)) {
                throw new NoAnswer(line.endpoint + " did not answer in time");
            }
        }
        // A socket that is closed with answers unread may drop what it has yet to send.
        tell(connection);
        while (!inFlight.isEmpty()) {
            readAnswer(connection, pace);
        }
    }

    private void tell(KafkaConnection connection) {
        long now = System.nanoTime();
        SendReceipts call = news.take(line.link);
        lookedNanos = call.saysNothing() ? lookedNanos : now;
        if (!call.saysNothing() || now - toldNanos >= HEARTBEAT_NANOS) {
            toldNanos = now;
            Envelope envelope = Envelope.toPeer(line.signed(call), TIMEOUT, line.link);
            connection.send(Carrier.request(envelope), TIMEOUT);
            inFlight.add(new Sent(call, now));
        }
    }

    private void readAnswer(KafkaConnection connection, ReceiptPace pace) {
        Reply reply = Carrier.reply(line.endpoint, connection.receive(TIMEOUT));
        Sent sent = inFlight.remove();
        pace.answered(System.nanoTime() - sent.nanos());
        confirmedNanos = sent.nanos();
        line.answered(System.nanoTime() - sent.nanos());
        // A line is dialled ahead of a switchover, and its heartbeats are refused until then.
        if (!sent.call().saysNothing()) {
            reply.open(sent.call());
        }
    }

    private boolean isSilent(KafkaConnection connection) {
        Sent oldest = inFlight.peek();
        if (oldest == null) {
            return false;
        }
        long since = oldest.nanos() - connection.heardNanos() > 0 ? oldest.nanos() : connection.heardNanos();
        return System.nanoTime() - since > TIMEOUT.toNanos()
                || line.wires().stream().anyMatch(other -> other.confirmedNanos - since > SILENT_BESIDE_ANOTHER_NANOS);
    }
}
