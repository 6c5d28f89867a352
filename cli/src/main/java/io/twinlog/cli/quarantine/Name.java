package io.twinlog.cli.quarantine;

import io.twinlog.core.call.Quarantined.Saved;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a record is called for life: where it was first written, and what it holds. A replay's copy carries the name in a
 * header, and keeps it if a failover loses the copy too.
 *
 * @param content see {@link #content(LostRecord)}
 */
record Name(UUID topic, int leaderEpoch, long offset, long timestamp, long content) {
    static final String HEADER = "twinlog.origin";

    /** The order in which records of one partition were first written. */
    static final Comparator<Name> AGE =
            Comparator.comparingInt(Name::leaderEpoch).thenComparingLong(Name::offset);

    private static final ThreadLocal<MessageDigest> SHA = ThreadLocal.withInitial(() -> {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    });

    /** By the place where it lay, even if it is a copy. */
    static Name at(Saved saved, LostRecord record) {
        return new Name(saved.topicId(), record.leaderEpoch(), record.offset(), record.timestamp(), content(record));
    }

    /** Null unless a replay wrote the record under a name. Applications forward headers, so the content must fit. */
    static @Nullable Name carriedBy(LostRecord record, long content) {
        List<String> texts = Copies.headers(record, HEADER);
        String[] parts =
                texts.isEmpty() ? new String[0] : texts.get(texts.size() - 1).split(":", -1);
        try {
            return parts.length != 5 || Long.parseUnsignedLong(parts[4], 16) != content
                    ? null
                    : new Name(
                            UUID.fromString(parts[0]),
                            Integer.parseInt(parts[1]),
                            Long.parseLong(parts[2]),
                            Long.parseLong(parts[3]),
                            content);
        } catch (IllegalArgumentException notOurs) {
            return null;
        }
    }

    String text() {
        return topic + ":" + leaderEpoch + ":" + offset + ":" + timestamp + ":" + Long.toHexString(content);
    }

    /** A digest of the partition, key, value and the application's headers: what a retry or a copy has in common with it. */
    static long content(LostRecord record) {
        MessageDigest sha = SHA.get();
        add(sha, (record.topic() + "-" + record.partition()).getBytes(StandardCharsets.UTF_8));
        add(sha, record.key());
        add(sha, record.value());
        for (LostRecord.Header header : record.headers()) {
            if (!header.key().equals(HEADER) && !header.key().equals(Copies.MARK)) {
                add(sha, header.key().getBytes(StandardCharsets.UTF_8));
                add(sha, header.value());
            }
        }
        return ByteBuffer.wrap(sha.digest()).getLong();
    }

    static long key(byte @Nullable [] key) {
        MessageDigest sha = SHA.get();
        add(sha, key);
        return ByteBuffer.wrap(sha.digest()).getLong();
    }

    private static void add(MessageDigest sha, byte @Nullable [] bytes) {
        sha.update(ByteBuffer.allocate(Integer.BYTES)
                .putInt(bytes == null ? -1 : bytes.length)
                .array());
        if (bytes != null) {
            sha.update(bytes);
        }
    }
}
