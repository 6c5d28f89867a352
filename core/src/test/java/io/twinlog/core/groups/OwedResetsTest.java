package io.twinlog.core.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.groups.OwedResets.Holder;
import io.twinlog.core.groups.OwedResets.Place;
import io.twinlog.core.link.PartitionId;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class OwedResetsTest {
    private static final OwedResets.Client CLIENT = new OwedResets.Client("User:app", "rdkafka");
    private static final PartitionId PARTITION = new PartitionId(new UUID(1, 1), 0);

    private final OwedResets owed = new OwedResets();

    @Test
    void onlyThatClientIsToldAndOnlyUntilItFetches() {
        owed.owe(CLIENT, PARTITION, "first", at(100), 0);

        assertThat(owed.asked(new OwedResets.Client("User:other", "rdkafka"), "x", PARTITION, 0))
                .isEmpty();
        assertThat(owed.asked(CLIENT, "a", new PartitionId(PARTITION.topic(), 1), 0))
                .isEmpty();
        assertThat(owed.asked(CLIENT, "lost", PARTITION, 0)).containsExactly(at(100));
        assertThat(owed.asked(CLIENT, "a", PARTITION, 0)).containsExactly(at(100));
        owed.fetched(CLIENT, "a", PARTITION);
        owed.owe(CLIENT, PARTITION, "first", at(100), 0);

        assertThat(owed.asked(CLIENT, "b", PARTITION, 0)).isEmpty();
        owed.expire(0);
        assertThat(owed.isEmpty()).isTrue();
    }

    @Test
    void onlyAMemberThatLeftOldRecordsWithoutACommitLosesItsStart() {
        var busy = new Place(3, 900, 7000);
        var quiet = new Place(3, 100, 7000);
        var beforeTheLoss = new Place(3, Start.UNKNOWN, 0);

        assertThat(began(Holder.RETURNING).narrowed(3, busy).offset()).isEqualTo(100);
        assertThat(began(Holder.GONE).narrowed(3, quiet).offset()).isEqualTo(100);
        assertThat(began(Holder.GONE).narrowed(3, null).offset()).isEqualTo(100);
        assertThat(began(Holder.KEPT).narrowed(3, busy)).isEqualTo(beforeTheLoss);
        assertThat(began(Holder.KEPT).narrowed(3, quiet).offset()).isEqualTo(100);
        assertThat(began(Holder.KEPT).narrowed(3, null)).isEqualTo(beforeTheLoss);
    }

    @Test
    void aQuestionThatIsRefusedDoesNotShortenTheDebt() {
        owed.owe(CLIENT, PARTITION, "first", at(100), 0);

        assertThat(owed.places(CLIENT, "a", PARTITION)).containsExactly(at(100));
        owed.expire(OwedResets.UNASKED_MS - 1);

        assertThat(owed.asked(CLIENT, "a", PARTITION, 0)).containsExactly(at(100));
    }

    /** Expected to fail; journal/caveats-of-the-manual.md says why. */
    @Test
    void knownIssueANamesakeThatAsksFirstIsGivenTheMembersEnd() {
        owed.owe(CLIENT, PARTITION, "first", at(100), 0);
        assertThat(owed.asked(CLIENT, "namesake", PARTITION, 0)).containsExactly(at(100));
    }

    /** Expected to fail; journal/bugs/kept-members-successor.md says why. */
    @Test
    void knownIssueTheSuccessorOfAMemberThatNeverCommitsReadsFiveMinutesAgain() {
        var longBefore = new Place(3, 900, 7000);
        assertThat(began(Holder.GONE).narrowed(3, longBefore)).isEqualTo(longBefore);
    }

    private static Place began(Holder holder) {
        return new Place(3, 100, 1000, holder);
    }

    @Test
    void aNamesakeThatOnlyReadsOrOnlyAsksTakesNothingAway() {
        owed.owe(CLIENT, PARTITION, "first", at(100), 0);

        owed.asked(CLIENT, "monitor", PARTITION, 0);
        owed.fetched(CLIENT, "reader", PARTITION);

        assertThat(owed.asked(CLIENT, "reader", PARTITION, 0)).isEmpty();
        assertThat(owed.asked(CLIENT, "member", PARTITION, 0)).containsExactly(at(100));
    }

    @Test
    void neitherOfTwoMembersOfOneNameGetsMoreThanItIsOwed() {
        owed.owe(CLIENT, PARTITION, "one group", at(80), 0);
        owed.owe(CLIENT, PARTITION, "another", at(100), 0);

        for (String connection : new String[] {"a", "b"}) {
            owed.asked(CLIENT, connection, PARTITION, 0);
            assertThat(owed.asked(CLIENT, connection, PARTITION, 0)).contains(at(80));
            owed.fetched(CLIENT, connection, PARTITION);
            owed.fetched(CLIENT, connection, PARTITION);
            assertThat(owed.asked(CLIENT, connection, PARTITION, 0)).isEmpty();
        }
        assertThat(owed.asked(CLIENT, "c", PARTITION, 0)).isEmpty();
    }

    @Test
    void aDebtWaitsLongerForItsQuestionThanForItsFetch() {
        owed.owe(CLIENT, PARTITION, "first", at(100), 0);
        owed.expire(OwedResets.AFTER_ANSWER_MS);
        assertThat(owed.asked(CLIENT, "a", PARTITION, OwedResets.AFTER_ANSWER_MS))
                .containsExactly(at(100));

        owed.expire(2 * OwedResets.AFTER_ANSWER_MS);

        assertThat(owed.isEmpty()).isTrue();
    }

    private static OwedResets.Place at(long offset) {
        return new OwedResets.Place(0, offset, 0);
    }
}
