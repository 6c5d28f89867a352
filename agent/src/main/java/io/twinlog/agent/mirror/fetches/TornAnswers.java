package io.twinlog.agent.mirror.fetches;

import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.server.storage.log.UnexpectedAppendOffsetException;
import org.apache.kafka.storage.internals.log.OffsetsOutOfOrderException;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.LoggerFactory;

/**
 * Has a follower ask again for an answer that its leader's truncation tore. A socket holds the file's own pages, and the
 * kernel fills the rest of the last one with zeros. Kafka appends none of such an answer, but reports corruption, and
 * stops following until the next leader epoch if the zeros hit only a batch's offset.
 */
public final class TornAnswers {
    private final Map<UnifiedLog, Long> droppedAt = Collections.synchronizedMap(new WeakHashMap<>());

    /** Whether to drop the answer. A second bad one for the same offset is real damage, and is left to Kafka. */
    public boolean excuses(UnifiedLog log, long fetchOffset, Throwable refusal) {
        boolean excused = (refusal instanceof CorruptRecordException
                        || refusal instanceof OffsetsOutOfOrderException
                        || refusal instanceof UnexpectedAppendOffsetException)
                && !Objects.equals(droppedAt.put(log, fetchOffset), fetchOffset);
        if (excused) {
            LoggerFactory.getLogger(TornAnswers.class)
                    .warn(
                            "{} fetches offset {} again, since its leader's answer was damaged, as by a truncation: {}",
                            log.topicPartition(),
                            fetchOffset,
                            refusal.getClass().getSimpleName());
        }
        return excused;
    }
}
