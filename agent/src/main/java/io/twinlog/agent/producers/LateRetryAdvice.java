package io.twinlog.agent.producers;

import java.io.IOException;
import java.util.Optional;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.BatchMetadata;
import org.apache.kafka.storage.internals.log.ProducerStateEntry;

/** Asks {@link LateRetries} whether a batch is a repeat, after Kafka has looked among those that it remembers. */
final class LateRetryAdvice {
    private LateRetryAdvice() {}

    @Advice.OnMethodExit
    @SuppressWarnings("UnusedVariable")
    static void exit(
            @Advice.This ProducerStateEntry last,
            @Advice.Argument(0) RecordBatch sent,
            @Advice.Return(readOnly = false) Optional<BatchMetadata> stored)
            throws IOException {
        stored = stored.isPresent() ? LateRetries.confirm(last, sent, stored.get()) : LateRetries.recall(last, sent);
    }
}
