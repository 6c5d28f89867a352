package io.twinlog.agent.migration;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Done;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waits a moment for something that is on its way, so that a whole step is not repeated for it. */
final class Attempts {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private Attempts() {}

    static <T> T briefly(Supplier<T> attempt) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return attempt.get();
            } catch (NoAnswer notYet) {
                if (System.nanoTime() - startNanos > PATIENCE_NANOS) {
                    throw notYet;
                }
                LockSupport.parkNanos(PAUSE_NANOS);
            }
        }
    }

    /** @param lack what is still missing, if anything */
    static void untilNone(Supplier<Optional<String>> lack) {
        briefly(() -> {
            Optional<String> missing = lack.get();
            if (missing.isPresent()) {
                throw new NoAnswer(missing.get());
            }
            return Done.DONE;
        });
    }

    /** Returns as soon as it holds, and after a moment in any case. */
    static void awaitBriefly(BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean() && System.nanoTime() - startNanos < PATIENCE_NANOS) {
            LockSupport.parkNanos(PAUSE_NANOS);
        }
    }
}
