package io.twinlog.core.receipts;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When one link's standby, and each of its brokers, last got any of this broker's logs further. Among thousands of logs one
 * is always slow, but only a broker that is lost stands still in all of its own. See journal/slow-or-lost.md.
 */
public final class Progress {
    /** A live broker repeats its receipts far more often. */
    private static final long FORGET_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Map<String, Sender> byName = new ConcurrentHashMap<>();
    private volatile long movedNanos;

    /** A broker of the standby. */
    public static final class Sender {
        private final String address;
        private volatile @Nullable Integer broker;
        private volatile long soundNanos;
        private volatile long heardNanos;
        private volatile long movedNanos;

        private Sender(String address, long nowNanos) {
            this.address = address;
            heardNanos = nowNanos;
            movedNanos = nowNanos;
        }

        /** Its word alone shows nothing, since the line may be cut towards it only. */
        public synchronized void beat(SendReceipts.Heartbeat beat, long nowNanos) {
            long heardWriter = nowNanos - TimeUnit.MILLISECONDS.toNanos(beat.deafMs());
            soundNanos = broker == null || heardWriter - soundNanos > 0 ? heardWriter : soundNanos;
            broker = beat.broker();
        }

        /** Null for one of release 0.5.1. */
        public @Nullable Integer broker() {
            return broker;
        }

        public String address() {
            return address;
        }

        public long silentMillis(long nowNanos) {
            return TimeUnit.NANOSECONDS.toMillis(nowNanos - heardNanos);
        }
    }

    public Progress(long nowNanos) {
        movedNanos = nowNanos;
    }

    /** @param name the same for all of one broker's connections */
    public Sender heard(String name, String address, long nowNanos) {
        if (!byName.containsKey(name)) {
            byName.values().removeIf(old -> nowNanos - old.heardNanos > FORGET_NANOS);
        }
        Sender sender = byName.computeIfAbsent(name, first -> new Sender(address, nowNanos));
        sender.heardNanos = nowNanos;
        return sender;
    }

    /**
     * A log's receipt has risen, or its copy has a new leader. That counts for the old leader too, whose other copies are
     * then being taken over as well.
     *
     * @param before who sent this log's last receipt
     */
    public void moved(@Nullable Sender before, Sender sender, long nowNanos) {
        if (before != null) {
            before.movedNanos = nowNanos;
        }
        sender.movedNanos = nowNanos;
        sender.soundNanos = nowNanos;
        movedNanos = nowNanos;
    }

    /** @param leaders who sent each log's last receipt */
    public Hearing hearing(Stream<Sender> leaders, Duration patience, long nowNanos) {
        return new Hearing(
                brokers(byName.values().stream().filter(sender -> nowNanos - sender.soundNanos < patience.toNanos())),
                brokers(leaders));
    }

    private static Set<Integer> brokers(Stream<Sender> senders) {
        return senders.flatMap(sender -> Stream.ofNullable(sender.broker)).collect(Collectors.toSet());
    }

    /** @param sender null before a log's first receipt, which any broker may owe */
    public long movedNanos(@Nullable Sender sender) {
        return sender == null ? movedNanos : sender.movedNanos;
    }
}
