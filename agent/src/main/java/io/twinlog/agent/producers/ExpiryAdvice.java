package io.twinlog.agent.producers;

import net.bytebuddy.asm.Advice;

/** Skips Kafka's expiry of transactional IDs while {@link Handover} keeps them. */
final class ExpiryAdvice {
    private ExpiryAdvice() {}

    @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
    static boolean enter() {
        return Handover.keepsIds();
    }
}
