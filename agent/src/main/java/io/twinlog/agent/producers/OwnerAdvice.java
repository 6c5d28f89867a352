package io.twinlog.agent.producers;

import net.bytebuddy.asm.Advice;
import org.apache.kafka.coordinator.transaction.TxnTransitMetadata;

/** Shows a transaction's next state to {@link StoredLineages}, and lets {@link Owners} mark it. */
final class OwnerAdvice {
    private OwnerAdvice() {}

    @Advice.OnMethodEnter
    @SuppressWarnings("UnusedVariable")
    static void enter(
            @Advice.Argument(0) String transactionalId,
            @Advice.Argument(value = 2, readOnly = false) TxnTransitMetadata next) {
        StoredLineages.note(transactionalId, next);
        next = Owners.toStore(transactionalId, next);
    }
}
