package io.twinlog.agent.receipts;

import io.twinlog.core.link.Link;
import io.twinlog.core.receipts.Waits;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import kafka.cluster.Partition;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** What one link's standby has of one log, for as long as this broker leads it without a break in one generation. */
final class Ledger {
    final Waits waits = new Waits();
    final Partition partition;
    private final Link first;
    private final AtomicLong shown = new AtomicLong();
    private volatile @Nullable LogOffsetMetadata keptBound;
    private volatile @Nullable LogOffsetMetadata stableBound;

    Ledger(Link link, Partition partition) {
        this.first = link;
        this.partition = partition;
    }

    String linkName() {
        return first.name();
    }

    boolean serves(@Nullable Link link) {
        return link != null
                && link.state().inOffice()
                && link.generation() == first.generation()
                && link.spec().id().equals(first.spec().id())
                && partition.isLeader()
                && partition.log().isDefined();
    }

    /** Notes an end that a reader was told while nothing was held. */
    void shown(long end) {
        shown.accumulateAndGet(end, Math::max);
    }

    /** No reader has been told of an end beyond both this and the receipt, by this leader or an earlier one. */
    long shown() {
        var epochStart = partition.leaderEpochStartOffsetOpt();
        return Math.max(shown.get(), epochStart.isDefined() ? (Long) epochStart.get() : 0);
    }

    /** Where an offset of the receipt lies in the log's files. Every waiting fetch asks, so the answer is remembered. */
    LogOffsetMetadata bound(UnifiedLog log, long offset) throws IOException {
        LogOffsetMetadata known = keptBound;
        if (known != null && known.messageOffset == offset) {
            return known;
        }
        known = stableBound;
        if (known != null && known.messageOffset == offset) {
            return known;
        }
        known = log.maybeConvertToOffsetMetadata(offset);
        if (offset == waits.receipt().kept()) {
            keptBound = known;
        } else {
            stableBound = known;
        }
        return known;
    }
}
