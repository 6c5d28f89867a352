package io.twinlog.core.receipts;

import io.twinlog.core.link.ZeroLoss;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The latest receipt for one log that this broker leads, and the answers that wait for a later one. Safe on any thread. */
public final class Waits {
    public enum Outcome {
        /** A failover would keep it, or that is no longer asked. */
        RELEASED,
        TIMED_OUT,
        /** This broker no longer leads the log for the writer. */
        ABANDONED
    }

    /**
     * @param isHeld whether a link's settings ask for this wait
     * @param isKept whether a receipt ends it
     */
    public record Need(Predicate<ZeroLoss> isHeld, Predicate<Receipt> isKept) {}

    private record Wait(Need need, long sinceNanos, long untilNanos, CompletableFuture<Outcome> outcome) {}

    /** Oldest first. */
    private final List<Wait> waits = new ArrayList<>();

    private volatile Receipt receipt = Receipt.NONE;
    private boolean abandoned;

    public Receipt receipt() {
        return receipt;
    }

    public synchronized CompletableFuture<Outcome> add(Need need, long nowNanos, long timeoutNanos) {
        if (abandoned || need.isKept().test(receipt)) {
            return CompletableFuture.completedFuture(abandoned ? Outcome.ABANDONED : Outcome.RELEASED);
        }
        Wait wait = new Wait(need, nowNanos, nowNanos + timeoutNanos, new CompletableFuture<>());
        waits.add(wait);
        return wait.outcome();
    }

    public void receive(Receipt later) {
        synchronized (this) {
            receipt = receipt.with(later);
        }
        end(wait -> wait.need().isKept().test(receipt) ? Outcome.RELEASED : null);
    }

    /** Ends the waits that are no longer asked for, or have run out. */
    public void review(ZeroLoss held, long nowNanos) {
        end(wait -> !wait.need().isHeld().test(held) || wait.need().isKept().test(receipt)
                ? Outcome.RELEASED
                : nowNanos - wait.untilNanos() >= 0 ? Outcome.TIMED_OUT : null);
    }

    public void abandon() {
        synchronized (this) {
            abandoned = true;
        }
        end(wait -> Outcome.ABANDONED);
    }

    /** When the oldest wait that the standby has yet to satisfy began, even if it has timed out; null if there is none. */
    public synchronized @Nullable Long sinceNanos() {
        return waits.isEmpty() ? null : waits.get(0).sinceNanos();
    }

    /** Answers go out after the lock is let go. The oldest wait outlives its timeout, since a retry starts a new one. */
    private void end(Function<Wait, @Nullable Outcome> judge) {
        List<Runnable> answers = new ArrayList<>();
        synchronized (this) {
            int left = 0;
            for (int i = 0; i < waits.size(); i++) {
                Wait wait = waits.get(i);
                Outcome outcome = judge.apply(wait);
                if (outcome != null) {
                    answers.add(() -> wait.outcome().complete(outcome));
                }
                if (outcome == null || (outcome == Outcome.TIMED_OUT && left == 0)) {
                    waits.set(left++, wait);
                }
            }
            waits.subList(left, waits.size()).clear();
        }
        answers.forEach(Runnable::run);
    }
}
