package io.twinlog.core.producers;

import static org.assertj.core.api.Assertions.assertThat;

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
}
