package io.twinlog.agent.producers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.producers.TransactionalId;
import io.twinlog.core.producers.TransactionalId.State;
import io.twinlog.core.report.AbortedTransaction;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.server.common.TransactionVersion;
import org.junit.jupiter.api.Test;

class InstancesTest {
    private final Instances instances = new Instances();

    @Test
    void aPartThatNoCommitSinceTheStartListsIsADeadInstances() {
        start(3, 1);
        commit(3, "paid", 1);
        commit(4, "paid", 1);
        commit(5, "paid", 2);

        assertThat(disowns(4, "dead")).isTrue();
        assertThat(disowns(4, "paid")).isFalse();
        assertThat(disowns(2, "dead")).isFalse();
    }

    @Test
    void anElectionSinceTheStartMayHaveTakenItsAdding() {
        start(3, 1);
        commit(3, "paid", 2);

        assertThat(disowns(3, "dead")).isFalse();
    }

    @Test
    void aDecisionThatCompactionHidMayHaveListedIt() {
        start(3, 1);
        commit(4, "paid", 1);

        assertThat(disowns(3, "dead")).isFalse();
    }

    /** The log looks as if that election had taken the adding. */
    @Test
    void knownIssueADeadInstancesPartIsOwnedAfterASecondElection() {
        start(3, 1);
        commit(3, "paid", 1);
        commit(4, "paid", 2);

        assertThatThrownBy(() -> assertThat(disowns(4, "dead")).isTrue()).isInstanceOf(AssertionError.class);
    }

    private boolean disowns(int epoch, String topic) {
        return instances.disown(new AbortedTransaction(7, epoch, topic, 0, 10));
    }

    private void start(int epoch, int leaderEpoch) {
        var id = new TransactionalId(7, -1, (short) epoch, State.EMPTY, true, null);
        instances.note(new Entry("payer", id, 60_000, 0, TransactionVersion.TV_2, null, null, false), leaderEpoch);
    }

    private void commit(int epoch, String topic, int leaderEpoch) {
        var id = new TransactionalId(7, -1, (short) (epoch + 1), State.ENDING, true, null);
        var decision = new Unfinished(TransactionState.PREPARE_COMMIT, Set.of(new TopicPartition(topic, 0)), 0, -1);
        instances.note(new Entry("payer", id, 60_000, 0, TransactionVersion.TV_2, decision, null, false), leaderEpoch);
    }
}
