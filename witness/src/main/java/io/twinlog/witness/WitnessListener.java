package io.twinlog.witness;

import io.twinlog.core.Refusal;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSession;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.impl.bootstrap.HttpServer;
import org.apache.hc.core5.http.impl.bootstrap.ServerBootstrap;
import org.apache.hc.core5.http.io.SocketConfig;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.StringEntity;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.apache.hc.core5.io.CloseMode;
import org.jspecify.annotations.Nullable;

/** The witness's HTTP listener. It is not the JDK's, which asks the name server about each caller before it answers. */
final class WitnessListener implements AutoCloseable {
    private static final int MAX_BODY_BYTES = 4096;
    private static final SocketConfig SOCKETS = SocketConfig.custom()
            // A line that is cut would otherwise hold a thread for ever.
            .setSoTimeout(30, TimeUnit.SECONDS)
            .setSoReuseAddress(true)
            .setTcpNoDelay(true)
            .setBacklogSize(512)
            .build();

    private final Calls calls;
    private final HttpServer server;

    interface Calls {
        /** @param caller null without TLS */
        byte[] answer(@Nullable X509Certificate caller, byte[] request);
    }

    WitnessListener(InetSocketAddress bind, @Nullable SSLContext tls, Calls calls) {
        this.calls = calls;
        server = ServerBootstrap.bootstrap()
                .setLocalAddress(bind.getAddress())
                .setListenerPort(bind.getPort())
                .setCanonicalHostName(bind.getHostString())
                .setSocketConfig(SOCKETS)
                .setSslContext(tls)
                .setSslSetupHandler(parameters -> parameters.setNeedClientAuth(true))
                .setRequestRouter((request, context) -> this::handle)
                .create();
        try {
            server.start();
        } catch (IOException e) {
            throw new Refusal("The witness cannot listen on " + bind.getHostString() + ":" + bind.getPort() + " ("
                    + e.getMessage() + "); choose another address or port.");
        }
    }

    int port() {
        return server.getLocalPort();
    }

    private void handle(ClassicHttpRequest request, ClassicHttpResponse response, HttpContext context)
            throws IOException {
        if (request.getPath().startsWith("/health")) {
            response.setEntity(new StringEntity("ok\n"));
        } else if (request.getPath().equals(WitnessServer.CALL_PATH) && request.getEntity() != null) {
            SSLSession session = HttpCoreContext.cast(context).getSSLSession();
            byte[] answer = calls.answer(
                    session == null ? null : (X509Certificate) session.getPeerCertificates()[0],
                    request.getEntity().getContent().readNBytes(MAX_BODY_BYTES));
            response.setEntity(new ByteArrayEntity(answer, ContentType.APPLICATION_OCTET_STREAM));
        } else {
            response.setCode(HttpStatus.SC_NOT_FOUND);
        }
    }

    /** Closes the open connections too. */
    @Override
    public void close() {
        server.close(CloseMode.IMMEDIATE);
    }
}
