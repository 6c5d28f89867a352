package io.twinlog.agent.mirror;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import kafka.server.AbstractFetcherThread;
import kafka.server.OffsetTruncationState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.LoggerFactory;

/** Watches what the followers of compacted logs fetch, for their {@link InheritedGaps}. */
final class CompactedFollowers {
    private final Broker broker;
    private final InheritedGaps gaps;
    private final CleanerReach reach;

    CompactedFollowers(Broker broker, InheritedGaps gaps, CleanerReach reach) {
        this.broker = broker;
        this.gaps = gaps;
        this.reach = reach;
    }

    /** Returns whether the log has been emptied, so that the answer no longer fits it. */
    boolean beforeAppend(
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
        if (gaps.isOrphaned(log, records, answer.highWatermark(), leaderEpoch) && !Logs.mayBeElected(broker, name)) {
            LoggerFactory.getLogger(CompactedFollowers.class)
                    .info("{} was compacted for records that its leader has lost, so it starts from nothing", name);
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
}
