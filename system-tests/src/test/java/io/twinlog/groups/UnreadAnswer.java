package io.twinlog.groups;

import static io.twinlog.groups.Clients.soon;

import io.twinlog.client.KafkaConnection;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;

/** A fetch whose answer stays in its socket, as a consumer's does while the application is busy. */
final class UnreadAnswer implements AutoCloseable {
    /** The last that names topics. */
    private static final short VERSION = 12;

    private static final int MORE_THAN_AN_EMPTY_ANSWER = 200;

    /** No other client is sent an old writer's records. */
    private final RequestHeader header = new RequestHeader(ApiKeys.FETCH, VERSION, KafkaConnection.CLIENT_ID, 1);

    private final Socket socket;

    /** Waits until records have been sent. */
    UnreadAnswer(Node leader, TopicPartition partition, long offset) throws IOException {
        socket = new Socket(leader.host(), leader.port());
        var wanted = new FetchRequest.PartitionData(Uuid.ZERO_UUID, offset, -1, 1 << 20, Optional.empty());
        byte[] request = Utils.toArray(FetchRequest.Builder.forConsumer(VERSION, 30_000, 1, Map.of(partition, wanted))
                .build(VERSION)
                .serializeWithHeader(header));
        var out = new DataOutputStream(socket.getOutputStream());
        out.writeInt(request.length);
        out.write(request);
        soon().until(() -> socket.getInputStream().available() > MORE_THAN_AN_EMPTY_ANSWER);
    }

    /** The offsets of the records in it. Throws if a batch is corrupt. */
    List<Long> read() throws IOException {
        var in = new DataInputStream(socket.getInputStream());
        var answer =
                (FetchResponse) AbstractResponse.parseResponse(ByteBuffer.wrap(in.readNBytes(in.readInt())), header);
        List<Long> offsets = new ArrayList<>();
        for (var batch : FetchResponse.recordsOrFail(
                        answer.data().responses().get(0).partitions().get(0))
                .batches()) {
            batch.ensureValid();
            batch.forEach(record -> offsets.add(record.offset()));
        }
        return offsets;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
