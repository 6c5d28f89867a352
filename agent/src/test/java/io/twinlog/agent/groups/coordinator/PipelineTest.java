package io.twinlog.agent.groups.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.junit.jupiter.api.Test;

class PipelineTest {
    private final Pipeline<Object, String> pipeline = new Pipeline<>();
    private final List<String> log = new ArrayList<>();
    private final List<CompletableFuture<String>> replicated = new ArrayList<>();
    private Object load = new Object();

    @Test
    void noWriteWaitsForTheFollowersButTheEndFailsWithAny() {
        assertThat(write("offsets")).isCompletedWithValue("offsets");
        assertThat(write("mark")).isCompletedWithValue("mark");

        replicated.get(0).complete("offsets");
        replicated.get(1).completeExceptionally(new NoAnswer("late"));

        assertThatThrownBy(pipeline::awaitReplicated).hasMessage("late");
    }

    @Test
    void nothingFollowsAWriteThatFailed() {
        write("offsets");
        replicated.get(0).completeExceptionally(new RecordTooLargeException());

        assertThatThrownBy(() -> Futures.await(write("mark"))).isInstanceOf(RecordTooLargeException.class);
        assertThat(log).containsExactly("offsets");
    }

    @Test
    void nothingFollowsInAnotherLoad() {
        write("offsets");
        load = new Object();

        assertThatThrownBy(() -> Futures.await(write("mark"))).isInstanceOf(NoAnswer.class);
        assertThat(log).containsExactly("offsets");
    }

    private CompletableFuture<String> write(String record) {
        return pipeline.<String>add(loaded -> new CoordinatorResult<>(List.of(record), record), operation -> {
            CompletableFuture<String> write = new CompletableFuture<>();
            replicated.add(write);
            try {
                log.addAll(operation.generateRecordsAndResult(load).records());
            } catch (RuntimeException e) {
                write.completeExceptionally(e);
            }
            return write;
        });
    }
}
