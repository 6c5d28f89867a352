package io.twinlog.agent.mirror.copy;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.receipts.Receipt;
import io.twinlog.core.receipts.SendReceipts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What one connection has yet to tell the writer. Any thread adds to it, and one takes from it. */
final class ReceiptNews {
    /** Well within the half second after which a degraded writer takes a log for lagging. */
    private static final long QUEUED_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** The writer drops a receipt that comes before it leads the log. */
    private static final long REPEAT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Function<Copy, @Nullable Receipt> receipts;
    private final Set<Copy> changed = ConcurrentHashMap.newKeySet();
    private final Set<PartitionId> handedOver = ConcurrentHashMap.newKeySet();

    /** Null for a copy that is aligned, but had no receipt to give. */
    private final Map<Copy, @Nullable Receipt> sent = new HashMap<>();

    private long repeatedNanos = System.nanoTime();
    private long queuedNanos = System.nanoTime();

    ReceiptNews(Function<Copy, @Nullable Receipt> receipts) {
        this.receipts = receipts;
    }

    void changed(Copy copy) {
        changed.add(copy);
    }

    void handedOver(Copy copy) {
        handedOver.add(copy.sharedId());
    }

    boolean mayHaveAny() {
        return !changed.isEmpty() || !handedOver.isEmpty();
    }

    void repeatAll() {
        changed.addAll(sent.keySet());
        sent.clear();
        repeatedNanos = System.nanoTime();
    }

    SendReceipts take(Link link) {
        if (System.nanoTime() - repeatedNanos > REPEAT_NANOS) {
            repeatAll();
        }
        List<PartitionId> left = List.copyOf(handedOver);
        left.forEach(handedOver::remove);
        return SendReceipts.of(link.spec().id(), link.generation(), risen(), left)
                .withQueued(queued());
    }

    private Map<PartitionId, Receipt> risen() {
        Map<PartitionId, Receipt> risen = new HashMap<>();
        for (Iterator<Copy> each = changed.iterator(); each.hasNext(); ) {
            Copy copy = each.next();
            each.remove();
            Receipt now = receipts.apply(copy);
            Receipt before = copy.tap() == null ? sent.remove(copy) : sent.put(copy, now);
            if (now != null && !now.equals(before)) {
                risen.put(copy.sharedId(), now);
            }
        }
        return risen;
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
}
