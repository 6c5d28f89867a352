package io.twinlog.client;

import io.twinlog.core.call.Reply;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.RequestHeader;

/** Answers a call with its reply and every other request as ApiVersions, on loopback, and can fall silent as a firewall does. */
final class FakeBroker implements AutoCloseable {
    final AtomicInteger requests = new AtomicInteger();
    final List<Socket> accepted = new CopyOnWriteArrayList<>();
    final ApiVersionsResponseData greeting = new ApiVersionsResponseData();
    volatile Reply reply;
    volatile int forgottenBelow;
    volatile long pauseBetweenBytesMs;
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

    private interface Work {
        void run() throws IOException, InterruptedException;
    }

    FakeBroker() throws IOException {
        untilClosed(() -> {
            Socket socket = listener.accept();
            socket.setTcpNoDelay(true);
            int index = accepted.size();
            accepted.add(socket);
            untilClosed(() -> answer(socket, index));
        });
    }

    static FakeBroker silent() throws IOException {
        FakeBroker broker = new FakeBroker();
        broker.forgottenBelow = Integer.MAX_VALUE;
        return broker;
    }

    Endpoint endpoint() {
        return new Endpoint("127.0.0.1", listener.getLocalPort());
    }

    void forgetOpenConnections() {
        forgottenBelow = accepted.size();
    }

    private void answer(Socket socket, int index) throws IOException, InterruptedException {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        RequestHeader header = RequestHeader.parse(ByteBuffer.wrap(in.readNBytes(in.readInt())));
        if (index < forgottenBelow) {
            return;
        }
        requests.incrementAndGet();
        boolean isCall = header.apiKey() == ApiKeys.DESCRIBE_CLUSTER;
        ByteBuffer body = MessageUtil.toByteBufferAccessor(
                        isCall ? Carrier.response(reply).data() : greeting, header.apiVersion())
                .buffer();
        byte[] headerTags = new byte[isCall ? 1 : 0];
        DataOutputStream out = new DataOutputStream(socket.getOutputStream());
        out.writeInt(Integer.BYTES + headerTags.length + body.remaining());
        out.writeInt(header.correlationId());
        out.write(headerTags);
        while (body.hasRemaining()) {
            Thread.sleep(pauseBetweenBytesMs);
            out.write(body.get());
        }
    }

    private static void untilClosed(Work work) {
        Thread thread = new Thread(() -> {
            try {
                while (true) {
                    work.run();
                }
            } catch (IOException | InterruptedException closed) {
                // The test is over, or the client has left.
            }
        });
        thread.setDaemon(true);
        thread.start();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : accepted) {
            socket.close();
        }
    }
}
