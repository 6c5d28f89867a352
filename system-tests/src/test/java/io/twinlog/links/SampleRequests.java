package io.twinlog.links;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractRequest;

/** Makes a request of any type from Kafka's own description of it, with one name wherever a topic or a group goes. */
record SampleRequests(String name, Uuid topicId, InitProducerIdResponseData producer) {
    /** Every other string, and so the producer's transactional ID. */
    static final String OTHER = "x";

    private static final JsonMapper SPECS =
            JsonMapper.builder().enable(JsonReadFeature.ALLOW_JAVA_COMMENTS).build();
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
    private static final Set<String> UNMARKED_NAMES = Set.of("ResourceName", "ResourceNameFilter", "CoordinatorKeys");

    /** What a request needs to reach its check of names. A resource of type 2 is a topic, and a pattern of 3 literal. */
    private static final Map<String, Integer> NUMBERS = Map.of(
            "Acks", 1,
            "ResourceType", 2,
            "ResourceTypeFilter", 2,
            "ResourcePatternType", 3,
            "PatternTypeFilter", 3,
            "Operation", 3,
            "PermissionType", 3,
            "ReplicaId", -1);

    /** Empty if the request names no topic and no group. */
    Optional<AbstractRequest> of(ApiKeys api, short version) throws IOException, ReflectiveOperationException {
        JsonNode spec = SPECS.readTree(ApiKeys.class.getResource("/common/message/" + api.name + "Request.json"));
        JsonNode sample = struct(spec, spec, version);
        if (!sample.toString().contains(name) && !sample.toString().contains(topicId.toString())) {
            return Optional.empty();
        }
        Object data = Class.forName("org.apache.kafka.common.message." + api.name + "RequestDataJsonConverter")
                .getMethod("read", JsonNode.class, short.class)
                .invoke(null, sample, version);
        return Optional.of(RequestTypes.request(version, (ApiMessage) data));
    }

    private JsonNode struct(JsonNode spec, JsonNode type, short version) {
        ObjectNode sample = NODES.objectNode();
        for (JsonNode field : type.path("fields")) {
            if (includes(field.path("versions").asText(), version) && !field.has("tag")) {
                String key = field.path("name").asText();
                JsonNode value = value(spec, field, version);
                sample.set(
                        key.substring(0, 1).toLowerCase(Locale.ROOT) + key.substring(1),
                        field.path("type").asText().startsWith("[]")
                                ? NODES.arrayNode().add(value)
                                : value);
            }
        }
        return sample;
    }

    private JsonNode value(JsonNode spec, JsonNode field, short version) {
        String key = field.path("name").asText();
        String type = field.path("type").asText().replace("[]", "");
        boolean named =
                Set.of("topicName", "groupId").contains(field.path("entityType").asText())
                        || UNMARKED_NAMES.contains(key);
        return switch (type) {
            case "string" -> NODES.textNode(named ? name : key.startsWith("Principal") ? "x:x" : OTHER);
            case "uuid" -> NODES.textNode((key.equals("TopicId") ? topicId : Uuid.ZERO_UUID).toString());
            case "bool" -> NODES.booleanNode(false);
            case "bytes", "records" -> NODES.binaryNode(new byte[0]);
            case "int8", "int16", "uint16", "int32", "int64", "float64" -> NODES.numberNode(number(key));
            default -> struct(spec, field.has("fields") ? field : common(spec, type), version);
        };
    }

    private long number(String key) {
        if (key.endsWith("ProducerId")) {
            return producer.producerId();
        }
        return key.endsWith("ProducerEpoch") ? producer.producerEpoch() : NUMBERS.getOrDefault(key, 0);
    }

    private static JsonNode common(JsonNode spec, String type) {
        return spec.path("commonStructs")
                .valueStream()
                .filter(struct -> struct.path("name").asText().equals(type))
                .findFirst()
                .orElseThrow();
    }

    private static boolean includes(String range, short version) {
        String[] ends = range.replace("+", "-" + Short.MAX_VALUE).split("-", -1);
        return Short.parseShort(ends[0]) <= version && version <= Short.parseShort(ends[ends.length - 1]);
    }
}
