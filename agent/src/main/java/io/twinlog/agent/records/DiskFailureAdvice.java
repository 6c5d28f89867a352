package io.twinlog.agent.records;

import net.bytebuddy.asm.Advice;

final class DiskFailureAdvice {
    private DiskFailureAdvice() {}

    @Advice.OnMethodEnter
    static void enter() {
        RecordHooks.diskFailed();
    }
}
