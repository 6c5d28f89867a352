package io.twinlog.core.store;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.dataformat.cbor.CBORFactory;

/** The one mapping of records to text and bytes: snake case, and unknown fields are ignored. */
public final class Json {
    public static final ObjectMapper TEXT = mapper(new JsonFactory());
    public static final ObjectMapper BINARY = mapper(new CBORFactory());

    private Json() {}

    private static ObjectMapper mapper(JsonFactory format) {
        return new ObjectMapper(format)
                .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS);
    }

    /** Does the work of a type's first use. */
    public static void prepare(ObjectMapper mapper, Class<?> type) {
        mapper.readerFor(type);
        mapper.writerFor(type);
    }

    public static String write(Object value) {
        try {
            return TEXT.writeValueAsString(value);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(e);
        }
    }

    public static <T> T read(String text, Class<T> type) {
        try {
            T value = TEXT.readValue(text, type);
            if (value == null) {
                throw new Malformed(type, "it is empty");
            }
            return value;
        } catch (JsonProcessingException e) {
            throw new Malformed(type, e.getOriginalMessage());
        }
    }
}
