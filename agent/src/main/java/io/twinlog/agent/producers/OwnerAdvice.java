package io.twinlog.agent.producers;

import io.twinlog.agent.fence.FenceHooks;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.transaction.TxnTransitMetadata;
import scala.Function1;
import scala.runtime.BoxedUnit;

/** Shows a transaction's next state to the fence and to {@link StoredLineages}, and lets {@link Owners} mark it. */
final class OwnerAdvice {
    private OwnerAdvice() {}

    @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
    @SuppressWarnings("UnusedVariable")
    static boolean enter(
            @Advice.Argument(0) String transactionalId,
            @Advice.Argument(value = 2, readOnly = false) TxnTransitMetadata next,
            @Advice.Argument(3) Function1<Errors, BoxedUnit> respond) {
        TxnTransitMetadata admitted =
                FenceHooks.decide(transactionalId, next, respond) ? null : Owners.admit(transactionalId, next, respond);
        if (admitted == null) {
            return true;
        }
        StoredLineages.note(transactionalId, admitted);
        next = admitted;
        return false;
    }
}
