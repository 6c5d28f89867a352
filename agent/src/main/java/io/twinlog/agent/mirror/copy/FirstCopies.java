package io.twinlog.agent.mirror.copy;

import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.core.link.Link;
import io.twinlog.core.mirror.FirstCopy;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Measures the copies that are behind and have yet to join the recovery point. */
public final class FirstCopies {
    private static final long EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final FirstCopy progress = new FirstCopy();
    private final LongAdder fetched = new LongAdder();
    private long sampledNanos = System.nanoTime();

    void fetched(int bytes) {
        fetched.add(bytes);
    }

    /** What is lacking is taken to be of the same size, offset for offset, as what has come. */
    void sample(Link link, Collection<Copy> copies, long nowNanos) {
        if (nowNanos - sampledNanos < EVERY_NANOS) {
            return;
        }
        sampledNanos = nowNanos;
        long bytes = 0;
        long offsets = 0;
        long unbegun = 0;
        double left = 0;
        for (Copy copy : copies) {
            var local = copy.leader.partition().log();
            if (local.isDefined() && copy.shadow == null && copy.isBehind() && !hasJoined(link, copy)) {
                UnifiedLog log = local.get();
                long size = log.size();
                long has = log.logEndOffset() - RemoteTier.localStart(log);
                long lacks = Math.max(0, copy.sourceEnd() - log.logEndOffset());
                bytes += size;
                offsets += has;
                unbegun += has > 0 ? 0 : lacks;
                left += has > 0 ? (double) size * lacks / has : 0;
            }
        }
        left += offsets > 0 ? (double) bytes * unbegun / offsets : 0;
        progress.sample(nowNanos, fetched.sum(), bytes, Math.round(left));
    }

    private static boolean hasJoined(Link link, Copy copy) {
        Coverage coverage = copy.leader.broker().service(Coverage.class);
        // Where no point applies, every offset counts as covered.
        return link.state().inOrder()
                || (coverage.covers(link, copy.leader.id(), 0, -1)
                        && !coverage.covers(link, copy.leader.id(), Long.MAX_VALUE - 1, -1));
    }

    public Map<String, Long> figures() {
        return progress.figures();
    }
}
