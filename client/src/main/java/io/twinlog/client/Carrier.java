package io.twinlog.client;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.call.Reply;
import io.twinlog.core.store.Packet;
import java.time.Duration;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeClusterRequest;
import org.apache.kafka.common.requests.DescribeClusterResponse;
import org.jspecify.annotations.Nullable;

/** Carries calls in a tagged field of DescribeCluster, since Kafka rejects an unknown API key before any handler. */
public final class Carrier {
    private static final int TAG = 0x7477;
    private static final short VERSION = 1;

    /** Lets the other side's own timeout, which says more, arrive first. */
    private static final Duration MARGIN = Duration.ofMillis(100);

    private Carrier() {}

    public static Reply send(Connections connections, Endpoint to, Envelope envelope) {
        Duration timeout = Duration.ofMillis(envelope.timeoutMs()).plus(MARGIN);
        DescribeClusterRequest request = request(envelope);
        return reply(to, connections.with(to, timeout, connection -> connection.exchange(request, timeout)));
    }

    public static DescribeClusterRequest request(Envelope envelope) {
        DescribeClusterRequestData request = new DescribeClusterRequestData();
        request.unknownTaggedFields().add(new RawTaggedField(TAG, Packet.write(envelope)));
        return new DescribeClusterRequest(request, VERSION);
    }

    public static Reply reply(Endpoint from, AbstractResponse response) {
        byte[] reply = payload(response.data());
        if (reply == null) {
            throw new Refusal(
                    "The Kafka node at " + from
                            + " runs without the Twinlog agent; add -javaagent:twinlog-agent.jar to KAFKA_OPTS on every node and restart them one by one.");
        }
        return Packet.read(reply, Reply.class);
    }

    /** The call or reply in a message; null if it is an ordinary one. */
    public static byte @Nullable [] payload(Message message) {
        for (RawTaggedField field : message.unknownTaggedFields()) {
            if (field.tag() == TAG) {
                return field.data();
            }
        }
        return null;
    }

    public static DescribeClusterResponse response(Reply reply) {
        DescribeClusterResponseData data = new DescribeClusterResponseData();
        data.unknownTaggedFields().add(new RawTaggedField(TAG, Packet.write(reply)));
        return new DescribeClusterResponse(data);
    }
}
