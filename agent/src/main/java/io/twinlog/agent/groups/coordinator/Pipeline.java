package io.twinlog.agent.groups.coordinator;

import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRuntime.CoordinatorWriteOperation;
import org.jspecify.annotations.Nullable;

/**
 * One thread's writes to a coordinator, which wait for the followers once and not each. No write is made once an earlier one
 * has failed, or the coordinator has loaded again. So a log that has one of them has all before it.
 *
 * @param <S> one load of the coordinator
 * @param <R> its records
 */
final class Pipeline<S, R> {
    private final List<CompletableFuture<?>> writes = new ArrayList<>();

    /** Kafka fails a write before it runs the coordinator's next. */
    private volatile @Nullable Throwable failure;

    private volatile @Nullable S load;

    /** Completes once the operation has run, before its records are written. */
    <T> CompletableFuture<T> add(
            CoordinatorWriteOperation<S, T, R> operation,
            Function<CoordinatorWriteOperation<S, T, R>, CompletableFuture<T>> schedule) {
        CompletableFuture<T> ran = new CompletableFuture<>();
        writes.add(schedule.apply(loaded -> {
                    requireUnbroken(loaded);
                    CoordinatorResult<T, R> result = operation.generateRecordsAndResult(loaded);
                    ran.complete(result.response());
                    return result;
                })
                .whenComplete((result, failed) -> {
                    if (failed != null) {
                        failure = failed;
                        ran.completeExceptionally(failed);
                    }
                }));
        return ran;
    }

    private void requireUnbroken(S loaded) {
        Throwable failed = failure;
        if (failed != null) {
            Futures.await(CompletableFuture.failedFuture(failed));
        }
        if (load != null && load != loaded) {
            throw new NoAnswer("the group coordinator has loaded again");
        }
        load = loaded;
    }

    void awaitReplicated() {
        writes.forEach(Futures::await);
    }
}
