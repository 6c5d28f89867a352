package io.twinlog.agent.fence;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.broker.TestBroker;
import io.twinlog.agent.call.ManualLoop;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class DeadLettersTest {
    private final ManualLoop loop = new ManualLoop();
    private final List<CompletableFuture<Void>> attempts = new ArrayList<>();
    private Link link = in(Phase.WRITING);
    private boolean leased = true;
    private final DeadLetters letters =
            new DeadLetters(group -> link, of -> leased && of.phase().takesWrites(), loop);

    @Test
    void aLetterOutlastsAnyPauseOfItsLink() {
        CompletableFuture<?> letter = write();
        leased = false;
        attempts.get(0).completeExceptionally(new Exception());
        loop.advance(Duration.ofHours(1));
        assertThat(letter).isNotDone();

        leased = true;
        loop.advance(Duration.ofSeconds(1));
        attempts.get(1).complete(null);
        assertThat(letter).isCompleted();
    }

    @Test
    void alsoWhereOnlyItsLeaderPaused() {
        write();
        attempts.get(0).completeExceptionally(new Exception());
        loop.advance(Duration.ofSeconds(1));
        assertThat(attempts).hasSize(2);
    }

    @Test
    void afterAHandoverItsRecordIsNotArchived() {
        CompletableFuture<?> letter = write();
        link = in(Phase.REJOINING);
        attempts.get(0).completeExceptionally(Errors.POLICY_VIOLATION.exception());
        loop.advance(Duration.ofHours(1));
        assertThat(letter).isNotDone();
        assertThat(attempts).hasSize(1);
    }

    @Test
    void aFinalErrorIsLeftToKafka() {
        CompletableFuture<?> letter = write();
        attempts.get(0).completeExceptionally(Errors.MESSAGE_TOO_LARGE.exception());
        assertThat(letter).isCompletedExceptionally();
    }

    private CompletableFuture<?> write() {
        return letters.write("queue", () -> {
            attempts.add(new CompletableFuture<>());
            return attempts.get(attempts.size() - 1);
        });
    }

    private static Link in(Phase phase) {
        return new Link(TestBroker.mirrored("main").spec(), new LinkState(1, phase, 0));
    }
}
