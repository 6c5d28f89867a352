package io.twinlog.agent.producers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.producers.TransactionalId;
import io.twinlog.core.producers.TransactionalId.Standing;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.coordinator.transaction.TransactionLog;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.coordinator.transaction.TxnTransitMetadata;
import org.apache.kafka.server.common.TransactionVersion;
import org.junit.jupiter.api.Test;

/** Kafka's own entries and records, through a move of the coordinator. */
class EpochBumpsTest {
    private static final String NAME = "payments";
    private static final long PRODUCER = 7;
    private static final short OLD = 4;
    private static final short NEW = 5;
    private static final int TIMEOUT_MS = 60_000;

    @Test
    void kafkaAloneFencesTheRepeat() {
        TransactionMetadata next = reloaded(bump(idle(), OLD));

        assertThatThrownBy(() -> bump(next, OLD)).isInstanceOf(ProducerFencedException.class);
    }

    @Test
    void eachLaterCoordinatorRepeatsTheEpoch() {
        TransactionMetadata third = moved(bump(moved(bump(idle(), OLD)), OLD));

        assertThat(third.txnStartTimestamp()).as("the stored mark").isEqualTo(0xA900_0000_0000_0000L);
        assertThatThrownBy(() -> bump(third, (short) (OLD - 1))).isInstanceOf(ProducerFencedException.class);
        assertThat(bump(third, OLD).producerEpoch()).isEqualTo(NEW);
    }

    @Test
    void aProducerThatANewInstanceFencedStaysFenced() {
        TransactionMetadata next = moved(newInstance(idle()));

        assertThat(next.producerEpoch()).isEqualTo(NEW);
        assertThatThrownBy(() -> bump(next, OLD)).isInstanceOf(ProducerFencedException.class);
    }

    @Test
    void alsoIfItHadTakenAnEpochJustBefore() {
        TransactionMetadata third = moved(newInstance(moved(bump(idle(), OLD))));

        assertThatThrownBy(() -> bump(third, OLD)).isInstanceOf(ProducerFencedException.class);
        assertThatThrownBy(() -> bump(third, NEW)).isInstanceOf(ProducerFencedException.class);
    }

    @Test
    void aTransactionKeepsItsStartTime() {
        TxnTransitMetadata begun = moved(bump(idle(), OLD))
                .prepareAddPartitions(Set.of(new TopicPartition("topic", 0)), 1234, TransactionVersion.TV_0);

        assertThat(moved(begun).txnStartTimestamp()).isEqualTo(1234);
    }

    @Test
    void aFailoverFencesTheOldEpochOnlyIfANewInstanceReplacedIt() {
        TransactionalId bumped = failedOver(bump(idle(), OLD));

        assertThat(bumped.standing(PRODUCER, NEW)).isEqualTo(Standing.MUST_ABORT);
        assertThat(bumped.standing(PRODUCER, OLD)).isEqualTo(Standing.MUST_ABORT);
        assertThat(bumped.standing(PRODUCER, (short) (OLD - 1))).isEqualTo(Standing.FENCED);
        assertThat(failedOver(newInstance(idle())).standing(PRODUCER, OLD)).isEqualTo(Standing.FENCED);
    }

    @Test
    void switchoversRepeatTheEpochOnlyIfNoNewInstanceReplacedIt() {
        TransactionMetadata there = switchedOver(moved(bump(idle(), OLD)));
        TransactionMetadata back = switchedOver(there);

        assertThat(there.txnStartTimestamp()).as("the stored mark").isEqualTo(0xA708_0000_0000_0000L);
        assertThatThrownBy(() -> bump(back, (short) (OLD - 1))).isInstanceOf(ProducerFencedException.class);
        assertThat(bump(back, OLD).producerEpoch()).isEqualTo(NEW);
        assertThatThrownBy(() -> bump(switchedOver(moved(newInstance(idle()))), OLD))
                .isInstanceOf(ProducerFencedException.class);
        assertThatThrownBy(() -> bump(moved(newInstance(there)), OLD)).isInstanceOf(ProducerFencedException.class);
    }

    @Test
    void aFailoverAfterASwitchoverStillAllowsForTheOldEpoch() {
        TransactionMetadata there = switchedOver(moved(bump(idle(), OLD)));

        assertThat(failedOver(there.prepareNoTransit()).standing(PRODUCER, OLD)).isEqualTo(Standing.MUST_ABORT);
    }

    private static TransactionMetadata switchedOver(TransactionMetadata old) {
        Entry entry = Entry.of(old);
        return moved(entry.with(entry.id().carried(true, true)).toKafkas().prepareNoTransit());
    }

    private static TransactionMetadata idle() {
        return new TransactionMetadata(
                NAME,
                PRODUCER,
                -1,
                -1,
                OLD,
                (short) -1,
                TIMEOUT_MS,
                TransactionState.COMPLETE_ABORT,
                Set.of(),
                1,
                1,
                TransactionVersion.TV_0);
    }

    private static TxnTransitMetadata bump(TransactionMetadata entry, short held) {
        return entry.prepareIncrementProducerEpoch(TIMEOUT_MS, Optional.of(held), 2);
    }

    private static TxnTransitMetadata newInstance(TransactionMetadata entry) {
        return entry.prepareIncrementProducerEpoch(TIMEOUT_MS, Optional.empty(), 2);
    }

    private static TransactionMetadata moved(TxnTransitMetadata last) {
        TransactionMetadata loaded = reloaded(EpochBumps.marked(last));
        EpochBumps.recall(loaded);
        return loaded;
    }

    private static TransactionalId failedOver(TxnTransitMetadata last) {
        return Entry.of(reloaded(EpochBumps.marked(last))).surelyHeard().carried(false, true);
    }

    private static TransactionMetadata reloaded(TxnTransitMetadata stored) {
        TransactionLog.ReadResult read = TransactionLog.read(
                ByteBuffer.wrap(TransactionLog.keyToBytes(NAME)),
                ByteBuffer.wrap(TransactionLog.valueToBytes(stored, TransactionVersion.TV_2)));
        return ((TransactionLog.TxnRecord) read).metadata();
    }
}
