package io.twinlog.agent.producers;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.producers.HangingTransactions.Claims;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.producers.Outcomes;
import io.twinlog.core.producers.TransactionalId;
import io.twinlog.core.producers.TransactionalId.State;
import io.twinlog.core.report.AbortedTransaction;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.Suffix;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.server.common.TransactionVersion;
import org.junit.jupiter.api.Test;

class HangingTransactionsTest {
    private static final AbortedTransaction OPEN = new AbortedTransaction(7, 0, "topic", 0, 10);
    private static final Claims STRANGER = new Claims(Set.of(0), Set.of(), Set.of());

    @Test
    void aSilentCoordinatorMayHaveDecidedIt() {
        assertThat(Claims.leaveHanging(List.of(STRANGER, STRANGER), 2, OPEN)).isFalse();
        assertThat(Claims.leaveHanging(List.of(STRANGER), 1, OPEN)).isTrue();
    }

    @Test
    void itsOwnCoordinatorHasTheLastWord() {
        Claims idle = new Claims(Set.of(1), Set.of(7L), Set.of());
        Claims ending = new Claims(Set.of(1), Set.of(7L), Set.of(OPEN));

        assertThat(Claims.leaveHanging(List.of(idle), 2, OPEN)).isTrue();
        assertThat(Claims.leaveHanging(List.of(STRANGER, ending), 2, OPEN)).isFalse();
    }

    @Test
    void offsetsAreOwnerlessOnlyIfEveryCoordinatorLacksTheirProducer() {
        Claims idle = new Claims(Set.of(1), Set.of(7L), Set.of());

        assertThat(Claims.disown(List.of(STRANGER), 1, OPEN)).isTrue();
        assertThat(Claims.disown(List.of(STRANGER), 2, OPEN)).isFalse();
        assertThat(Claims.disown(List.of(STRANGER, idle), 2, OPEN)).isFalse();
    }

    @Test
    void onlyVersion2TellsACommitByItsEpoch() {
        assertThat(entry(State.COMMITTED, TransactionVersion.TV_2).committed(4)).isTrue();
        assertThat(entry(State.COMMITTED, TransactionVersion.TV_2).committed(3)).isFalse();
        assertThat(entry(State.ABORTED, TransactionVersion.TV_2).committed(4)).isFalse();
        assertThat(entry(State.COMMITTED, TransactionVersion.TV_1).committed(4)).isFalse();
    }

    @Test
    void aDroppedCommitIsForgottenWithItsFirstRecord() {
        Event marker = truncation(11, List.of(OPEN));

        assertThat(DroppedCommits.in(List.of(truncation(10, List.of()), marker)))
                .containsExactly(OPEN);
        assertThat(DroppedCommits.in(List.of(marker, truncation(10, List.of()))))
                .isEmpty();
    }

    @Test
    void aDroppedCommitStandsAtAFailoverUnlessALaterAbortListsItsPartition() {
        assertThat(judge(TransactionState.ONGOING, "other").relisted()).isEmpty();
        assertThat(judge(TransactionState.ONGOING, "topic").relisted()).containsExactly(OPEN);
        assertThat(judge(TransactionState.PREPARE_COMMIT, "topic").committing()).containsExactly(OPEN);
        assertThat(judge(TransactionState.PREPARE_COMMIT, "other").committing()).isEmpty();
        assertThat(judge(TransactionState.PREPARE_ABORT, "topic").committing()).isEmpty();
    }

    private static Event truncation(long start, List<AbortedTransaction> undone) {
        return new Event(
                "id", 0, "link", 1, "truncation", "", List.of(new Suffix("topic", 0, start, 12)), null, undone, null);
    }

    private static Outcomes.Judged judge(TransactionState state, String listed) {
        var id = new TransactionalId(
                7, -1, (short) 0, state == TransactionState.ONGOING ? State.OPEN : State.ENDING, false, null);
        var next = new Unfinished(state, Set.of(new TopicPartition(listed, 0)), 0, -1);
        var question = new Outcomes.AskOutcomes(
                new LinkVersion("link", new UUID(0, 1), 1), Set.of(), Set.of(OPEN), Set.of(OPEN));
        Judgement judgement = new Judgement(question, true, entry -> false);
        judgement.add(List.of(new Entry("payer", id, 60_000, 0, TransactionVersion.TV_1, next, null, false)));
        return judgement.of(new Steps.Coordinated(Set.of(0), 1, List.of()));
    }

    private static Entry entry(State state, TransactionVersion version) {
        var id = new TransactionalId(7, -1, (short) 5, state, version.supportsEpochBump(), null);
        return new Entry("payer", id, 60_000, 0, version, null, null, false);
    }
}
