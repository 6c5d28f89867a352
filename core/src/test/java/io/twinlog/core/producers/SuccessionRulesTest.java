package io.twinlog.core.producers;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.producers.Judge.Stage;
import io.twinlog.core.producers.TransactionalId.Standing;
import io.twinlog.core.producers.TransactionalId.State;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Which of two marked entries stays, where the other cluster's was set aside by another link. */
class SuccessionRulesTest {
    private static final UUID OWN = new UUID(0, 2);
    private static final int OTHER = Marking.tag(new UUID(0, 4));

    private static TransactionalId entry(int epoch, State state, boolean epochPerTransaction) {
        return new TransactionalId(7, 3, (short) epoch, state, epochPerTransaction, null);
    }

    private static Judge promoted(UUID link) {
        return new Judge(link, Stage.SWITCHED_OVER, false, seen -> true, Set.of());
    }

    /** The shadow has the ID's use there, and then that link's mark. */
    private static boolean prefers(TransactionalId used, boolean settled, TransactionalId ours) {
        Sighting theirs = Sighting.of(Sighting.of(null, used, 0, 0, null), used.retired(OTHER), 0, 1, null);
        return new Succession(promoted(OWN), List.of(), true, true, true, new Lineages())
                .prefers(theirs, settled, ours);
    }

    @Test
    void anEntryThatAnotherLinkRetiredCountsOnlyIfItIsAhead() {
        TransactionalId earlier = entry(5, State.COMMITTED, true);
        TransactionalId later = entry(6, State.COMMITTED, true);

        assertThat(prefers(later, true, earlier.carried(true, true))).isTrue();
        assertThat(prefers(earlier, false, later.retired(Marking.tag(OWN)))).isFalse();
        assertThat(prefers(earlier, true, earlier.carried(false, true))).isFalse();
    }

    @Test
    void aCopyThatTheOtherClusterNeverUsedReplacesNoLaterEntryOfALinkOfSomeTopics() {
        Sighting copy = Sighting.of(null, entry(5, State.COMMITTED, false).carried(true, true), 0, 0, null);
        Succession rules = new Succession(promoted(OWN), List.of(), true, false, true, new Lineages());

        for (TransactionalId later : List.of(
                entry(6, State.EMPTY, false),
                entry(5, State.ABORTED, false),
                new TransactionalId(20, 19, (short) 0, State.EMPTY, false, null))) {
            assertThat(rules.prefers(copy, false, later.retired(Marking.tag(OWN))))
                    .isFalse();
        }
    }

    /** The ID has changed links since that transaction. */
    @Test
    void theLinkThatWasLastWrittenMovesNoIdBackAndHoldsNoneBack() {
        UUID other = new UUID(0, 4);
        TransactionalId earlier = entry(5, State.COMMITTED, true);
        TransactionalId later = entry(6, State.COMMITTED, true);
        Succession rules = new Succession(promoted(OWN), List.of(promoted(other)), true, true, true, new Lineages());

        assertThat(rules.prefers(new Sighting(earlier.retired(OTHER), 0, 0, true, OWN), true, later.retired(OTHER)))
                .isFalse();
        assertThat(rules.prefers(new Sighting(later, 0, 0, true, other), false, earlier.retired(OTHER)))
                .isTrue();
    }

    @Test
    void oneLinksCutDoesNotDenyACommitOfTheSameEpochInAnother() {
        UUID other = new UUID(0, 4);
        Judge cut = new Judge(OWN, Stage.FAILED_OVER, false, seen -> true, Set.of(7L));
        Succession rules = new Succession(cut, List.of(promoted(other)), false, true, true, new Lineages());
        TransactionalId paid = entry(5, State.COMMITTED, false);
        TransactionalId open = entry(5, State.OPEN, false).retired(Marking.tag(OWN));
        Sighting elsewhere = new Sighting(paid, 0, 0, true, other);

        assertThat(List.of(
                        rules.adopt(elsewhere, paid),
                        rules.keep(open, open, elsewhere),
                        rules.adopt(new Sighting(paid, 0, 0, true, OWN), paid)))
                .extracting(id -> id.standing(7, (short) 5))
                .containsExactly(Standing.DOUBTFUL, Standing.DOUBTFUL, Standing.MUST_ABORT);
    }

    @Test
    void aTransactionThatLeftOpenIsSupersededByHowItEnded() {
        TransactionalId ended = entry(5, State.COMMITTED, false);

        assertThat(prefers(ended, false, entry(5, State.OPEN, false).retired(Marking.tag(OWN))))
                .isTrue();
        assertThat(prefers(ended, false, entry(5, State.ABORTED, false).carried(true, true)))
                .isTrue();
    }
}
