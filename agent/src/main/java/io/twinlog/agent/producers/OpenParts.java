package io.twinlog.agent.producers;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Batches;
import io.twinlog.agent.log.Logs;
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

    private static final class Trail {
        final AbortedTransaction open;
        final Deque<OpenPart.Marker> markers = new ArrayDeque<>();
        long droppedMs = Career.WHOLE;
        boolean hasRecords;

        Trail(AbortedTransaction open) {
            this.open = open;
        }
    }

    private OpenParts() {}

    /** Blocks. */
    static List<OpenPart> read(LinkView view, UnifiedLog log, List<AbortedTransaction> open) {
        OpenParts reader = new OpenParts();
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
        if (Logs.holeEnd(batch) > nextOffset) {
            sinceMs = Career.NOT_YET;
            byProducer.values().forEach(trail -> trail.markers.clear());
        }
        nextOffset = batch.nextOffset();
        // Only a marker has a broker's time.
        if (batch.isControlBatch() && sinceMs == Career.NOT_YET) {
            sinceMs = batch.maxTimestamp();
        }
        Trail trail = byProducer.get(batch.producerId());
        if (trail == null
                || batch.baseOffset() >= trail.open.firstOffset()
                || batch.producerEpoch() != trail.open.producerEpoch()) {
            return;
        }
        if (batch.isControlBatch()) {
            trail.markers.add(new OpenPart.Marker(batch.maxTimestamp(), trail.hasRecords));
        }
        trail.hasRecords = !batch.isControlBatch();
        if (trail.markers.size() > MAX_MARKERS) {
            trail.droppedMs = trail.markers.remove().timeMs();
        }
    }
}
