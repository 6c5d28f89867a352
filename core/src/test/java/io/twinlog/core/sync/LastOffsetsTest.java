package io.twinlog.core.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.call.DeletedTopics.GroupOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

class LastOffsetsTest {
    private static final long NOTICED_MS = 1_000_000;

    private final LastOffsets last = new LastOffsets(0, NOTICED_MS);

    @Test
    void theTopicsDeletionRemovesNoOffsetButAnEarlierRemovalStands() {
        last.committed(offset("gone", 1), 0, -1, true);
        last.committed(offset("billing", 5), 1, -1, true);
        last.removed("gone", 0, 1_000);
        last.removed("billing", 0, 600_000);
        assertThat(last.offsets(true)).containsExactly(offset("billing", 5));
    }

    @Test
    void anEarlierRemovalStandsWhereNoOtherGroupDatesTheDeletion() {
        assertThat(afterALoneRemoval(new LastOffsets(NOTICED_MS, NOTICED_MS))).isEmpty();
    }

    /** journal/bugs/restore-revives-deleted-offsets.md */
    @Test
    void knownIssueAStandbyThatHeardLateTakesALoneRemovalForTheTopics() {
        assertThatThrownBy(() -> assertThat(afterALoneRemoval(last)).isEmpty()).hasMessageContaining("gone");
    }

    @Test
    void anOffsetThatWentWithItsGroupStaysAwayAndOneThatWentBeforeItDoesNot() {
        last.committed(offset("deleted", 1), 0, -1, true);
        last.committed(offset("expired", 2), 1, -1, true);
        last.removed("deleted", 0, 1_000);
        last.removedWithGroup("deleted", 0, 1_000);
        last.removed("expired", 0, 2_000);
        last.removed("expired", 0, 3_000);
        last.removedWithGroup("expired", 0, 3_000);

        assertThat(last.offsets(true)).containsExactly(offset("expired", 2));
    }

    private static List<GroupOffset> afterALoneRemoval(LastOffsets last) {
        last.committed(offset("gone", 1), 0, -1, true);
        last.removed("gone", 0, 1_000);
        return last.offsets(true);
    }

    @Test
    void aTransactionThatOutlastsTheDeletionIsAwaited() {
        last.committed(offset("billing", 6), 0, 7, true);
        last.removed("billing", 0, NOTICED_MS);
        assertThat(last.isUnsettled()).isTrue();

        last.commitsUncovered(8, group -> true);
        last.transactionEnded(7, true);
        assertThat(last.isUnsettled()).isFalse();
        assertThat(last.offsets(true)).containsExactly(offset("billing", 6));
    }

    @Test
    void aCommitBeyondThePointIsUndoneOnlyForTheGroupsThatFailedOver() {
        last.committed(offset("billing", 5), 0, -1, true);
        last.committed(offset("billing", 6), 1, 7, true);
        last.committed(offset("other", 9), 2, 7, true);
        last.commitsUncovered(7, "billing"::equals);
        last.transactionEnded(7, true);

        assertThat(last.isUnsettled()).isTrue();
        assertThat(last.offsets(false)).containsExactlyInAnyOrder(offset("billing", 5), offset("other", 9));
    }

    @Test
    void onlyTransactionsThatCommittedCount() {
        last.committed(offset("billing", 5), 0, 7, true);
        last.transactionEnded(7, true);
        last.committed(offset("billing", 6), 2, 7, true);
        last.transactionEnded(7, false);
        last.committed(offset("billing", 8), 4, 7, true);
        assertThat(last.offsets(true)).containsExactly(offset("billing", 5));
    }

    @Test
    void aCommitWithoutAnIdAfterTheDeletionIsTheSuccessors() {
        last.committed(offset("billing", 20), 0, 7, false);
        last.transactionEnded(7, true);
        last.removed("billing", 0, 1_000);
        last.committed(offset("billing", 80), 3, 7, false);
        last.transactionEnded(7, true);
        assertThat(last.offsets(false)).containsExactly(offset("billing", 20));

        last.committed(offset("billing", 5), 5, -1, false);
        last.committed(offset("newcomer", 80), 6, -1, false);
        assertThat(last.offsets(true)).containsExactly(offset("billing", 20));
    }

    @Test
    void itCountsWhileTheDeletionsRemovalsMayNotHaveArrived() {
        last.committed(offset("billing", 5), 0, -1, true);
        last.committed(offset("billing", 20), 1, -1, false);
        assertThat(last.offsets(false)).containsExactly(offset("billing", 20));
    }

    @Test
    void aSuccessorThatWasDeletedTooMakesNoGroupSkip() {
        last.committed(offset("billing", 20), 0, -1, false);
        last.removed("billing", 0, 1_000);
        last.committed(offset("billing", 80), 2, -1, false);
        last.removed("billing", 0, 2_000);

        assertThat(last.offsets(true)).containsExactly(offset("billing", 20));
    }

    @Test
    void aPredecessorDoesNotCountWhereTheStandbyHeardAtOnce() {
        last.committed(offset("billing", 20), 0, -1, false);
        last.removed("billing", 0, 1_000);
        last.committed(offset("billing", 80), 2, -1, false);
        last.removed("billing", 0, NOTICED_MS - 1_000);

        assertThat(last.offsets(true)).containsExactly(offset("billing", 80));
    }

    @Test
    void theRemovalOfASuccessorsGroupCostsNoOtherItsOffset() {
        last.committed(offset("billing", 20), 0, -1, true);
        last.removed("billing", 0, 1_000);
        last.removed("newcomer", 0, 600_000);

        assertThat(last.offsets(true)).containsExactly(offset("billing", 20));
    }

    /** journal/bugs/restored-with-a-successors-offsets.md */
    @Test
    void knownIssueAGroupThatOnlyReadTheSuccessorKeepsItsOffset() {
        last.committed(offset("billing", 20), 0, -1, false);
        last.removed("billing", 0, 1_000);
        last.committed(offset("newcomer", 80), 2, -1, false);
        last.removed("newcomer", 0, 2_000);

        assertThatThrownBy(() -> assertThat(last.offsets(true)).containsExactly(offset("billing", 20)))
                .hasMessageContaining("newcomer");
    }

    private static GroupOffset offset(String group, long offset) {
        return new GroupOffset(group, 0, 0, offset, "");
    }
}
