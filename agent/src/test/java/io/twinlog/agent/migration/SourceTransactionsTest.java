package io.twinlog.agent.migration;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.NoAnswer;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersionCollection;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

/** One port stands in for the source. Its first answer to the admin client names one broker, and each later one two. */
class SourceTransactionsTest {
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final AtomicInteger layouts = new AtomicInteger();

    @Test
    void aBrokerThatJoinsUnderAListingOnlyDelaysIt() throws IOException {
        try (ServerSocket port = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                var source = new SourceCluster(List.of("127.0.0.1:" + port.getLocalPort()), null, Map::of, threads);
                var transactions = new SourceTransactions(source)) {
            threads.submit(() -> {
                while (true) {
                    Socket socket = port.accept();
                    threads.submit(() -> serve(socket));
                }
            });

            assertThatThrownBy(() -> transactions.lastingOutside(Set.of(), Set::of))
                    .isInstanceOf(NoAnswer.class)
                    .hasMessageContaining("a broker was joining or leaving");
        } finally {
            threads.shutdown();
        }
    }

    private Void serve(Socket socket) throws IOException {
        try (socket) {
            DataInputStream in = new DataInputStream(socket.getInputStream());
            DataOutputStream out = new DataOutputStream(socket.getOutputStream());
            while (true) {
                RequestHeader request = RequestHeader.parse(ByteBuffer.wrap(in.readNBytes(in.readInt())));
                ResponseHeader header = request.toResponseHeader();
                ApiMessage answer = answer(request, socket.getLocalPort());
                byte[] bytes = Utils.toArray(
                        RequestUtils.serialize(header.data(), header.headerVersion(), answer, request.apiVersion()));
                out.writeInt(bytes.length);
                out.write(bytes);
            }
        }
    }

    private ApiMessage answer(RequestHeader request, int port) {
        if (request.apiKey() == ApiKeys.API_VERSIONS) {
            return new ApiVersionsResponseData()
                    .setApiKeys(new ApiVersionCollection(
                            Stream.of(ApiKeys.API_VERSIONS, ApiKeys.METADATA, ApiKeys.LIST_TRANSACTIONS)
                                    .map(ApiVersionsResponse::toApiVersion)
                                    .toList()));
        }
        if (request.apiKey() == ApiKeys.LIST_TRANSACTIONS) {
            return new ListTransactionsResponseData();
        }
        MetadataResponseData layout = new MetadataResponseData();
        int brokers = request.clientId().startsWith("adminclient") && layouts.getAndIncrement() > 0 ? 2 : 1;
        for (int id = 1; id <= brokers; id++) {
            layout.brokers()
                    .add(new MetadataResponseBroker()
                            .setNodeId(id)
                            .setHost("127.0.0.1")
                            .setPort(port));
        }
        return layout;
    }
}
