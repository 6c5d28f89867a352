package io.twinlog.agent.log;

import io.twinlog.core.mirror.RemoteCover;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * What a tiered log's retention no longer keeps, by whole remote segments. Kafka's own count takes the segments below the
 * log's start for kept, and would expire as much again while those wait for the standby.
 *
 * @param expiredBelow the end of the last segment that has expired, or else the log's start
 * @param excusedBelow the same, or the next one's end if some of its records may have expired; empty if none is left
 */
public record RemoteRetention(long expiredBelow, OptionalLong excusedBelow) {
    /** A segment's part beyond the one before it. Each leader uploads its own, so they overlap. */
    private record Stretch(long end, long bytes, long latestMs) {}

    public static RemoteRetention of(UnifiedLog log) {
        long start = log.logStartOffset();
        List<Stretch> stretches = new ArrayList<>();
        long reached = start;
        for (RemoteCover.Part<RemoteLogSegmentMetadata> part :
                RemoteTier.of(log).cover().parts()) {
            if (part.sharedEnd() > reached) {
                double share = (double) (part.sharedEnd() - Math.max(reached, part.start()))
                        / (part.end() - part.segment().startOffset());
                reached = part.sharedEnd();
                stretches.add(new Stretch(
                        reached,
                        (long) (share * part.segment().segmentSizeInBytes()),
                        part.segment().maxTimestampMs()));
            }
        }
        long later = stretches.stream().mapToLong(Stretch::bytes).sum();
        for (LogSegment segment : log.logSegments()) {
            later += segment.baseOffset() >= reached ? segment.size() : 0;
        }
        for (Stretch stretch : stretches) {
            later -= stretch.bytes();
            if (!hasExpired(log.config(), stretch.latestMs(), later)) {
                // Kafka rolls a segment before its records' times span more than segment.ms.
                long earliestMs = Math.max(0, stretch.latestMs() - log.config().segmentMs);
                boolean partly = hasExpired(log.config(), earliestMs, later + stretch.bytes());
                return new RemoteRetention(start, OptionalLong.of(partly ? stretch.end() : start));
            }
            start = stretch.end();
        }
        return new RemoteRetention(start, OptionalLong.empty());
    }

    public static boolean isLimited(LogConfig topic) {
        return topic.delete && (topic.retentionMs >= 0 || topic.retentionSize >= 0);
    }

    private static boolean hasExpired(LogConfig topic, long timeMs, long laterBytes) {
        return topic.delete
                && ((topic.retentionMs >= 0 && timeMs < System.currentTimeMillis() - topic.retentionMs)
                        || (topic.retentionSize >= 0 && laterBytes >= topic.retentionSize));
    }
}
