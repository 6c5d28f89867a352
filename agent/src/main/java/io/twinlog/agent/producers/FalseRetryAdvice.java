package io.twinlog.agent.producers;

import java.io.IOException;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.storage.internals.log.AppendOrigin;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Shows {@link FalseRetries} each batch of a client, before Kafka looks for a repeat. */
final class FalseRetryAdvice {
    private FalseRetryAdvice() {}

    @Advice.OnMethodEnter
    static void enter(
            @Advice.This UnifiedLog log,
            @Advice.Argument(1) MemoryRecords records,
            @Advice.Argument(2) AppendOrigin origin)
            throws IOException {
        if (origin == AppendOrigin.CLIENT) {
            FalseRetries.refuse(log, records);
        }
    }
}
