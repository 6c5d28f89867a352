package io.twinlog.agent.mirror.copy;

import io.twinlog.agent.call.Threads;
import io.twinlog.client.Carrier;
import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.receipts.Receipt;
import io.twinlog.core.receipts.ReceiptPace;
import io.twinlog.core.receipts.SendReceipts;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread and one connection, which send receipts to one broker of the writer. Each goes out as soon as it is known,
 * without waiting for the answer to the last. After any failure all are sent again.
 */
final class ReceiptLine {
    private static final Logger LOG = LoggerFactory.getLogger(ReceiptLine.class);
    /** A new connection is quicker than TCP's back-off, once a cut line has healed. */
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private static final Duration DRAIN = Duration.ofMillis(1);
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Well within the half second after which a degraded writer takes a log for lagging. */
    private static final long QUEUED_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** All are sent again this often, which also finds a connection whose other end has gone. */
    private static final long REPEAT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final String clusterId;
    private final Link link;
    private final Endpoint endpoint;
    private final Dialer dialer;
    private final Function<Copy, @Nullable Receipt> receipts;
    private final Thread thread = Threads.factory("receipts").newThread(this::run);
    private final Set<Copy> changed = ConcurrentHashMap.newKeySet();

    /** Null for a copy that is aligned, but had no receipt to give. */
    private final Map<Copy, @Nullable Receipt> sent = new HashMap<>();

    private final Deque<Sent> inFlight = new ArrayDeque<>();
    private final Set<PartitionId> handedOver = ConcurrentHashMap.newKeySet();
    private volatile boolean stopped;
    private long repeatedNanos = System.nanoTime();
    private long queuedNanos = System.nanoTime();
    private ReceiptPace pace = new ReceiptPace();

    private record Sent(SendReceipts call, long nanos) {}

    /** @param receipts gives null for a copy that has none for this broker now */
    ReceiptLine(
            String clusterId, Link link, Endpoint endpoint, Dialer dialer, Function<Copy, @Nullable Receipt> receipts) {
        this.clusterId = clusterId;
        this.link = link;
        this.endpoint = endpoint;
        this.dialer = dialer;
        this.receipts = receipts;
    }

    void start() {
        thread.start();
    }

    void changed(Copy copy) {
        if (changed.add(copy)) {
            LockSupport.unpark(thread);
        }
    }

    /** It is said once at most, even if the line is stopped next. */
    void handedOver(Copy copy) {
        handedOver.add(copy.sharedId());
        LockSupport.unpark(thread);
    }

    void stop() {
        stopped = true;
        LockSupport.unpark(thread);
    }

    private void run() {
        while (!stopped) {
            try (KafkaConnection connection = KafkaConnection.open(endpoint, dialer, TIMEOUT)) {
                serve(connection);
            } catch (NoAnswer | Refusal e) {
                LOG.debug("Could not send receipts to {}: {}", endpoint, Futures.message(e));
            } catch (RuntimeException e) {
                LOG.warn("Could not send receipts to {}", endpoint, e);
            }
            repeatAll();
            inFlight.clear();
            pace = new ReceiptPace();
            pause(REDIAL_NANOS);
        }
    }

    private void repeatAll() {
        changed.addAll(sent.keySet());
        sent.clear();
        repeatedNanos = System.nanoTime();
    }

    private void serve(KafkaConnection connection) {
        while (!stopped && !connection.isSuperseded()) {
            if (System.nanoTime() - repeatedNanos > REPEAT_NANOS) {
                repeatAll();
            }
            long toldNanos = System.nanoTime();
            boolean told = tell(connection);
            readAnswers(connection, pace.calls());
            if (told) {
                pause(pace.gapNanos() - (System.nanoTime() - toldNanos));
            } else if (changed.isEmpty() && handedOver.isEmpty() && !stopped) {
                // An answer that lay unread would pass for a late one.
                LockSupport.parkNanos(inFlight.isEmpty() ? QUEUED_NANOS : LOOK_NANOS);
            }
        }
        // A socket that is closed with answers unread may drop what it has yet to send.
        tell(connection);
        readAnswers(connection, 1);
    }

    /** Returns whether there was anything to tell. */
    private boolean tell(KafkaConnection connection) {
        Map<PartitionId, Receipt> news = news();
        List<PartitionId> left = List.copyOf(handedOver);
        left.forEach(handedOver::remove);
        List<PartitionId> queued = queued();
        if (news.isEmpty() && left.isEmpty() && queued.isEmpty()) {
            return false;
        }
        SendReceipts call = SendReceipts.of(link.spec().id(), link.generation(), news, left)
                .withQueued(queued)
                .from(clusterId);
        connection.send(Carrier.request(Envelope.of(call, TIMEOUT, link.spec().peerClusterId())), TIMEOUT);
        inFlight.add(new Sent(call, System.nanoTime()));
        return true;
    }

    /** One answer can take a full line longer than the writer's patience, and a copy's turn many times that. */
    private List<PartitionId> queued() {
        long since = queuedNanos;
        if (System.nanoTime() - since < QUEUED_NANOS) {
            return List.of();
        }
        queuedNanos = System.nanoTime();
        List<PartitionId> queued = new ArrayList<>();
        sent.forEach((copy, receipt) -> {
            Tap tap = copy.tap();
            if (tap != null && tap.feed().wasFullSince(since) && receipt != null && receipt.end() == copy.end()) {
                queued.add(copy.sharedId());
            }
        });
        return queued;
    }

    private Map<PartitionId, Receipt> news() {
        Map<PartitionId, Receipt> news = new HashMap<>();
        for (Iterator<Copy> each = changed.iterator(); each.hasNext(); ) {
            Copy copy = each.next();
            each.remove();
            Receipt now = receipts.apply(copy);
            Receipt before = copy.tap() == null ? sent.remove(copy) : sent.put(copy, now);
            if (now != null && !now.equals(before)) {
                news.put(copy.sharedId(), now);
            }
        }
        return news;
    }

    /** Takes in all that have arrived, so that the oldest call left is really unanswered. It waits while too many are. */
    private void readAnswers(KafkaConnection connection, int tooMany) {
        while (!inFlight.isEmpty()) {
            long waitedNanos = System.nanoTime() - inFlight.getFirst().nanos();
            boolean mustWait = inFlight.size() >= tooMany;
            if (connection.hasAnswer(mustWait ? TIMEOUT : DRAIN)) {
                pace.answered(System.nanoTime() - inFlight.getFirst().nanos());
                Carrier.reply(endpoint, connection.receive(TIMEOUT))
                        .open(inFlight.remove().call());
            } else if (mustWait || waitedNanos > TIMEOUT.toNanos()) {
                throw new NoAnswer(endpoint + " did not answer in time");
            } else {
                return;
            }
        }
    }

    /** Takes the wake-ups that come meanwhile, so the changes are looked at after it. */
    private void pause(long nanos) {
        long until = System.nanoTime() + nanos;
        while (!stopped && until - System.nanoTime() > 0) {
            LockSupport.parkNanos(until - System.nanoTime());
        }
    }
}
