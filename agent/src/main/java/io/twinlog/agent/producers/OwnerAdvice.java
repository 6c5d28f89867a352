package io.twinlog.agent.producers;

import net.bytebuddy.asm.Advice;
import org.apache.kafka.coordinator.transaction.TxnTransitMetadata;

/** Lets {@link Owners} mark a transaction's next state. */
final class OwnerAdvice {
    private OwnerAdvice() {}

    @Advice.OnMethodEnter
    @SuppressWarnings("UnusedVariable")
    static void enter(
            @Advice.Argument(0) String transactionalId,
            @Advice.Argument(value = 2, readOnly = false) TxnTransitMetadata next) {
        next = Owners.toStore(transactionalId, next);
    }
}
