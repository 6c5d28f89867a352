package io.twinlog.agent.tiered;

import io.twinlog.agent.log.RemoteTier;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.mirror.RemoteCover;
import java.util.Comparator;
import java.util.List;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentId;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentState;

/**
 * A new leader may not have heard that its first remote segments have expired. Kafka then starts the log at whatever is
 * left, so lost metadata would pass for a deletion, and the standby would follow it. Here the deletion of the last expired
 * segment is never noted as finished, and that is the proof.
 */
final class RemoteStarts {
    private RemoteStarts() {}

    /** Where a log is known to start. */
    static long find(RemoteTier tier) {
        List<RemoteLogSegmentMetadata> segments = tier.segments();
        RemoteCover<RemoteLogSegmentMetadata> cover = tier.cover(segments);
        Lineage log = cover.log();
        long local = RemoteTier.localStart(tier.log());
        // A crash can take a log's start back, but its epochs stay cut off at the later one.
        long filed = log.start() >= local
                ? log.start()
                : Math.max(
                        log.start(),
                        tier.log()
                                .leaderEpochCache()
                                .earliestEntry()
                                .map(first -> first.startOffset())
                                .orElse(local));
        long held = cover.parts().stream()
                .filter(part -> part.holds(Math.max(filed, part.start())))
                .mapToLong(RemoteCover.Part::start)
                .reduce(local, Math::min);
        boolean expired = segments.stream()
                .anyMatch(segment -> segment.state() == RemoteLogSegmentState.DELETE_SEGMENT_STARTED
                        && segment.endOffset() + 1 >= held
                        && (segment.startOffset() < held || isBeforeAll(segment, cover)));
        return expired ? Math.max(filed, held) : filed;
    }

    /** A replica that was long away may end below all that has expired. */
    private static boolean isBeforeAll(RemoteLogSegmentMetadata segment, RemoteCover<RemoteLogSegmentMetadata> cover) {
        return !cover.parts().isEmpty()
                && segment.startOffset() < cover.parts().get(0).start();
    }

    static boolean isLastExpired(RemoteTier tier, RemoteLogSegmentId id) {
        return tier.segments().stream()
                .filter(segment -> segment.endOffset() < tier.log().logStartOffset())
                .max(Comparator.comparingLong(RemoteLogSegmentMetadata::endOffset)
                        .thenComparing(segment -> segment.remoteLogSegmentId().id()))
                .filter(last -> last.remoteLogSegmentId().equals(id))
                .isPresent();
    }
}
