package io.twinlog.core.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twinlog.core.Refusal;
import io.twinlog.core.store.Packet;
import org.junit.jupiter.api.Test;

class UnfitTest {
    @Test
    void itCrossesTheWireWhateverItsWords() {
        assertThat(received(new Unfit("no"))).isExactlyInstanceOf(Unfit.class).hasMessage("no");
        assertThat(received(new Refusal("no"))).isExactlyInstanceOf(Refusal.class);
    }

    private static Throwable received(Refusal sent) {
        Reply reply = Packet.read(Packet.write(Reply.failed(sent)), Reply.class);
        return catchThrowable(() -> reply.open(new Operator.ListLinks()));
    }
}
