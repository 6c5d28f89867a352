package io.twinlog.core.producers;

import static io.twinlog.core.producers.TransactionalId.CLOSED_EPOCH;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.producers.TransactionalId.Standing;
import io.twinlog.core.producers.TransactionalId.State;
import io.twinlog.core.sync.ProducerIdRanges;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.ShortRange;
import org.junit.jupiter.api.Test;

class TransactionalIdTest {
    private static final long ID = 7;
    private static final long PREVIOUS_ID = 3;

    private static TransactionalId entry(int epoch, State state, boolean epochPerTransaction) {
        return new TransactionalId(ID, PREVIOUS_ID, (short) epoch, state, epochPerTransaction, null);
    }

    @Test
    void aStartThatDidNotCrossShowsInALaterEpochOrRange() {
        TransactionalId carried = entry(5, State.COMMITTED, true).carried(true, true);
        long renumbered = ProducerIdRanges.first("east");

        assertThat(carried.missesStartOf(ID, (short) 6, "east")).isTrue();
        assertThat(carried.missesStartOf(renumbered, (short) 0, "east")).isTrue();
        assertThat(carried.missesStartOf(ID, (short) 5, "east")).isFalse();
        assertThat(carried.missesStartOf(PREVIOUS_ID, (short) 6, "east")).isFalse();
        assertThat(carried.missesStartOf(renumbered, (short) 0, "west")).isFalse();
        for (long successor : new long[] {ID, renumbered}) {
            TransactionalId started = carried.startedBy(successor, (short) 6);
            assertThat(started.standing(successor, (short) 6)).isEqualTo(Standing.MUST_ABORT);
            assertThat(started.standing(ID, (short) 5)).isEqualTo(Standing.FENCED);
        }
    }

    /** Hence a start that fences somebody is answered only once it has crossed, unless its ID is known to be unlinked. */
    @Test
    void aStartThatDidNotCrossIsNotSeenOnceTheIdIsInUse() {
        assertThat(entry(5, State.COMMITTED, false).missesStartOf(ID, (short) 6, "east"))
                .isFalse();
    }

    @Test
    void aProducerBetweenTransactionsKeepsItsIdentityAtASwitchover() {
        TransactionalId carried = entry(5, State.COMMITTED, true).carried(true, true);

        assertThat(carried)
                .isEqualTo(new TransactionalId(
                        ID, PREVIOUS_ID, (short) 5, State.COMMITTED, true, new Marking(Marking.CARRIED, null)));
    }

    @Property(seed = "1")
    void nothingBegunBeforeAFailoverCanGoOn(@ForAll State state, @ForAll boolean perTransaction, @ForAll boolean kept) {
        TransactionalId carried = entry(5, state, perTransaction).carried(false, kept);

        assertThat(carried.producerEpoch()).isEqualTo(CLOSED_EPOCH);
        assertThat(carried.standing(ID, (short) 6)).isEqualTo(Standing.MUST_ABORT);
    }

    @Property(seed = "1")
    void anEndPastASwitchoversFinalPointMustAbort(@ForAll State state, @ForAll boolean perTransaction) {
        TransactionalId carried = entry(5, state, perTransaction).carried(true, false);

        assertThat(carried.producerEpoch()).isEqualTo(CLOSED_EPOCH);
        assertThat(carried.standing(ID, (short) 5)).isEqualTo(Standing.MUST_ABORT);
        assertThat(carried.standing(ID, (short) 4)).isNotEqualTo(Standing.COMMITTED);
    }

    @Property(seed = "1")
    void noEpochThatTheCutFencedGoesOn(@ForAll State state, @ForAll boolean perTransaction, @ForAll boolean exact) {
        TransactionalId carried = entry(5, state, perTransaction).abortedByCut(exact, true);

        assertThat(carried.producerEpoch()).isEqualTo(CLOSED_EPOCH);
        assertThat(carried.standing(ID, (short) 5)).isNotEqualTo(Standing.FENCED);
    }

    @Property(seed = "1")
    void underOneEpochNoCommitSucceedsOnceTheCutHasAbortedALaterTransaction(@ForAll boolean exact) {
        assertThat(entry(5, State.COMMITTED, false).abortedByCut(exact, true).standing(ID, (short) 5))
                .isEqualTo(Standing.MUST_ABORT);
    }

    @Test
    void onlyTheLiveProducerResumesAfterALosslessFailoverAndNotAfterALaterLossyOne() {
        TransactionalId aborted = entry(5, State.OPEN, false).interrupted();

        assertThat(Marking.decode(aborted.mark().encode())).isEqualTo(aborted.mark());
        assertThat(aborted.resumesAtAbort(ID, (short) 5)).isTrue();
        assertThat(aborted.carried(true, true).resumesAtAbort(ID, (short) 5)).isTrue();
        assertThat(aborted.carried(false, true).resumesAtAbort(ID, (short) 5)).isFalse();
        assertThat(aborted.resumesAtAbort(ID, (short) 4)).isFalse();
        assertThat(aborted.resumesAtAbort(PREVIOUS_ID, (short) 5)).isFalse();
        assertThat(entry(5, State.OPEN, true).interrupted().resumesAtAbort(ID, (short) 5))
                .isFalse();
    }

    @Test
    void aTransactionThatOutlastsTheDrainMustAbort() {
        assertThat(entry(5, State.OPEN, false).carried(true, true).standing(ID, (short) 5))
                .isEqualTo(Standing.MUST_ABORT);
    }

    @Test
    void onlyTheCommitThatSurvivedSucceedsAgain() {
        TransactionalId committed = entry(5, State.COMMITTED, true);

        assertThat(committed.carried(false, true).standing(ID, (short) 4)).isEqualTo(Standing.COMMITTED);
        assertThat(committed.carried(false, true).standing(ID, (short) 5)).isEqualTo(Standing.MUST_ABORT);
        assertThat(committed.carried(false, false).standing(ID, (short) 4)).isEqualTo(Standing.MUST_ABORT);
        assertThat(entry(5, State.COMMITTED, false).carried(false, true).standing(ID, (short) 5))
                .isEqualTo(Standing.COMMITTED);
    }

    @Test
    void aCommitThatOnlyTheOldWriterKnowsOfDoesNotSucceedAfterAFailback() {
        assertThat(entry(5, State.COMMITTED, true).retired(1).unconfirmed().standing(ID, (short) 4))
                .isEqualTo(Standing.MUST_ABORT);
    }

    @Test
    void onlyAnInterruptedEntrysOwnProducerIdIsGivenBack() {
        TransactionalId interrupted = entry(5, State.OPEN, false).carried(false, true);

        assertThat(interrupted.canRestore(ID, (short) 5)).isTrue();
        assertThat(interrupted.canRestore(ID + 1, (short) 5)).isFalse();
        assertThat(interrupted.canRestore(ID, TransactionalId.CLOSED_EPOCH)).isFalse();
        assertThat(interrupted.restored((short) 5).canRestore(ID, (short) 5)).isFalse();
    }

    @Test
    void aCommitThatChangedTheProducerIdSucceedsAgain() {
        TransactionalId carried = entry(0, State.COMMITTED, true).carried(false, true);

        assertThat(carried.standing(PREVIOUS_ID, (short) 32766)).isEqualTo(Standing.COMMITTED);
        assertThat(carried.standing(PREVIOUS_ID, (short) 32765)).isEqualTo(Standing.FENCED);
    }

    @Test
    void anUnknownProducerIdIsLiveOnlyIfItMayHaveBeenIssuedInTheLostRecords() {
        TransactionalId once = entry(5, State.EMPTY, true).carried(false, true);

        assertThat(once.standing(99, (short) 0)).isEqualTo(Standing.FENCED);
        assertThat(once.carried(true, true).standing(99, (short) 0)).isEqualTo(Standing.FENCED);
        assertThat(once.carried(false, true).standing(99, (short) 0)).isEqualTo(Standing.MUST_ABORT);
    }

    @Property(seed = "1")
    void aZombieStaysFencedAndAnOutcomeStaysKnownOverManyFlips(
            @ForAll @ShortRange(min = 2, max = 32000) short epoch, @ForAll boolean[] lossless) {
        TransactionalId id = entry(epoch, State.COMMITTED, true).carried(false, true);
        for (boolean exact : lossless) {
            id = id.retired(1).carried(exact, false);
        }

        assertThat(id.standing(ID, (short) (epoch - 2))).isEqualTo(Standing.FENCED);
        assertThat(id.standing(ID, (short) (epoch - 1))).isEqualTo(Standing.COMMITTED);
    }

    @Property(seed = "1")
    void aMarkSurvivesAsANegativeStartTime(
            @ForAll int tag,
            @ForAll short epoch,
            @ForAll boolean committed,
            @ForAll boolean any,
            @ForAll boolean doubtful) {
        Marking mark = new Marking(tag, new Interruption(epoch, committed, any, doubtful));

        assertThat(mark.encode()).isNegative();
        assertThat(Marking.decode(mark.encode())).isEqualTo(mark);
        assertThat(Marking.decode(new Marking(tag, null).encode())).isEqualTo(new Marking(tag, null));
    }

    @Property(seed = "1")
    void noStartTimeOfKafkasIsAMark(@ForAll @LongRange(min = -1) long startTime) {
        assertThat(Marking.decode(startTime)).isNull();
    }
}
