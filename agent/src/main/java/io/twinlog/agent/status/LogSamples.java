package io.twinlog.agent.status;

import io.twinlog.agent.broker.Health;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.LocalMarks;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.TopicTraffic;
import io.twinlog.core.status.Metric;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** Throughput and held records, from looks at the logs that this broker leads. It costs an append nothing. */
final class LogSamples {
    /** A rate is taken over at least this long, however often the status is asked for. */
    private static final long SPAN_NANOS = TimeUnit.SECONDS.toNanos(4);

    private final LongSupplier nanos;
    private final Map<String, Map<Leader, Sample>> byLink = new HashMap<>();

    /** Whatever lay below a mark has been held since then, if the watermark has yet to reach it. */
    private static final class Sample {
        long takenNanos;

        @Nullable
        LogOffsetMetadata end;

        @Nullable
        TopicTraffic traffic;

        long mark;
        long markNanos;
    }

    LogSamples(LongSupplier nanos) {
        this.nanos = nanos;
    }

    synchronized void retain(List<Link> links) {
        byLink.keySet().retainAll(links.stream().map(Link::name).toList());
    }

    synchronized void report(Link link, List<Leader> leaders, Health.Report report) {
        Map<Leader, Sample> samples = byLink.computeIfAbsent(link.name(), absent -> new HashMap<>());
        samples.keySet().retainAll(new HashSet<>(leaders));
        List<TopicTraffic> traffic = new ArrayList<>();
        long now = nanos.getAsLong();
        long heldRecords = 0;
        long heldNanos = 0;
        for (Leader leader : leaders) {
            var local = leader.partition().log();
            if (local.isDefined()) {
                UnifiedLog log = local.get();
                Sample sample = samples.computeIfAbsent(leader, absent -> new Sample());
                measure(log, sample, now).ifPresent(traffic::add);
                long mark = LocalMarks.of(log);
                long watermark = log.highWatermark();
                if (watermark >= sample.mark) {
                    sample.mark = mark;
                    sample.markNanos = now;
                }
                heldRecords += Math.max(0, mark - watermark);
                heldNanos = Math.max(heldNanos, now - sample.markNanos);
            }
        }
        report.traffic().addAll(TopicTraffic.sum(traffic.stream()));
        if (link.state().inOffice()) {
            report.figures().merge(Metric.HELD_RECORDS_FIGURE, heldRecords, Long::sum);
            report.figures().put(Metric.HELD_MS_FIGURE, heldNanos / 1_000_000);
        }
    }

    private static Optional<TopicTraffic> measure(UnifiedLog log, Sample sample, long now) {
        LogOffsetMetadata before = sample.end;
        if (before == null || now - sample.takenNanos >= SPAN_NANOS) {
            LogOffsetMetadata end = log.logEndOffsetMetadata();
            if (before != null && end.messageOffset >= before.messageOffset) {
                double seconds = (now - sample.takenNanos) / 1e9;
                sample.traffic = new TopicTraffic(
                        log.topicPartition().topic(),
                        bytes(log, before, end) / seconds,
                        (end.messageOffset - before.messageOffset) / seconds);
            }
            sample.end = end;
            sample.takenNanos = now;
        }
        return Optional.ofNullable(sample.traffic);
    }

    /** The log's size would not do, since retention lowers it. */
    private static long bytes(UnifiedLog log, LogOffsetMetadata from, LogOffsetMetadata to) {
        long rolled = from.segmentBaseOffset == to.segmentBaseOffset
                ? 0
                : log.logSegments().stream()
                        .filter(segment -> segment.baseOffset() >= from.segmentBaseOffset
                                && segment.baseOffset() < to.segmentBaseOffset)
                        .mapToLong(LogSegment::size)
                        .sum();
        return Math.max(0, rolled + to.relativePositionInSegment - from.relativePositionInSegment);
    }
}
