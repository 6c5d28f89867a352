package io.twinlog.core.point;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.point.MarkerGate.Ending;
import io.twinlog.core.point.MarkerGate.Passage;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class MarkerGateTest {
    private static final UUID LINK = new UUID(0, 1);
    private static final UUID ROUND = new UUID(0, 2);

    private long nanos;
    private Passage passage = Passage.ALL;
    private boolean replicated = true;
    private final MarkerGate<String> gate = new MarkerGate<>(() -> nanos, link -> passage, markers -> replicated);

    @Test
    void aHoldStopsOnlyNewCommitsOfItsLink() {
        gate.hold(ROUND, LINK, Round.HOLD_LIMIT);

        assertThat(gate.admit(ending("commit", true, false))).isFalse();
        assertThat(gate.admit(ending("abort", false, false))).isTrue();
        assertThat(gate.admit(ending("resumed", true, true))).isTrue();
        assertThat(gate.admit(new Ending<>("other", Set.of(new UUID(9, 9)), true, false, "other")))
                .isTrue();
        assertThat(gate.release(ROUND)).isTrue();
        assertThat(gate.admitWaiting()).extracting(Ending::markers).containsExactly("commit");
    }

    @Test
    void aHoldEndsByItselfAndIsThenKnownToHaveBeenBroken() {
        gate.hold(ROUND, LINK, Round.HOLD_LIMIT);
        gate.admit(ending("commit", true, false));

        nanos += Round.HOLD_LIMIT.toNanos();

        assertThat(gate.admitWaiting()).hasSize(1);
        assertThat(gate.release(ROUND)).isFalse();
    }

    @Test
    void aFencedLinkFinishesCommitsAndAClosedOneNothing() {
        passage = Passage.NONE;
        gate.admit(ending("commit", true, false));
        gate.admit(ending("abort", false, false));
        assertThat(gate.admitWaiting()).isEmpty();

        passage = Passage.COMMITS;

        assertThat(gate.admitWaiting()).extracting(Ending::markers).containsExactly("commit");
    }

    @Test
    void aResumedCommitWaitsUntilItsDecisionIsReplicatedAndIsInFlightMeanwhile() {
        replicated = false;

        assertThat(gate.admit(ending("resumed", true, true))).isFalse();
        assertThat(gate.landing(LINK, false).stillInFlight()).containsExactly("resumed");

        replicated = true;

        assertThat(gate.admitWaiting()).hasSize(1);
    }

    @Test
    void aCommitThatIsStuckIsNamedButNotWaitedFor() {
        gate.admit(ending("stuck", true, false));
        nanos += MarkerGate.STUCK_AFTER.toNanos();
        gate.admit(ending("young", true, false));
        MarkerGate.Landing<String> landing = gate.landing(LINK, false);
        assertThat(landing.expected()).isNotDone();

        gate.forget("young", markers -> true);

        assertThat(landing.expected()).isDone();
        assertThat(landing.stillInFlight()).containsExactly("stuck");
    }

    private static Ending<String> ending(String id, boolean commit, boolean resumed) {
        return new Ending<>(id, Set.of(LINK), commit, resumed, id);
    }
}
