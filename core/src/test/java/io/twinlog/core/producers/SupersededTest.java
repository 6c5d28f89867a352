package io.twinlog.core.producers;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.producers.TransactionalId.Standing;
import io.twinlog.core.producers.TransactionalId.State;
import org.junit.jupiter.api.Test;

class SupersededTest {
    private final Superseded log = new Superseded();

    private static TransactionalId used(long producerId) {
        return new TransactionalId(producerId, producerId, (short) 1, State.COMMITTED, true, null);
    }

    @Test
    void onlyAProducerSupersedesAnId() {
        log.next("app", used(1).carried(false, true));
        log.next("other", used(9));
        log.next("app", used(2));
        log.next("app", used(2));
        // The other cluster never got the second one's start, and its entry comes back.
        log.next("app", used(1).carried(false, true));

        assertThat(log.holders()).containsExactly(new Superseded.Holder("app", 1));
    }

    /** A known issue: this fails once an entry itself tells an earlier producer ID from one that was lost. */
    @Test
    void onceCompactionHasTakenItsRecordsAnEarlierIdPassesForALostOne() {
        TransactionalId last = used(2).carried(false, true).carried(false, true);
        log.next("app", last);

        assertThat(log.holders()).isEmpty();
        assertThat(last.standing(1, (short) 1)).isEqualTo(Standing.MUST_ABORT);
    }
}
