package io.twinlog.agent.follow;

import io.twinlog.agent.follow.DescribeForClients.Answer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Keeps the question of a broker that has handed over until this one may write. Asked again and again, its clients would
 * hear of that half a round trip later. See journal/prepared-switchover.md.
 */
final class HeldDescriptions {
    /** The asker takes a cluster for silent after twice this. */
    static final Duration LONGEST = Duration.ofSeconds(1);

    private static final long RECHECK_MS = 2;

    private final Function<DescribeForClients, Answer> describe;
    private final Executor later;

    HeldDescriptions(Function<DescribeForClients, Answer> describe, Executor workers) {
        this.describe = describe;
        later = CompletableFuture.delayedExecutor(RECHECK_MS, TimeUnit.MILLISECONDS, workers);
    }

    CompletableFuture<Answer> answer(DescribeForClients call) {
        return answer(call, System.nanoTime() + LONGEST.toNanos());
    }

    private CompletableFuture<Answer> answer(DescribeForClients call, long deadlineNanos) {
        Answer now = describe.apply(call);
        return call.awaited() == 0 || now.writes() >= call.awaited() || System.nanoTime() - deadlineNanos > 0
                ? CompletableFuture.completedFuture(now)
                : CompletableFuture.completedFuture(call)
                        .thenComposeAsync(again -> answer(again, deadlineNanos), later);
    }
}
