package io.twinlog.links;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.twinlog.core.store.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** An OAuth provider on loopback, which gives each client a signed token in its own name. */
final class TokenIssuer implements AutoCloseable {
    static final String NAME = "issuer";

    final AtomicInteger issued = new AtomicInteger();
    volatile int lifetimeSeconds = 15;

    private final byte[] key = new SecureRandom().generateSeed(32);
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    TokenIssuer() throws IOException {
        server.createContext("/", exchange -> {
            try (exchange) {
                byte[] body = Json.write(exchange.getRequestMethod().equals("GET") ? keys() : token(exchange))
                        .getBytes(UTF_8);
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort() + "/";
    }

    private Object keys() {
        return Map.of("keys", List.of(Map.of("kty", "oct", "kid", "k", "alg", "HS256", "k", encode(key))));
    }

    private Object token(HttpExchange request) throws IOException {
        String basic = request.getRequestHeaders().getFirst("Authorization").substring("Basic ".length());
        String client = new String(Base64.getDecoder().decode(basic), UTF_8).split(":", 2)[0];
        long now = Instant.now().getEpochSecond();
        String signed = encode(Map.of("alg", "HS256", "kid", "k")) + "."
                + encode(Map.of("sub", client, "iss", NAME, "aud", NAME, "iat", now, "exp", now + lifetimeSeconds));
        issued.incrementAndGet();
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(key, "HmacSHA256"));
            return Map.of("access_token", signed + "." + encode(mac.doFinal(signed.getBytes(UTF_8))));
        } catch (GeneralSecurityException e) {
            throw new IOException(e);
        }
    }

    private static String encode(Map<String, ?> claims) {
        return encode(Json.write(claims).getBytes(UTF_8));
    }

    private static String encode(byte[] bytes) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
