package io.twinlog.agent.mirror.align;

import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.mirror.copy.Plan;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a step of an alignment. The copies for which it fails are postponed, and aligned again from the start. */
final class Attempts {
    private static final Logger LOG = LoggerFactory.getLogger(Attempts.class);

    private Attempts() {}

    /** Returns the plans for which the step succeeded. */
    static List<Plan> inParallel(List<Plan> plans, Executor threads, Consumer<Plan> step) {
        List<CompletableFuture<Boolean>> steps = plans.stream()
                .map(plan -> CompletableFuture.supplyAsync(
                        () -> orPostpone(List.of(plan.attempt()), () -> step.accept(plan)), threads))
                .toList();
        Iterator<Boolean> succeeded = Futures.await(Futures.all(steps)).iterator();
        return plans.stream().filter(plan -> succeeded.next()).toList();
    }

    static boolean orPostpone(Collection<Copy.Attempt> attempts, Runnable work) {
        try {
            work.run();
            return true;
        } catch (RuntimeException e) {
            boolean passing = e instanceof NoAnswer
                    || e instanceof Refusal
                    || attempts.stream()
                            .noneMatch(attempt -> attempt.copy().leader.leads());
            if (!passing) {
                LOG.warn(
                        "Could not align {}",
                        attempts.iterator().next().copy().leader.name(),
                        e);
            }
            Copy.Trouble trouble =
                    passing ? Copy.Trouble.source(Futures.message(e)) : Copy.Trouble.fault(Futures.message(e));
            attempts.forEach(attempt -> attempt.postpone(trouble));
            return false;
        }
    }
}
