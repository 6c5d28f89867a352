package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import net.bytebuddy.asm.Advice;

/**
 * A leader repeats an adding while the producer's last transaction is ending, by default each 20 ms for 100 ms. The client
 * then sleeps as long again. On a synchronous link the end alone takes a round trip.
 */
public final class AddingRetries {
    private static final int PATIENCE_MS = 500;
    private static final int PAUSE_MS = 5;

    private AddingRetries() {}

    public static int patienceMs(int configured) {
        return writesSynchronously() ? Math.max(configured, PATIENCE_MS) : configured;
    }

    public static int pauseMs(int configured) {
        return writesSynchronously() ? Math.min(configured, PAUSE_MS) : configured;
    }

    private static boolean writesSynchronously() {
        Broker broker = Broker.running();
        return broker != null
                && broker.links().stream()
                        .anyMatch(link ->
                                link.spec().synchronous() && link.phase().writerSide());
    }

    static final class Patience {
        @Advice.OnMethodExit
        static void exit(@Advice.Return(readOnly = false) int ms) {
            ms = patienceMs(ms);
        }
    }

    static final class Pause {
        @Advice.OnMethodExit
        static void exit(@Advice.Return(readOnly = false) int ms) {
            ms = pauseMs(ms);
        }
    }
}
