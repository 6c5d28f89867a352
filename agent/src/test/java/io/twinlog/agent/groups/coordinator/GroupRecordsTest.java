package io.twinlog.agent.groups.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.CoordinatorRecordType;
import org.junit.jupiter.api.Test;

class GroupRecordsTest {
    /** Guards the assumption against a Kafka release that adds a key of another shape. */
    @Test
    void everyKeyOfKafkasBeginsWithItsGroup() {
        byte[] name = "grüppe".getBytes(StandardCharsets.UTF_8);
        for (CoordinatorRecordType type : CoordinatorRecordType.values()) {
            ByteBuffer bytes = ByteBuffer.allocate(64)
                    .putShort((short) name.length)
                    .put(name)
                    .rewind();
            ApiMessage key = type.newRecordKey();
            key.read(new ByteBufferAccessor(bytes), (short) 0);

            assertThat(key.toString()).containsPattern("Key\\(group(Id)?='grüppe'");
            assertThat(GroupRecords.groupOf(CoordinatorRecord.tombstone(key))).isEqualTo("grüppe");
        }
    }
}
