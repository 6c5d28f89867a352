package io.twinlog.agent.producers;

import net.bytebuddy.asm.Advice;
import org.apache.kafka.coordinator.transaction.TxnTransitMetadata;

/** Lets {@link EpochBumps} mark a record of the transaction log. Kafka's entry in memory stays as it is. */
final class EpochBumpAdvice {
    private EpochBumpAdvice() {}

    @Advice.OnMethodEnter
    @SuppressWarnings("UnusedVariable")
    static void enter(@Advice.Argument(value = 0, readOnly = false) TxnTransitMetadata entry) {
        entry = EpochBumps.toStore(entry);
    }
}
