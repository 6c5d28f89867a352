package io.twinlog.core.groups;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EpochlessCommitsTest {
    private static final Slot SLOT = new Slot("orders", 0);
    private static final long CUT = 900;
    private static final long LATER = EpochlessCommits.WINDOW.toMillis();

    private final EpochlessCommits commits = new EpochlessCommits();

    private boolean isStale(String client, long offset, long nowMillis) {
        return commits.isStale("g", SLOT, client, offset, CUT, CUT, nowMillis);
    }

    @Test
    void anOffsetUpToTheCutIsNeverStaleAndEarnsNoTrust() {
        assertThat(isStale("a", CUT, 0)).isFalse();
        assertThat(isStale("a", 1000, 1)).isTrue();
    }

    @Test
    void aClientThatRepeatsItselfStaysStale() {
        assertThat(isStale("a", 1000, 0)).isTrue();
        assertThat(isStale("a", 1050, 1)).isTrue();
        assertThat(isStale("a", 1050, 10 * LATER)).isTrue();
    }

    @Test
    void aClientThatRewindsHasFoundTheTruncation() {
        assertThat(isStale("a", 1000, 0)).isTrue();
        assertThat(isStale("a", 910, 1)).isFalse();
        assertThat(isStale("a", 1000, 2)).isFalse();
    }

    @Test
    void aClientThatKeepsReadingIsNotHeldAtTheCut() {
        assertThat(isStale("a", 910, 0)).isTrue();
        assertThat(isStale("a", 920, LATER)).isFalse();
    }

    @Test
    void aSlowClientThatStillCommitsItsLastPollIsHeld() {
        assertThat(isStale("a", 910, 0)).isTrue();
        assertThat(isStale("a", 920, LATER - 1)).isTrue();
    }

    @Test
    void aClientThatWakesLongAfterTheFailoverIsHeldButANewGroupIsNot() {
        assertThat(isStale("a", 1000, 10 * LATER)).isTrue();
        assertThat(isStale("a", 1001, 10 * LATER + 1)).isTrue();
        assertThat(commits.isStale("new", SLOT, "a", 1000, CUT, -1, 10 * LATER)).isFalse();
    }

    @Test
    void fetchingOffsetsVouchesForThatClientAndForTransactionsOnly() {
        commits.fetched("g", "a");

        assertThat(isStale("a", 1000, 0)).isFalse();
        assertThat(isStale(EpochlessCommits.ANY_CLIENT, 1000, 0)).isFalse();
        assertThat(isStale("b", 1000, 0)).isTrue();
    }

    @Test
    void aNewCoordinatorTrustsAGroupThatHasMovedPastTheCut() {
        assertThat(commits.isStale("g", SLOT, "a", 1000, CUT, CUT + 1, 0)).isFalse();
    }
}
