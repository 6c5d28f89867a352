package io.twinlog.witness;

import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.call.Reply;
import io.twinlog.core.store.Packet;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Sends calls to witnesses. No call blocks its caller. */
public final class WitnessClient {
    private static final Duration HANG_UP = Duration.ofSeconds(30);

    private final Map<URI, CallWindow> windows = new ConcurrentHashMap<>();
    private final Supplier<Map<String, String>> settings;
    private final Duration hangUp;
    private TlsWatcher.Loaded tls;
    private volatile HttpClient http;

    /** @param settings the {@link TlsSettings#NAMES}, or none for plain HTTP */
    public WitnessClient(Supplier<Map<String, String>> settings) {
        this(settings, HANG_UP);
    }

    /** @param hangUp how long a request keeps its connection, whoever still waits for it */
    WitnessClient(Supplier<Map<String, String>> settings, Duration hangUp) {
        this.settings = settings;
        this.hangUp = hangUp;
        tls = TlsWatcher.load(settings.get(), null);
        http = connect(tls.context());
    }

    /** Takes up replaced certificates. If they cannot be read it throws, and the old ones stay in use. */
    public synchronized void reload() {
        TlsWatcher.Loaded now = TlsWatcher.load(settings.get(), tls);
        if (now != tls) {
            http = connect(now.context());
            tls = now;
        }
    }

    public <R> CompletableFuture<R> call(Address.Witness to, Call<R> call, Duration timeout) {
        URI uri = callUri(to.url());
        HttpRequest.Builder request = HttpRequest.newBuilder(uri)
                .POST(HttpRequest.BodyPublishers.ofByteArray(Packet.write(Envelope.of(call, timeout, null))));
        return windows.computeIfAbsent(uri, first -> new CallWindow())
                .call(timeout, limit -> exchange(request, limit))
                .handle((response, failure) -> {
                    if (failure != null) {
                        throw new NoAnswer(
                                Futures.cause(failure) instanceof ConnectException
                                        ? "cannot connect"
                                        : Futures.cause(failure) instanceof TimeoutException
                                                ? "request timed out"
                                                : Futures.message(failure));
                    }
                    if (response.statusCode() != 200) {
                        throw new NoAnswer("something else answers there, with HTTP status " + response.statusCode());
                    }
                    return Packet.read(response.body(), Reply.class).open(call);
                });
    }

    /**
     * A late exchange goes on, since ending it closes its connection, and the next would cost a witness that is behind another
     * handshake. The request's own timeout ends with the answer's head, and would wait for its body for ever.
     */
    private CompletableFuture<HttpResponse<byte[]>> exchange(HttpRequest.Builder request, Duration limit) {
        Duration longest = limit.compareTo(hangUp) > 0 ? limit : hangUp;
        CompletableFuture<HttpResponse<byte[]>> exchange =
                http.sendAsync(request.timeout(longest).build(), HttpResponse.BodyHandlers.ofByteArray());
        exchange.copy().orTimeout(longest.toNanos(), TimeUnit.NANOSECONDS).exceptionally(failure -> {
            exchange.cancel(true);
            return null;
        });
        return exchange.copy().orTimeout(limit.toNanos(), TimeUnit.NANOSECONDS);
    }

    static URI callUri(String url) {
        if (!url.matches("https?://([A-Za-z0-9.-]+|\\[[0-9A-Fa-f:]+])(:[0-9]{1,5})?/?")) {
            throw new Refusal("a witness's address has the form https://HOST:PORT");
        }
        return URI.create(url).resolve(WitnessServer.CALL_PATH);
    }

    private static HttpClient connect(@Nullable SSLContext tls) {
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        return (tls == null ? builder : builder.sslContext(tls)).build();
    }
}
