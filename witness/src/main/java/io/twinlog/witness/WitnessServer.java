package io.twinlog.witness;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.call.Reply;
import io.twinlog.core.call.Unsupported;
import io.twinlog.core.lease.LeaseCalls.AskWitness;
import io.twinlog.core.lease.LeaseCalls.TellWitness;
import io.twinlog.core.lease.WitnessLedger;
import io.twinlog.core.store.Packet;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a {@link WitnessLedger} over HTTP. It dials nobody and stores nothing. */
public final class WitnessServer implements AutoCloseable {
    static final String CALL_PATH = "/call";
    private static final int MAX_BODY_BYTES = 4096;
    private static final Logger LOG = LoggerFactory.getLogger(WitnessServer.class);
    private static final int MAX_THREADS = 512;
    private static final long RELOAD_SECONDS = 2;

    static {
        // The JDK's server takes these only as system properties. Without a time limit, a line that is cut in the
        // middle of a request would hold a thread for ever.
        System.getProperties().putIfAbsent("sun.net.httpserver.maxReqTime", "5");
        System.getProperties().putIfAbsent("sun.net.httpserver.maxRspTime", "5");
        System.getProperties().putIfAbsent("sun.net.httpserver.maxIdleConnections", "4096");
        System.getProperties().putIfAbsent("sun.net.httpserver.nodelay", "true");
    }

    private final WitnessLedger ledger = new WitnessLedger(UUID::randomUUID, System::nanoTime);
    private final ExecutorService handlers =
            new ThreadPoolExecutor(0, MAX_THREADS, 60, TimeUnit.SECONDS, new SynchronousQueue<>());
    private final ScheduledExecutorService reloader = Executors.newSingleThreadScheduledExecutor();
    private final Supplier<Map<String, String>> settings;
    private final InetSocketAddress address;
    private TlsWatcher.Loaded tls;
    private HttpServer server;

    private WitnessServer(InetSocketAddress bind, Supplier<Map<String, String>> settings) {
        this.settings = settings;
        tls = TlsWatcher.load(settings.get(), null);
        checkExposure(bind, tls);
        server = listen(bind, tls, ledger, handlers);
        address = new InetSocketAddress(bind.getAddress(), server.getAddress().getPort());
    }

    /** @param settings the {@link TlsSettings#SERVER_NAMES}, or none for plain HTTP; asked for again every few seconds */
    public static WitnessServer start(InetSocketAddress bind, Supplier<Map<String, String>> settings) {
        WitnessServer witness = new WitnessServer(bind, settings);
        witness.reloader.scheduleWithFixedDelay(witness::reload, RELOAD_SECONDS, RELOAD_SECONDS, TimeUnit.SECONDS);
        return witness;
    }

    public InetSocketAddress address() {
        return address;
    }

    public synchronized String url() {
        String host = address.getHostString();
        return (tls.context() == null ? "http://" : "https://") + (host.contains(":") ? "[" + host + "]" : host) + ":"
                + address.getPort();
    }

    @Override
    public synchronized void close() {
        reloader.shutdown();
        server.stop(0);
        handlers.shutdown();
    }

    /** Listens afresh, so that a client that is no longer trusted loses its connection too. The ledger stays. */
    synchronized void reload() {
        try {
            TlsWatcher.Loaded now = TlsWatcher.load(settings.get(), tls);
            if (now != tls && !reloader.isShutdown()) {
                checkExposure(address, now);
                server.stop(0);
                server = listen(address, now, ledger, handlers);
                tls = now;
                LOG.info("The witness loaded new certificates");
            }
        } catch (RuntimeException e) {
            LOG.warn("The witness could not load its new settings, and will try again: {}", e.getMessage());
        }
    }

    private static void checkExposure(InetSocketAddress bind, TlsWatcher.Loaded tls) {
        if (bind.isUnresolved()) {
            throw new Refusal("'" + bind.getHostString() + "' is not a known host; give an address of this machine.");
        }
        if (tls.admission() != null) {
            tls.admission().checkComplete();
        }
        if (tls.context() == null && !bind.getAddress().isLoopbackAddress()) {
            throw new Refusal("Beyond loopback a witness needs mutual TLS, since any caller could stop the writer; "
                    + "give it settings with ssl.keystore.location and ssl.truststore.location.");
        }
    }

    private static HttpServer listen(
            InetSocketAddress bind, TlsWatcher.Loaded tls, WitnessLedger ledger, Executor handlers) {
        try {
            SSLContext context = tls.context();
            HttpServer server = context == null ? HttpServer.create(bind, MAX_THREADS) : secured(bind, context);
            server.setExecutor(handlers);
            server.createContext("/health", exchange -> respond(exchange, "ok\n".getBytes(StandardCharsets.UTF_8)));
            server.createContext(CALL_PATH, exchange -> {
                respond(exchange, Packet.write(serve(exchange, tls.admission(), ledger)));
            });
            server.start();
            return server;
        } catch (IOException e) {
            throw new Refusal("The witness cannot listen on " + bind.getHostString() + ":" + bind.getPort() + " ("
                    + e.getMessage() + "); choose another address or port.");
        }
    }

    private static HttpServer secured(InetSocketAddress bind, SSLContext tls) throws IOException {
        HttpsServer server = HttpsServer.create(bind, MAX_THREADS);
        server.setHttpsConfigurator(new HttpsConfigurator(tls) {
            @Override
            public void configure(HttpsParameters connection) {
                SSLParameters parameters = tls.getDefaultSSLParameters();
                parameters.setNeedClientAuth(true);
                connection.setSSLParameters(parameters);
            }
        });
        return server;
    }

    private static Reply serve(HttpExchange exchange, @Nullable Admission admission, WitnessLedger ledger)
            throws IOException {
        byte[] request = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES);
        try {
            if (admission != null) {
                admission.check((X509Certificate)
                        ((HttpsExchange) exchange).getSSLSession().getPeerCertificates()[0]);
            }
        } catch (Refusal e) {
            return Reply.failed(e);
        }
        return answer(ledger, request);
    }

    static Reply answer(WitnessLedger ledger, byte[] request) {
        try {
            Envelope envelope = Packet.read(request, Envelope.class);
            if (AskWitness.class.getSimpleName().equals(envelope.type())) {
                return Reply.of(ledger.ask(Packet.read(envelope.body(), AskWitness.class)));
            }
            if (TellWitness.class.getSimpleName().equals(envelope.type())) {
                return Reply.of(ledger.tell(Packet.read(envelope.body(), TellWitness.class)));
            }
            if (ProtocolVersion.AskVersion.class.getSimpleName().equals(envelope.type())) {
                return Reply.of(new ProtocolVersion(ProtocolVersion.LATEST));
            }
            throw Unsupported.by("witness", envelope.type(), "upgrade it");
        } catch (RuntimeException e) {
            return Reply.failed(e);
        }
    }

    private static void respond(HttpExchange exchange, byte[] body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
