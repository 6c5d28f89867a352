package io.twinlog.system.clients;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersionCollection;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Utils;

/** One port that stands for any number of brokers. It gives metadata, and swallows writes that want no answer. */
final class StandInBrokers implements AutoCloseable {
    private final ServerSocket server = new ServerSocket(0, 4096, InetAddress.getLoopbackAddress());
    private final Set<Socket> open = ConcurrentHashMap.newKeySet();
    private final Duration roundTrip;
    private final Supplier<MetadataResponseData> metadata;
    private volatile boolean dead;

    /** When each client first asked for metadata. */
    final Map<String, Long> askedNanos = new ConcurrentHashMap<>();

    StandInBrokers(Duration roundTrip, Supplier<MetadataResponseData> metadata) throws IOException {
        this.roundTrip = roundTrip;
        this.metadata = metadata;
        background(() -> {
            while (true) {
                Socket socket = server.accept();
                if (dead) {
                    CompletableFuture.delayedExecutor(roundTrip.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
                            .execute(() -> close(socket));
                } else {
                    open.add(socket);
                    background(() -> serve(socket));
                }
            }
        });
    }

    int port() {
        return server.getLocalPort();
    }

    int connections() {
        return open.size();
    }

    /** Loopback cannot delay a refusal, so from now on a connection is taken, and closed after the round trip. */
    void die() {
        dead = true;
        open.forEach(StandInBrokers::close);
    }

    @Override
    public void close() throws IOException {
        server.close();
        die();
    }

    private static void close(Socket socket) {
        Utils.closeQuietly(socket, "a client's socket");
    }

    private void serve(Socket socket) throws IOException, InterruptedException {
        try (socket) {
            socket.setTcpNoDelay(true);
            DataInputStream in = new DataInputStream(socket.getInputStream());
            DataOutputStream out = new DataOutputStream(socket.getOutputStream());
            Thread.sleep(roundTrip.toMillis());
            while (!dead) {
                RequestHeader request = RequestHeader.parse(ByteBuffer.wrap(in.readNBytes(in.readInt())));
                if (request.apiKey() != ApiKeys.PRODUCE) {
                    Thread.sleep(roundTrip.toMillis());
                    ResponseHeader header = request.toResponseHeader();
                    byte[] bytes = Utils.toArray(RequestUtils.serialize(
                            header.data(), header.headerVersion(), answer(request), request.apiVersion()));
                    out.writeInt(bytes.length);
                    out.write(bytes);
                }
            }
        } finally {
            open.remove(socket);
        }
    }

    private ApiMessage answer(RequestHeader request) {
        if (request.apiKey() == ApiKeys.METADATA) {
            askedNanos.putIfAbsent(request.clientId(), System.nanoTime());
            return metadata.get();
        }
        List<ApiVersionsResponseData.ApiVersion> known = Stream.of(
                        ApiKeys.API_VERSIONS, ApiKeys.METADATA, ApiKeys.PRODUCE)
                .map(ApiVersionsResponse::toApiVersion)
                .toList();
        return new ApiVersionsResponseData().setApiKeys(new ApiVersionCollection(known));
    }

    private interface Work {
        void run() throws IOException, InterruptedException;
    }

    private static void background(Work work) {
        Thread thread = new Thread(() -> {
            try {
                work.run();
            } catch (IOException | InterruptedException ended) {
                // Its socket was closed.
            }
        });
        thread.setDaemon(true);
        thread.start();
    }
}
