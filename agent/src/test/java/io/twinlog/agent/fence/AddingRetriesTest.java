package io.twinlog.agent.fence;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.call.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class AddingRetriesTest {
    private static final TopicPartition PAY = new TopicPartition("pay", 0);
    private static final Map<TopicPartition, Errors> ENDING = Map.of(PAY, Errors.CONCURRENT_TRANSACTIONS);

    private final ManualLoop loop = new ManualLoop();
    private final List<Map<TopicPartition, Errors>> appends = new ArrayList<>();
    private Map<TopicPartition, Errors> coordinators = ENDING;
    private boolean fenced;
    private int questions;

    @Test
    void aWriteGoesOnSoonAfterTheLastTransactionHasEnded() {
        waitASecond(true);
        coordinators = Map.of();
        loop.advance(Duration.ofMillis(60));
        assertThat(appends).containsExactly(Map.of());
    }

    @Test
    void aWriteOfVersionOneHearsAtOnceThatItsTransactionWasAborted() {
        waitASecond(false);
        coordinators = Map.of(PAY, Errors.INVALID_PRODUCER_EPOCH);
        loop.advance(Duration.ofMillis(60));
        assertThat(appends).containsExactly(coordinators);
    }

    @Test
    void aWriteOfVersionOneNeverEntersTheNextTransaction() {
        waitASecond(false);
        coordinators = Map.of();
        loop.advance(Duration.ofMillis(60));
        assertThat(appends).containsExactly(ENDING);
    }

    @Test
    void aFenceSendsTheClientOn() {
        waitASecond(true);
        fenced = true;
        loop.advance(Duration.ofMillis(60));
        assertThat(appends).containsExactly(Map.of(PAY, Errors.NOT_LEADER_OR_FOLLOWER));
    }

    @Test
    void theWaitAndItsQuestionsAreBounded() {
        waitASecond(true);
        loop.advance(Duration.ofSeconds(2));
        assertThat(appends).containsExactly(ENDING);
        assertThat(questions).isLessThan(70);
    }

    private void waitASecond(boolean adds) {
        new AddingRetries(
                        loop,
                        adds,
                        () -> fenced,
                        again -> {
                            questions++;
                            again.complete(coordinators);
                        },
                        appends::add)
                .complete(ENDING);
        loop.advance(Duration.ofSeconds(1));
        assertThat(appends).isEmpty();
    }
}
