package io.twinlog.core.point;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.point.MarkerGate.Ending;
import io.twinlog.core.point.MarkerGate.Passage;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class MarkerGateTest {
    private static final UUID LINK = new UUID(0, 1);
    private static final UUID ROUND = new UUID(0, 2);

    private static final Duration LIMIT = Duration.ofSeconds(1);

    private long nanos;
    private Passage passage = Passage.ALL;
    private boolean replicated = true;
    private boolean kept = true;
    private final MarkerGate<String> gate = new MarkerGate<>(
            () -> nanos,
            link -> passage,
            markers -> replicated,
            markers -> kept,
            (markers, link) -> !markers.equals("other"));

    @Test
    void aHoldStopsOnlyNewCommitsOfItsLink() {
        gate.hold(ROUND, LINK, LIMIT);

        assertThat(gate.admit(ending("commit", true, false))).isFalse();
        assertThat(gate.admit(ending("abort", false, false))).isTrue();
        assertThat(gate.admit(ending("resumed", true, true))).isTrue();
        assertThat(gate.admit(new Ending<>("other", Set.of(new UUID(9, 9)), true, false, "other")))
                .isTrue();
        assertThat(gate.release(ROUND)).isTrue();
        assertThat(gate.admitWaiting()).extracting(Ending::markers).containsExactly("commit");
    }

    @Test
    void noMarkerLeavesBeforeAFailoverWouldKeepItsDecision() {
        kept = false;
        assertThat(gate.admit(ending("commit", true, false))).isFalse();
        assertThat(gate.admit(ending("abort", false, false))).isFalse();
        assertThat(gate.admit(ending("loaded", true, true))).isFalse();
        assertThat(gate.admitWaiting()).isEmpty();

        kept = true;

        assertThat(gate.admitWaiting()).hasSize(3);
    }

    @Test
    void aHoldEndsByItselfAndIsThenKnownToHaveBeenBroken() {
        gate.hold(ROUND, LINK, LIMIT);
        gate.admit(ending("commit", true, false));

        nanos += LIMIT.toNanos();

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
        assertThat(gate.landing(LINK, false, Patience.LEAST).stillInFlight()).containsExactly("resumed");

        replicated = true;

        assertThat(gate.admitWaiting()).hasSize(1);
    }

    @Test
    void aCommitThatIsStuckIsNamedButNotWaitedFor() {
        gate.admit(ending("stuck", true, false));
        nanos += Patience.LEAST.toNanos();
        gate.admit(ending("young", true, false));
        MarkerGate.Landing<String> landing = gate.landing(LINK, false, Patience.LEAST);
        assertThat(landing.expected()).isNotDone();

        gate.forget("young", markers -> true);

        assertThat(landing.expected()).isDone();
        assertThat(landing.stillInFlight()).containsExactly("stuck");
    }

    @Test
    void patienceFollowsSlowCommitsButNotStuckOnes() {
        assertThat(patienceAfterAFlightOf(Duration.ofSeconds(1))).isEqualTo(Duration.ofMillis(1500));
        assertThat(patienceAfterAFlightOf(Duration.ofSeconds(4))).isEqualTo(Patience.FOR_STRAGGLERS);
        assertThat(patienceAfterAFlightOf(Duration.ofSeconds(60))).isEqualTo(Patience.LEAST);
    }

    private Duration patienceAfterAFlightOf(Duration flight) {
        gate.admit(ending("commit", true, false));
        nanos += flight.toNanos();
        gate.forget("commit", markers -> true);
        return gate.patience();
    }

    private static Ending<String> ending(String id, boolean commit, boolean resumed) {
        return new Ending<>(id, Set.of(LINK), commit, resumed, id);
    }
}
