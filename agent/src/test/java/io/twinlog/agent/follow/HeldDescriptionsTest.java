package io.twinlog.agent.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.follow.DescribeForClients.Answer;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class HeldDescriptionsTest {
    private final AtomicInteger looks = new AtomicInteger();

    @Test
    void anOldWriterIsAnsweredWithTheFirstLease() {
        assertThat(leasedAtLook(2).answer(awaiting(3)).join().writes()).isEqualTo(3);
    }

    @Test
    void anyOtherIsAnsweredAtOnce() {
        assertThat(leasedAtLook(2).answer(awaiting(0)).join().writes()).isEqualTo(-1);
    }

    @Test
    void aPromotionThatIsStuckStillAnswers() {
        assertThat(leasedAtLook(Integer.MAX_VALUE).answer(awaiting(3)).join().writes())
                .isEqualTo(-1);
    }

    private HeldDescriptions leasedAtLook(int look) {
        return new HeldDescriptions(
                call -> new Answer(looks.incrementAndGet() >= look ? 3 : -1, "", null), Runnable::run);
    }

    private static DescribeForClients awaiting(int generation) {
        return new DescribeForClients("link", new UUID(0, 1), "", generation);
    }
}
