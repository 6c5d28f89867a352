package io.twinlog.lab.sandbox;

import io.twinlog.core.Refusal;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waiting by polling. */
public final class Await {
    private static final Duration POLL = Duration.ofMillis(50);

    private Await() {}

    /** Returns once the condition holds, or refuses with the given sentence at the limit. */
    public static void until(Duration limit, BooleanSupplier condition, Supplier<String> failure) {
        until(limit, POLL, condition, failure);
    }

    /** The same, with a chosen pause between looks. */
    public static void until(Duration limit, Duration poll, BooleanSupplier condition, Supplier<String> failure) {
        if (!within(limit, poll, condition)) {
            throw new Refusal(failure.get());
        }
    }

    /** Whether the condition came to hold before the limit. */
    public static boolean within(Duration limit, BooleanSupplier condition) {
        return within(limit, POLL, condition);
    }

    private static boolean within(Duration limit, Duration poll, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > limit.toNanos()) {
                return false;
            }
            pause(poll);
        }
        return true;
    }

    static void pause(Duration time) {
        try {
            Thread.sleep(time.toMillis());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new Refusal("The wait was interrupted; run the command again.");
        }
    }
}
