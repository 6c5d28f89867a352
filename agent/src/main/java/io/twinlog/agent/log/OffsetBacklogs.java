package io.twinlog.agent.log;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Shadow;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Keeps a synchronous standby's own offsets log short, by rolling it for Kafka's cleaner. It holds every commit that was
 * copied, and after a switchover no group is answered until all of it has crossed back.
 */
public final class OffsetBacklogs {
    private static final int SEGMENT_BYTES = 1 << 20;

    private OffsetBacklogs() {}

    public static void roll(Broker broker) {
        if (broker.links().stream().anyMatch(link -> link.spec().synchronous() && link.phase() == Phase.FOLLOWING)) {
            String topic = Shadow.OFFSETS.sourceTopic();
            for (int index : broker.view().partitions(topic).keySet()) {
                var log = broker.server().replicaManager().localLog(new TopicPartition(topic, index));
                if (log.isDefined()) {
                    roll(log.get());
                }
            }
        }
    }

    /** The cleaner waits until half of a log is new. And if it is held up, segments then double rather than multiply. */
    private static void roll(UnifiedLog log) {
        int bytes = log.activeSegment().size();
        try {
            if (bytes >= Math.max(SEGMENT_BYTES, log.size() - bytes + 1)) {
                log.roll();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
