package io.twinlog.agent.feed;

import java.nio.ByteBuffer;
import java.util.OptionalLong;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/** The numbers that a stream adds to Kafka's fetch, in this order. Release 0.3.1 ignores them, and sends none. */
public enum StreamField {
    /** In a request: the longest pause between answers, in nanoseconds. */
    PAUSE(0x7478),
    /** In a request: a batch of more bytes should wait until its partition has moved to another connection. */
    LARGEST(0x7479),
    /** In a request: the next may be taken while this one is held, and its changes then count at once. */
    OVERLAPS(0x747a),
    /** In an answer: the writer's clock, in nanoseconds. */
    CLOCK(0x7478),
    /** In an answer: the bytes to which the writer's send buffer can grow. */
    SEND_BUFFER(0x7479),
    /** In an answer: how many later requests had changed the stream when it was read. */
    AHEAD(0x747a),
    /** In an answer: the writer's broker is slow even within its own cluster. */
    STRAINED(0x747c),
    /** In an answer's partition: the bytes of the batch that waits. */
    WITHHELD(0x7478),
    /** In the request of a follower that is pushed to: how many pushes it has taken. It may ask again before the next. */
    TAKEN(0x747b),
    /** In a push: how many of the follower's requests its leader had heard when it read this. */
    HEARD(0x747b);

    private final int tag;

    StreamField(int tag) {
        this.tag = tag;
    }

    public void put(Message message, long value) {
        message.unknownTaggedFields()
                .add(new RawTaggedField(
                        tag, ByteBuffer.allocate(Long.BYTES).putLong(value).array()));
    }

    public OptionalLong get(Message message) {
        for (RawTaggedField field : message.unknownTaggedFields()) {
            if (field.tag() == tag && field.size() == Long.BYTES) {
                return OptionalLong.of(ByteBuffer.wrap(field.data()).getLong());
            }
        }
        return OptionalLong.empty();
    }
}
