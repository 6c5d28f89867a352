package io.twinlog.witness;

import io.twinlog.core.Futures;
import io.twinlog.core.Refusal;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSession;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.EntityDetails;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpRequest;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.Message;
import org.apache.hc.core5.http.URIScheme;
import org.apache.hc.core5.http.impl.bootstrap.AsyncServerBootstrap;
import org.apache.hc.core5.http.impl.bootstrap.HttpAsyncServer;
import org.apache.hc.core5.http.nio.AsyncRequestConsumer;
import org.apache.hc.core5.http.nio.AsyncServerRequestHandler;
import org.apache.hc.core5.http.nio.entity.BasicAsyncEntityConsumer;
import org.apache.hc.core5.http.nio.entity.DiscardingEntityConsumer;
import org.apache.hc.core5.http.nio.ssl.BasicServerTlsStrategy;
import org.apache.hc.core5.http.nio.support.AsyncResponseBuilder;
import org.apache.hc.core5.http.nio.support.BasicRequestConsumer;
import org.apache.hc.core5.http.nio.support.BasicServerExchangeHandler;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.reactor.IOReactorConfig;
import org.jspecify.annotations.Nullable;

/**
 * The witness's HTTP listener. It is not the JDK's, which asks the name server about each caller before it answers. It
 * holds no thread for a connection, since every broker of both clusters keeps some open.
 */
final class WitnessListener implements AsyncServerRequestHandler<Message<HttpRequest, byte[]>>, AutoCloseable {
    private static final int MAX_BODY_BYTES = 4096;
    private static final IOReactorConfig SOCKETS = IOReactorConfig.custom()
            .setIoThreadCount(4)
            .setSoTimeout(30, TimeUnit.SECONDS)
            .setSoReuseAddress(true)
            .setTcpNoDelay(true)
            .setBacklogSize(512)
            .build();

    private final @Nullable Calls calls;
    private final Supplier<String> metrics;
    private final HttpAsyncServer server;
    private final int port;

    /** It must not block. */
    interface Calls {
        /** @param caller null without TLS */
        byte[] answer(@Nullable X509Certificate caller, byte[] request);
    }

    /** @param calls null to serve only health and metrics */
    WitnessListener(InetSocketAddress bind, @Nullable SSLContext tls, @Nullable Calls calls, Supplier<String> metrics) {
        this.metrics = metrics;
        this.calls = calls;
        AsyncServerBootstrap bootstrap = AsyncServerBootstrap.bootstrap()
                .setIOReactorConfig(SOCKETS)
                .setCanonicalHostName(bind.getHostString())
                .setRequestRouter((request, context) -> () -> new BasicServerExchangeHandler<>(this));
        if (tls != null) {
            bootstrap.setTlsStrategy(
                    new BasicServerTlsStrategy(tls, (endpoint, engine) -> engine.setNeedClientAuth(true), null));
        }
        server = bootstrap.create();
        server.start();
        try {
            var listening = server.listen(bind, tls == null ? URIScheme.HTTP : URIScheme.HTTPS);
            port = ((InetSocketAddress) listening.get().getAddress()).getPort();
        } catch (ExecutionException | InterruptedException e) {
            server.close(CloseMode.IMMEDIATE);
            throw new Refusal("The witness cannot listen on " + bind.getHostString() + ":" + bind.getPort() + " ("
                    + Futures.message(e) + "); choose another address or port.");
        }
    }

    int port() {
        return port;
    }

    @Override
    public AsyncRequestConsumer<Message<HttpRequest, byte[]>> prepare(
            HttpRequest request, @Nullable EntityDetails body, HttpContext context) {
        boolean fits = body != null && body.getContentLength() >= 0 && body.getContentLength() <= MAX_BODY_BYTES;
        return new BasicRequestConsumer<>(fits ? new BasicAsyncEntityConsumer() : new DiscardingEntityConsumer<>());
    }

    @Override
    public void handle(Message<HttpRequest, byte[]> request, ResponseTrigger trigger, HttpContext context)
            throws HttpException, IOException {
        String path = request.getHead().getPath();
        AsyncResponseBuilder response = AsyncResponseBuilder.create(HttpStatus.SC_OK);
        if (path.startsWith("/health")) {
            response.setEntity("ok\n");
        } else if (path.equals("/metrics")) {
            response.setEntity(metrics.get());
        } else if (calls != null && path.equals(WitnessServer.CALL_PATH) && request.getBody() != null) {
            SSLSession session = HttpCoreContext.cast(context).getSSLSession();
            X509Certificate caller = session == null ? null : (X509Certificate) session.getPeerCertificates()[0];
            response.setEntity(calls.answer(caller, request.getBody()), ContentType.APPLICATION_OCTET_STREAM);
        } else {
            response = AsyncResponseBuilder.create(HttpStatus.SC_BAD_REQUEST);
        }
        trigger.submitResponse(response.build(), context);
    }

    /** Closes the open connections too, without a wait: one from a silent region would outlast the writer's lease. */
    @Override
    public void close() {
        server.close(CloseMode.IMMEDIATE);
    }
}
