package io.twinlog.agent.groups.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.groups.WriterGroup;
import io.twinlog.core.link.Position;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.CoordinatorRecordType;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.StreamsGroupMetadataValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.junit.jupiter.api.Test;

class ApplicationsTest {
    private static final Map<Slot, Commit> OFFSETS =
            Map.of(new Slot("t", 0), new Commit(new Position(1, -1), "", 0, -1, Commit.NO_TOPIC_ID));

    @Test
    void frameworksAreKnownByTheirProtocols() {
        assertThat(kind(OFFSETS, classic("consumer", "stream"))).isEqualTo("streams");
        assertThat(kind(OFFSETS, new StreamsGroupMetadataValue())).isEqualTo("streams");
        assertThat(kind(Map.of(), classic("connect", "sessioned"))).isEqualTo("connect");
    }

    @Test
    void membersThatCommitNeedNothing() {
        assertThat(kind(OFFSETS, classic("consumer", "range"))).isNull();
        assertThat(kind(OFFSETS, new ConsumerGroupMetadataValue())).isNull();
        assertThat(kind(Map.of(), classic("consumer", "range"))).isEqualTo("uncommitted-group");
    }

    @Test
    void offsetsThatNoMemberCommittedAreOfAConsumerThatAssigns() {
        assertThat(kind(OFFSETS)).isEqualTo("assigning-consumer");
        assertThat(kind(OFFSETS, new GroupMetadataValue().setProtocolType(""))).isEqualTo("assigning-consumer");
    }

    private static GroupMetadataValue classic(String type, String protocol) {
        return new GroupMetadataValue()
                .setProtocolType(type)
                .setProtocol(protocol)
                .setMembers(List.of(new GroupMetadataValue.MemberMetadata()));
    }

    private static String kind(Map<Slot, Commit> offsets, ApiMessage... membership) {
        List<CoordinatorRecord> records = Stream.of(membership)
                .map(value -> CoordinatorRecord.record(
                        CoordinatorRecordType.fromId(value.apiKey()).newRecordKey(),
                        new ApiMessageAndVersion(value, (short) 0)))
                .toList();
        return Applications.kindOf(new WriterGroup<>(offsets, false, records)).orElse(null);
    }
}
