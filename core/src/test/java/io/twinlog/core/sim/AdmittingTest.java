package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.Protection.Stage;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Single stories of old records that enter a synchronous link, as a restored topic's do. */
class AdmittingTest extends SynchronousStories {
    private boolean entered;

    @Test
    void theStandbyLevelsOnlyOnceTheyHaveEnteredAndNoAnswerPasses() {
        protect(FailoverPolicy.NEVER);
        admit(5000);
        runUntil(() -> {
            assertThat(world.east.brokers).noneMatch(SimBroker::mayPass);
            return entered;
        });
        assertThat(stage(world.west)).isEqualTo(Stage.DEGRADED);
        awaitZeroLoss();
        world.faults.kill(world.east);
        assertThat(failOver(FAILOVER).lossless()).isTrue();
    }

    @Test
    void aFailoverJustAfterwardsIsNotLossless() {
        protect(FailoverPolicy.NEVER);
        admit(0);
        runUntil(() -> entered);
        world.faults.kill(world.east);
        world.clock.runFor(10_000);
        assertThat(refusal(FAILOVER)).contains("--accept-loss");
    }

    @Test
    void nothingEntersWithoutTheStandbysWord() {
        protect(FailoverPolicy.NEVER);
        cutLine(60_000);
        CompletableFuture<Done> admitted = admit(0);
        runUntil(admitted::isDone);
        assertThat(admitted).isCompletedExceptionally();
        assertThat(entered).isFalse();
    }

    @Test
    void aDegradedWriterNeedsNoWord() {
        protect(1000);
        cutLine(60_000);
        admit(0);
        runUntil(() -> entered);
        assertThat(stage(world.east)).isEqualTo(Stage.DEGRADED);
    }

    @Test
    void recordsThatEnterUnannouncedAreTakenBack() {
        protect(1000);
        world.receipts.entered(world.east.link());
        world.faults.kill(world.east);
        failOver(FAILOVER);
        world.receipts.checkVerdicts();
        expectBroken(Promises.Invariant.LOSSLESS_TAKES_NOTHING_BACK);
    }

    private CompletableFuture<Done> admit(long delayMillis) {
        SimBroker broker = world.east.brokers.stream()
                .filter(SimBroker::isDriver)
                .findFirst()
                .orElseThrow();
        return broker.driver.admit(world.east.link(), state -> {
            CompletableFuture<Done> stored = new CompletableFuture<>();
            world.clock.after(delayMillis, () -> {
                entered = world.east.link().at().equals(state.at());
                if (entered) {
                    world.receipts.entered(state);
                    stored.complete(Done.DONE);
                } else {
                    stored.completeExceptionally(new NoAnswer("the link has moved on"));
                }
            });
            return stored;
        });
    }
}
