package io.twinlog.witness;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.call.Address;
import io.twinlog.core.call.ProtocolVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WitnessClientTest {
    private static final int PATIENCE_MS = 60_000;

    @Test
    void aConnectionOutlivesItsLateRequest() throws IOException {
        try (ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            server.setSoTimeout(PATIENCE_MS);
            Address.Witness witness = new Address.Witness("http://127.0.0.1:" + server.getLocalPort());
            WitnessClient client = new WitnessClient(Map::of, Duration.ofHours(1));
            client.call(witness, new ProtocolVersion.AskVersion(), CallWindow.PATIENCE);

            try (Socket late = server.accept()) {
                client.call(witness, new ProtocolVersion.AskVersion(), Duration.ofMillis(PATIENCE_MS));
                // That is sent only once the first has been given up.
                server.accept().close();

                late.setSoTimeout(500);
                assertThatThrownBy(() -> late.getInputStream().readAllBytes())
                        .isInstanceOf(SocketTimeoutException.class);
            }
        }
    }

    @Test
    void anAnswerWhoseBodyNeverComesIsGivenUpAndTheNextCallIsSent() throws IOException {
        try (ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            server.setSoTimeout(PATIENCE_MS);
            Address.Witness witness = new Address.Witness("http://127.0.0.1:" + server.getLocalPort());
            WitnessClient client = new WitnessClient(Map::of, CallWindow.PATIENCE);
            client.call(witness, new ProtocolVersion.AskVersion(), CallWindow.PATIENCE);

            try (Socket stalled = server.accept()) {
                stalled.setSoTimeout(PATIENCE_MS);
                assertThat(stalled.getInputStream().readNBytes(4))
                        .asString(US_ASCII)
                        .isEqualTo("POST");
                stalled.getOutputStream().write("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n".getBytes(US_ASCII));
                client.call(witness, new ProtocolVersion.AskVersion(), Duration.ofMillis(PATIENCE_MS));

                try (Socket next = server.accept()) {
                    assertThat(next.getInputStream().readNBytes(4))
                            .asString(US_ASCII)
                            .isEqualTo("POST");
                }
                // Returns only once the client has hung up.
                stalled.getInputStream().readAllBytes();
            }
        }
    }
}
