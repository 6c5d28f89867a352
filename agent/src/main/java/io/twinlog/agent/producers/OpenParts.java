package io.twinlog.agent.producers;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Batches;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Career;
import io.twinlog.core.producers.OpenPart;
import io.twinlog.core.report.AbortedTransaction;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Reads the markers that precede some open transactions of one log. */
final class OpenParts {
    private static final int MAX_OFFSETS = 200_000;
    private static final int MAX_MARKERS = 64;

    private final Map<Long, Trail> byProducer = new HashMap<>();
    private long sinceMs = Career.WHOLE;
    private long nextOffset;
    private int leaderEpoch;

    /** Its records have a broker's time, and no sequence numbers. */
    private final boolean isOffsets;

    private static final class Trail {
        final AbortedTransaction open;
        final Deque<OpenPart.Marker> markers = new ArrayDeque<>();
        long droppedMs = Career.WHOLE;
        int nextSequence;

        /** Of its first record since its last marker; -1 if there is none. */
        int leaderEpoch = -1;

        Trail(AbortedTransaction open) {
            this.open = open;
        }

        /** Earlier transactions may have left no marker here, as in a topic that was made again. */
        void forget() {
            markers.clear();
            droppedMs = Career.NOT_YET;
        }

        void mark(RecordBatch marker) {
            if (leaderEpoch >= 0 && leaderEpoch < marker.partitionLeaderEpoch()) {
                // It may have been written again, long after its transaction.
                markers.clear();
                droppedMs = marker.maxTimestamp();
            } else {
                droppedMs = Math.min(droppedMs, marker.maxTimestamp());
                markers.add(new OpenPart.Marker(marker.maxTimestamp(), leaderEpoch >= 0));
            }
            leaderEpoch = -1;
            if (markers.size() > MAX_MARKERS) {
                droppedMs = markers.remove().timeMs();
            }
        }
    }

    private OpenParts(boolean isOffsets) {
        this.isOffsets = isOffsets;
    }

    /** Blocks. */
    static List<OpenPart> read(LinkView view, UnifiedLog log, List<AbortedTransaction> open) {
        OpenParts reader =
                new OpenParts(Internal.isInternal(log.topicPartition().topic()));
        open.forEach(one -> reader.byProducer.put(one.producerId(), new Trail(one)));
        LongSummaryStatistics firsts =
                open.stream().mapToLong(AbortedTransaction::firstOffset).summaryStatistics();
        Batches.scan(log, firsts.getMin() - MAX_OFFSETS, firsts.getMax() + 1, reader::visit);
        long sinceMs = reader.nextOffset == 0 ? Career.NOT_YET : reader.sinceMs;
        Link link = view.linkOfTopic(log.topicPartition().topic());
        long flip = link == null || view.cuts(link).isEmpty()
                ? 0
                : Logs.lineage(log).startOfBand(link.generation());
        return reader.byProducer.values().stream()
                .map(trail -> new OpenPart(
                        trail.open,
                        List.copyOf(trail.markers),
                        Math.max(sinceMs, trail.droppedMs),
                        trail.open.firstOffset() < flip))
                .toList();
    }

    private void visit(RecordBatch batch) {
        if (Logs.holeEnd(batch) > nextOffset || (isOffsets && batch.partitionLeaderEpoch() > leaderEpoch)) {
            sinceMs = Career.NOT_YET;
            byProducer.values().stream()
                    .filter(trail -> batch.baseOffset() <= trail.open.firstOffset())
                    .forEach(trail -> trail.markers.clear());
        }
        nextOffset = batch.nextOffset();
        leaderEpoch = batch.partitionLeaderEpoch();
        if ((batch.isControlBatch() || isOffsets) && sinceMs == Career.NOT_YET) {
            sinceMs = batch.maxTimestamp();
        }
        Trail trail = byProducer.get(batch.producerId());
        if (trail == null
                || batch.baseOffset() > trail.open.firstOffset()
                || batch.producerEpoch() != trail.open.producerEpoch()) {
            return;
        }
        if (batch.isControlBatch()) {
            trail.mark(batch);
            return;
        }
        if (!isOffsets && batch.baseSequence() != trail.nextSequence) {
            trail.forget();
        }
        trail.nextSequence = batch.lastSequence() + 1;
        trail.leaderEpoch = trail.leaderEpoch < 0 ? leaderEpoch : trail.leaderEpoch;
    }
}
