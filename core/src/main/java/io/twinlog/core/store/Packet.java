package io.twinlog.core.store;

import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** A record as bytes, on the wire or in one of Twinlog's topics: a version byte, then CBOR. */
public final class Packet {
    public static final int VERSION = 1;

    private Packet() {}

    public static byte[] write(Object value) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write(VERSION);
        try {
            Json.BINARY.writeValue(out, value);
        } catch (IOException e) {
            throw new IllegalArgumentException(e);
        }
        return out.toByteArray();
    }

    public static <T> T read(byte[] bytes, Class<T> type) {
        if (bytes.length == 0 || bytes[0] != VERSION) {
            throw new Malformed(type, "its format version is not " + VERSION);
        }
        T value;
        try {
            value = Json.BINARY.readValue(bytes, 1, bytes.length - 1, type);
        } catch (IOException | RuntimeException e) {
            throw new Malformed(type, e.getMessage());
        }
        if (value == null) {
            throw new Malformed(type, "it is empty");
        }
        return value;
    }
}
