package io.twinlog.core.flip;

import static io.twinlog.core.flip.TransitionsTest.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Arming;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.FlipReport;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RejoinProgressTest {
    private static final Order ORDER = new Order(new UUID(2, 2), FlipReport.Kind.REJOIN, "User:a", false, 0, Map.of());

    private final Link rejoining = Transitions.rejoin(
                    link(Phase.DEPOSED, 4, 0, Arming.SOLO), link(Phase.WRITING, 5, 0, Arming.SOLO), ORDER)
            .to();
    private final RejoinProgress first = RejoinProgress.of(rejoining, null);

    @Test
    void newsOfTheWriterRepeatsOnlyTheStepThatWasUnderWay() {
        first.once(RejoinProgress.Step.TOPICS, () -> CompletableFuture.completedFuture(0));
        first.once(RejoinProgress.Step.PARTITIONS, CompletableFuture::new);
        Link armed = Reactions.react(
                        rejoining,
                        link(Phase.WRITING, 5, 1, Arming.ARMED),
                        rejoining.state().ticket())
                .orElseThrow()
                .to();

        assertThat(isRepeated(armed, RejoinProgress.Step.TOPICS)).isFalse();
        assertThat(isRepeated(armed, RejoinProgress.Step.PARTITIONS)).isTrue();
    }

    @Test
    void otherSettingsRepeatEveryStep() {
        first.once(RejoinProgress.Step.TOPICS, () -> CompletableFuture.completedFuture(0));
        Link altered = new Link(Specs.withPeer(rejoining.spec(), List.of("other:1")), rejoining.state());

        assertThat(isRepeated(altered, RejoinProgress.Step.TOPICS)).isTrue();
    }

    private boolean isRepeated(Link now, RejoinProgress.Step step) {
        return !RejoinProgress.of(now, first).once(step, CompletableFuture::new).isDone();
    }
}
