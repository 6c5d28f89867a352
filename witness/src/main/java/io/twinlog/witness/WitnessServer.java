package io.twinlog.witness;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.call.LeaseCalls.AskWitness;
import io.twinlog.core.call.LeaseCalls.TellWitness;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.call.Reply;
import io.twinlog.core.call.Unsupported;
import io.twinlog.core.lease.LinkedTopics;
import io.twinlog.core.lease.Pulse;
import io.twinlog.core.lease.WitnessLedger;
import io.twinlog.core.store.Packet;
import java.net.InetSocketAddress;
import java.net.URISyntaxException;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.hc.core5.http.HttpHost;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a {@link WitnessLedger} over HTTP. It dials nobody and stores nothing. */
public final class WitnessServer implements AutoCloseable {
    static final String CALL_PATH = "/call";
    /** Where health and metrics are also served without TLS, so that a scraper needs no certificate that could stop a writer. */
    static final String METRICS_LISTEN = "metrics.listen";

    private static final Logger LOG = LoggerFactory.getLogger(WitnessServer.class);
    private static final long RELOAD_SECONDS = 2;

    private final WitnessLedger ledger = new WitnessLedger(UUID::randomUUID, System::nanoTime);
    private final ScheduledExecutorService reloader = Executors.newSingleThreadScheduledExecutor();
    private final Supplier<Map<String, String>> settings;
    private final InetSocketAddress address;
    private final WitnessMetrics metrics = new WitnessMetrics(System::nanoTime);
    private @Nullable WitnessListener scraped;
    private @Nullable String scrapedAt;
    private TlsWatcher.Loaded tls;
    private WitnessListener server;

    private WitnessServer(InetSocketAddress bind, Supplier<Map<String, String>> settings) {
        this.settings = settings;
        tls = TlsWatcher.load(settings.get(), null);
        checkExposure(bind, tls);
        server = listen(bind, tls);
        address = new InetSocketAddress(bind.getAddress(), server.port());
        try {
            listenForScrapes(settings.get().get(METRICS_LISTEN));
        } catch (Refusal e) {
            server.close();
            throw e;
        }
    }

    private void listenForScrapes(@Nullable String address) {
        if (!Objects.equals(address, scrapedAt)) {
            WitnessListener next = address == null ? null : scrapeListener(address);
            if (scraped != null) {
                scraped.close();
            }
            scraped = next;
            scrapedAt = address;
        }
    }

    private WitnessListener scrapeListener(String address) {
        try {
            HttpHost host = HttpHost.create(address);
            return new WitnessListener(
                    new InetSocketAddress(host.getHostName(), host.getPort()), null, null, metrics::text);
        } catch (URISyntaxException | IllegalArgumentException e) {
            throw new Refusal("'" + address + "' is not HOST:PORT; correct " + METRICS_LISTEN + ".");
        }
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
        listenForScrapes(null);
        server.close();
    }

    /** Listens afresh, so that a client that is no longer trusted loses its connection too. The ledger stays. */
    synchronized void reload() {
        try {
            TlsWatcher.Loaded now = TlsWatcher.load(settings.get(), tls);
            if (now != tls && !reloader.isShutdown()) {
                checkExposure(address, now);
                server.close();
                server = listen(address, now);
                tls = now;
                LOG.info("The witness loaded new certificates");
            }
            listenForScrapes(reloader.isShutdown() ? null : settings.get().get(METRICS_LISTEN));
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

    private WitnessListener listen(InetSocketAddress bind, TlsWatcher.Loaded tls) {
        return new WitnessListener(
                bind,
                tls.context(),
                (caller, request) -> Packet.write(serve(caller, tls.admission(), request)),
                metrics::text);
    }

    private Reply serve(@Nullable X509Certificate caller, @Nullable Admission admission, byte[] request) {
        try {
            if (admission != null) {
                admission.check(Objects.requireNonNull(caller));
            }
        } catch (Refusal e) {
            metrics.turnedAway();
            return Reply.failed(e);
        }
        return answer(ledger, metrics, request);
    }

    static Reply answer(WitnessLedger ledger, WitnessMetrics metrics, byte[] request) {
        try {
            Envelope envelope = Packet.read(request, Envelope.class);
            if (AskWitness.class.getSimpleName().equals(envelope.type())) {
                AskWitness ask = Packet.read(envelope.body(), AskWitness.class);
                return Reply.of(metrics.count(ask, ledger.ask(ask)));
            }
            if (TellWitness.class.getSimpleName().equals(envelope.type())) {
                return Reply.of(ledger.tell(Packet.read(envelope.body(), TellWitness.class)));
            }
            if (Pulse.class.getSimpleName().equals(envelope.type())) {
                return Reply.of(ledger.pulse(Packet.read(envelope.body(), Pulse.class)));
            }
            if (LinkedTopics.class.getSimpleName().equals(envelope.type())) {
                return Reply.of(ledger.trade(Packet.read(envelope.body(), LinkedTopics.class)));
            }
            if (ProtocolVersion.AskVersion.class.getSimpleName().equals(envelope.type())) {
                return Reply.of(new ProtocolVersion(
                        ProtocolVersion.LATEST, WitnessServer.class.getPackage().getImplementationVersion()));
            }
            throw Unsupported.by("witness", envelope.type(), "upgrade it");
        } catch (RuntimeException e) {
            return Reply.failed(e);
        }
    }
}
