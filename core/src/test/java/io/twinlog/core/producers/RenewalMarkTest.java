package io.twinlog.core.producers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class RenewalMarkTest {
    private static final TransactionalId NOW =
            new TransactionalId(7, -1, (short) 0, TransactionalId.State.EMPTY, true, null);

    @Test
    void aStoredMarkRecallsItsProducerAndNoOther() {
        Random random = new Random(1);
        for (int i = 0; i < 1000; i++) {
            long id = random.nextLong(Long.MAX_VALUE);
            short epoch = (short) random.nextInt(Short.MAX_VALUE);
            long stored = RenewalMark.of(id, epoch).encode();

            assertThat(stored).isNegative();
            assertThat(Marking.decode(stored)).isNull();
            RenewalMark mark = RenewalMark.decode(stored);
            assertThat(mark.recall(id, NOW)).isEqualTo(new Renewal(id, epoch, 7, (short) 0));
            assertThat(mark.recall(id ^ (1L << random.nextInt(63)), NOW)).isNull();
        }
    }

    @Test
    void theStoredBitsStayAsTheyAre() {
        assertThat(RenewalMark.of(1, (short) 2).encode()).isEqualTo(0xA8_0002_9E3779B97FL);
    }

    @Test
    void noOtherStartTimeIsTakenForOne() {
        assertThat(RenewalMark.decode(-1)).isNull();
        assertThat(RenewalMark.decode(1_800_000_000_000L)).isNull();
        assertThat(RenewalMark.decode(new Marking(Marking.CARRIED, null).encode()))
                .isNull();
    }
}
