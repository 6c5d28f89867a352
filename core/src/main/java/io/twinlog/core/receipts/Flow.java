package io.twinlog.core.receipts;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Turns one log's receipts into bytes, from frequent looks at its end. One thread uses it. */
public final class Flow {
    private static final int MOST_SAMPLES = 256;

    /** By offset, the bytes before it. Between two, records count as equal. */
    private final NavigableMap<Long, Long> samples = new TreeMap<>();

    private long end;
    private long bytes;
    private long receipt = Lateness.NO_RECEIPT;
    private long receiptedBytes;

    /**
     * In bytes.
     *
     * @param appended since the last look, as is what has crossed
     */
    public record Look(long awaiting, long appended, long crossed) {
        public static final Look IDLE = new Look(0, 0, 0);
    }

    public Flow(long start, long end, long bytes) {
        this.end = end;
        this.bytes = bytes;
        samples.put(start, 0L);
        samples.put(end, bytes);
    }

    /**
     * @param received or {@link Lateness#NO_RECEIPT}
     * @param watermark stands in until there is a receipt
     */
    public Look look(long nextEnd, long appended, long received, long watermark) {
        if (nextEnd == end && received == end && receipt == end) {
            return Look.IDLE;
        }
        if (nextEnd > end) {
            end = nextEnd;
            bytes += appended;
            thin();
            samples.put(end, bytes);
        }
        if (received == Lateness.NO_RECEIPT) {
            return new Look(bytes - bytesBefore(watermark), appended, 0);
        }
        long reached = Math.max(receiptedBytes, bytesBefore(received));
        long crossed = receipt == Lateness.NO_RECEIPT ? 0 : reached - receiptedBytes;
        receipt = received;
        receiptedBytes = reached;
        samples.headMap(Math.min(end, received)).clear();
        samples.put(Math.min(end, received), reached);
        return new Look(bytes - reached, appended, crossed);
    }

    private long bytesBefore(long offset) {
        Map.Entry<Long, Long> below = Objects.requireNonNullElse(samples.floorEntry(offset), samples.firstEntry());
        Map.Entry<Long, Long> above = Objects.requireNonNullElse(samples.ceilingEntry(offset), samples.lastEntry());
        long span = above.getKey() - below.getKey();
        double part = span == 0 ? 0 : (offset - below.getKey()) / (double) span;
        return below.getValue() + (long) (part * (above.getValue() - below.getValue()));
    }

    private void thin() {
        if (samples.size() >= MOST_SAMPLES) {
            boolean drops = false;
            for (var each = samples.keySet().iterator(); each.hasNext(); drops = !drops) {
                each.next();
                if (drops) {
                    each.remove();
                }
            }
        }
    }
}
