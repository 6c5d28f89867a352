package io.twinlog.agent.producers;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.producers.HangingTransactions.Claims;
import io.twinlog.core.producers.TransactionalId;
import io.twinlog.core.producers.TransactionalId.State;
import io.twinlog.core.report.AbortedTransaction;
import java.util.List;
import java.util.Set;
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

    private static Entry entry(State state, TransactionVersion version) {
        var id = new TransactionalId(7, -1, (short) 5, state, version.supportsEpochBump(), null);
        return new Entry("payer", id, 60_000, 0, version, null, null, false);
    }
}
