package io.twinlog.agent.receipts;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.storage.internals.log.AppendOrigin;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import scala.collection.immutable.Map;

class HeldWritesTest {
    @ParameterizedTest
    @CsvSource({"linked, true, 5000", "linked, false, 1000", "other, false, 30000"})
    @SuppressWarnings("NullAway")
    void aSlowMarkerIsRepeatedEarlyOnlyForTheSakeOfBystanders(String topic, boolean allLinked, long timeoutMs) {
        HeldWrites writes = new HeldWrites(null, null, null, "linked"::equals, () -> allLinked);
        var marker = new Map.Map1<>(new TopicIdPartition(Uuid.ONE_UUID, 0, topic), "marker");

        assertThat(writes.timeoutMs(30_000, AppendOrigin.COORDINATOR, marker)).isEqualTo(timeoutMs);
    }
}
