package io.twinlog.core.producers;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.producers.TransactionalId.State;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class LineagesTest {
    private final Lineages written = new Lineages();

    private static TransactionalId used(long producerId) {
        return new TransactionalId(producerId, -1, (short) 1, State.COMMITTED, true, null);
    }

    /** As a coordinator that has only the last record. */
    private boolean isFenced(long clientId, long producerId) {
        Lineages read = new Lineages();
        read.read(producerId, ByteBuffer.wrap(written.append(producerId, new byte[0])));
        return read.hasFenced(used(producerId), clientId);
    }

    @Test
    void theStoredForm() {
        assertThat(written.append(1, new byte[] {7})).containsExactly(7);
        written.takeOver(used(1), 2);

        assertThat(HexFormat.of().formatHex(written.append(2, new byte[] {7}))).isEqualTo("07ab0000000000000001");
    }

    @Test
    void aBusySuccessorNeverPushesAFencedIdOut() {
        written.takeOver(used(1), 1);
        for (long id = 1; id < 1000; id++) {
            written.inherit(id, id + 1);
        }

        assertThat(written.of(1000)).containsExactly(1L);
        assertThat(isFenced(1, 1000)).isTrue();
        assertThat(isFenced(1001, 1000)).isFalse();
    }

    @Test
    void anIdStaysFencedOnceLaterOnesHavePushedItOut() {
        for (long id = 1; id <= Lineages.KEPT + 1; id++) {
            written.takeOver(used(id), id + 1);
        }

        assertThat(isFenced(2, Lineages.KEPT + 2)).isTrue();
        assertThat(isFenced(1, Lineages.KEPT + 2)).isTrue();
    }
}
