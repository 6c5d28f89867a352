package io.twinlog.agent.tiered;

import io.twinlog.agent.log.Leader;
import io.twinlog.core.mirror.RemoteCover;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentId;
import org.jspecify.annotations.Nullable;

/** What is remembered of one tiered replica. It does not refer to the log, which is its weak key. */
final class TieredLog {
    private final AtomicLong truncationsBegun = new AtomicLong();
    private final AtomicLong truncationsEnded = new AtomicLong();

    /** See {@link RemoteStarts}. */
    volatile @Nullable RemoteLogSegmentId lastExpired;

    /** The first range that is neither local nor remote, when its leader last looked. */
    volatile RemoteCover.@Nullable Gap hole;

    /** Why steps of its mending last failed. */
    final Map<Mending.Step, String> troubles = new ConcurrentHashMap<>();

    /** Whether it has dropped records whose epochs its source uses for others, and the store may still hold them. */
    volatile boolean reusesEpochs;

    /** A leader that must see all that is not of its history leave the store, before it fetches. */
    volatile @Nullable Leader purging;

    void truncationBegins() {
        truncationsBegun.incrementAndGet();
    }

    void truncationEnds() {
        truncationsEnded.incrementAndGet();
    }

    /** True for as long as no truncation has overlapped the time since this call. */
    BooleanSupplier untruncated() {
        long ended = truncationsEnded.get();
        return () -> truncationsBegun.get() == ended;
    }
}
