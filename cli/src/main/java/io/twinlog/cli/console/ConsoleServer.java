package io.twinlog.cli.console;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.twinlog.client.Endpoint;
import io.twinlog.core.Refusal;
import io.twinlog.core.store.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Serves the page's three files and its data, and nothing else. */
public final class ConsoleServer implements AutoCloseable {
    /** A connection that stalls holds a thread, but only for this many seconds. */
    private static final String STALL_SECONDS = "10";

    private static final int THREADS = 64;
    private static final String POLICY =
            "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; frame-ancestors 'none'";
    private static final String LOOPBACK_HOST = "(?i)(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?";

    private record Resource(String type, Supplier<byte[]> body) {}

    private final Map<String, Resource> resources;
    private final HttpServer server;
    private final String host;
    private final ExecutorService threads = Executors.newFixedThreadPool(THREADS);

    /** @param pictures by link; the page shows the first unless its address names another */
    public ConsoleServer(Endpoint listen, Map<String, Supplier<Picture>> pictures) {
        this.host = listen.host();
        this.resources = new HashMap<>(Map.of(
                "/", file("index.html", "text/html"),
                "/console.css", file("console.css", "text/css"),
                "/console.js", file("console.js", "text/javascript")));
        pictures.forEach((link, picture) -> {
            Resource json = new Resource("application/json", () -> utf8(Json.write(picture.get())));
            resources.put("/links/" + link + "/picture.json", json);
            resources.putIfAbsent("/picture.json", json);
        });
        System.setProperty("sun.net.httpserver.maxReqTime", STALL_SECONDS);
        System.setProperty("sun.net.httpserver.maxRspTime", STALL_SECONDS);
        try {
            this.server = HttpServer.create(new InetSocketAddress(listen.host(), listen.port()), 0);
        } catch (IOException e) {
            throw new Refusal(
                    "The console cannot listen at %s (%s); choose another --listen.".formatted(listen, e.getMessage()));
        }
        server.createContext("/", this::serve);
        server.setExecutor(threads);
        server.start();
    }

    public String url() {
        return "http://" + new Endpoint(host, server.getAddress().getPort()) + "/";
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }

    private void serve(HttpExchange exchange) throws IOException {
        Resource resource = resources.get(exchange.getRequestURI().getPath());
        if (!isAddressedToUs(exchange)) {
            reply(exchange, HttpURLConnection.HTTP_FORBIDDEN, text("Open the console as " + url()));
        } else if (!exchange.getRequestMethod().equals("GET")) {
            exchange.getResponseHeaders().set("Allow", "GET");
            reply(exchange, HttpURLConnection.HTTP_BAD_METHOD, text("The console is read-only."));
        } else if (resource == null) {
            reply(exchange, HttpURLConnection.HTTP_NOT_FOUND, text("The console has one page, at /."));
        } else {
            reply(exchange, HttpURLConnection.HTTP_OK, resource);
        }
    }

    /** Keeps a web site whose name has been pointed at loopback from reading the page through the browser. */
    private boolean isAddressedToUs(HttpExchange exchange) {
        String asked = String.valueOf(exchange.getRequestHeaders().getFirst("Host"));
        return !server.getAddress().getAddress().isLoopbackAddress()
                || asked.matches(LOOPBACK_HOST)
                || url().equals("http://" + asked + "/");
    }

    private static void reply(HttpExchange exchange, int status, Resource resource) throws IOException {
        try (exchange) {
            byte[] body = resource.body().get();
            exchange.getResponseHeaders().set("Content-Type", resource.type() + "; charset=utf-8");
            exchange.getResponseHeaders().set("Content-Security-Policy", POLICY);
            exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
            exchange.getResponseHeaders().set("Cache-Control", "no-store");
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private static Resource file(String name, String type) {
        try (InputStream in = Objects.requireNonNull(ConsoleServer.class.getResourceAsStream(name), name)) {
            byte[] body = in.readAllBytes();
            return new Resource(type, () -> body);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Resource text(String sentence) {
        return new Resource("text/plain", () -> utf8(sentence));
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
