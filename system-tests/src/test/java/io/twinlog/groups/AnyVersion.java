package io.twinlog.groups;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractRequest;
import org.jspecify.annotations.Nullable;

/** Makes a request of any kind and version from its schema, about one group and one topic's first partition. */
record AnyVersion(String group, String topic, Uuid topicId) {
    /** @param numbers by the field's name; any other is 0, or -1 where that means none */
    AbstractRequest request(ApiKeys api, short version, Map<String, Long> numbers) {
        Struct request = fill(api.messageType.requestSchemas()[version], numbers);
        ByteBuffer bytes = ByteBuffer.allocate(request.sizeOf());
        request.writeTo(bytes);
        return AbstractRequest.parseRequest(api, version, new ByteBufferAccessor(bytes.flip())).request;
    }

    private Struct fill(Schema schema, Map<String, Long> numbers) {
        Struct struct = new Struct(schema);
        for (BoundField field : schema.fields()) {
            struct.set(field, value(field.def.name, field.def.type, numbers));
        }
        return struct;
    }

    private @Nullable Object value(String name, Type type, Map<String, Long> numbers) {
        if (type instanceof TaggedFields) {
            return new TreeMap<Integer, Object>();
        }
        if (type.isArray()) {
            return name.contains("forgotten") || name.endsWith("_filter")
                    ? new Object[0]
                    : new Object[] {value(name, type.arrayElementType().orElseThrow(), numbers)};
        }
        if (type.toString().endsWith("RECORDS")) {
            return MemoryRecords.EMPTY;
        }
        if (type.isNullable()) {
            return name.equals("name") ? topic : null;
        }
        if (type instanceof Schema inner) {
            return fill(inner, numbers);
        }
        long number = numbers.getOrDefault(
                name, name.matches(".*(epoch|generation_id|replica_id|producer_id|retention_time_ms)") ? -1L : 0L);
        return switch (type.toString().replace("COMPACT_", "")) {
            case "STRING" ->
                name.matches("group.*|key|coordinator_keys") ? group : name.equals("member_id") ? "" : topic;
            case "UUID" -> topicId;
            case "BOOLEAN" -> Boolean.FALSE;
            case "INT8" -> Byte.valueOf((byte) number);
            case "INT16" -> Short.valueOf((short) number);
            case "INT32" -> Integer.valueOf((int) number);
            case "INT64" -> Long.valueOf(number);
            default -> ByteBuffer.allocate(0);
        };
    }
}
