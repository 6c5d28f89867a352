package io.twinlog.lab.drill.load;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.lab.drill.load.Share.Order;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Profiles;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.junit.jupiter.api.Test;

class MeetingTest {
    private final Layout layout = new Layout(Profiles.load("smoke"));
    private final MockConsumer<byte[], byte[]> group = new MockConsumer<>("earliest");

    @Test
    void aShardGoesOnOnlyOnceAllHaveCarriedOutTheSameOrder() {
        group.assign(List.of(layout.name(0), layout.name(1), layout.name(2)));

        assertThatThrownBy(() -> meet(1, Order.STOP_SOURCES)).hasMessageContaining("[0, 2]");
        assertThatThrownBy(() -> meet(2, Order.STOP_SOURCES)).hasMessageContaining("[0]");
        assertThatCode(() -> meet(0, Order.STOP_SOURCES)).doesNotThrowAnyException();

        assertThatThrownBy(() -> meet(0, Order.STOP_PIPELINE)).hasMessageContaining("[1, 2]");
        assertThatCode(() -> meet(1, Order.STOP_SOURCES)).doesNotThrowAnyException();
    }

    private void meet(int shard, Order order) {
        new Meeting(layout, List.of(new Shard(shard, 3))).after(order, group, Duration.ofMillis(1));
    }
}
