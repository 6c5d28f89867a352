package io.twinlog.agent.mirror.replicas;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Batches;
import io.twinlog.agent.log.CleanerReach;
import io.twinlog.agent.log.InheritedGaps;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.Moves;
import io.twinlog.core.link.Link;
import java.util.Collections;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import kafka.server.AbstractFetcherThread;
import kafka.server.OffsetTruncationState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.LoggerFactory;

/** Watches what the followers of compacted logs fetch, for their {@link InheritedGaps}. */
public final class CompactedFollowers {
    private final Broker broker;
    private final InheritedGaps gaps;
    private final CleanerReach reach;
    private final Map<UnifiedLog, Source> sources = Collections.synchronizedMap(new WeakHashMap<>());

    /** A log has come from one leader since this offset. */
    private record Source(int leaderEpoch, long from) {}

    public CompactedFollowers(Broker broker, InheritedGaps gaps, CleanerReach reach) {
        this.broker = broker;
        this.gaps = gaps;
        this.reach = reach;
    }

    /** Returns whether the log has been emptied, so that the answer no longer fits it. */
    public boolean beforeAppend(
            Link link,
            AbstractFetcherThread fetcher,
            TopicPartition name,
            int leaderEpoch,
            FetchResponseData.PartitionData answer) {
        UnifiedLog log = broker.server().replicaManager().localLogOrException(name);
        if (!log.config().compact) {
            return false;
        }
        Records records = FetchResponse.recordsOrFail(answer);
        boolean unfit = mayMissMarker(log, records, leaderEpoch)
                || gaps.isOrphaned(log, records, answer.highWatermark(), leaderEpoch);
        if (unfit && !Logs.mayBeElected(broker, name)) {
            LoggerFactory.getLogger(CompactedFollowers.class)
                    .info("{} may rely on records that its leader no longer has, so it starts from nothing", name);
            fetcher.truncate(name, new OffsetTruncationState(log.logStartOffset(), true));
            fetcher.markPartitionsForTruncation(name, log.logEndOffset());
            return true;
        }
        if (log.logStartOffset() >= log.logEndOffset() && records.sizeInBytes() > 0) {
            var replicas = broker.server().replicaManager();
            Moves.restart(replicas, replicas.getPartitionOrException(name));
        }
        reach.lowerToEnd(log);
        gaps.fetched(log, records, answer.highWatermark(), leaderEpoch);
        // A leader that is itself being copied has yet to reach what its gaps rely on.
        Refills.stored(broker.view(), link, LinkView.id(log))
                .filter(refill -> !refill.gapless())
                .ifPresent(refill -> gaps.raise(log, refill.wholeAt()));
        return false;
    }

    /**
     * Each replica compacts by itself. So a new leader may have removed the marker of a transaction whose records came from
     * the last one, and it would stay open here, or end with its producer's next.
     */
    private boolean mayMissMarker(UnifiedLog log, Records records, int leaderEpoch) {
        Source source = sources.compute(
                log,
                (same, last) -> last == null || last.leaderEpoch() != leaderEpoch || last.from() > log.logEndOffset()
                        ? new Source(leaderEpoch, log.logEndOffset())
                        : last);
        long next = log.logEndOffset();
        Set<Long> ended = new HashSet<>();
        for (RecordBatch batch : records.batches()) {
            if (batch.baseOffset() > next) {
                // A marker stays for as long as a tombstone.
                long expiredMs = System.currentTimeMillis() - log.config().deleteRetentionMs;
                return log.activeProducers().stream()
                                .anyMatch(producer -> producer.currentTxnStartOffset() >= 0
                                        && producer.currentTxnStartOffset() < source.from()
                                        && !ended.contains(producer.producerId()))
                        && !isRecent(log, expiredMs);
            }
            if (batch.isControlBatch()) {
                ended.add(batch.producerId());
            }
            next = batch.nextOffset();
        }
        return false;
    }

    /** A missing marker would come after all that this log holds. Only markers tell the time, since producers stamp the rest. */
    private static boolean isRecent(UnifiedLog log, long expiredMs) {
        long end = log.logEndOffset();
        return Batches.find(
                        log,
                        Logs.offsetBefore(log, expiredMs),
                        end,
                        batch -> batch.maxTimestamp() > expiredMs && hasBrokersTime(batch))
                < end;
    }

    private static boolean hasBrokersTime(RecordBatch batch) {
        return batch.isControlBatch();
    }
}
