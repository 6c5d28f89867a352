package io.twinlog.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.twinlog.cli.console.Picture.Entry;
import io.twinlog.cli.console.Picture.Region;
import io.twinlog.cli.console.Picture.Sample;
import io.twinlog.client.Endpoint;
import io.twinlog.core.link.LinkStatus;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.PartitionLag;
import io.twinlog.core.report.Problem;
import io.twinlog.core.report.SyncHealth;
import io.twinlog.core.report.TopicTraffic;
import io.twinlog.core.waits.ByBroker;
import io.twinlog.core.waits.Wait;
import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConsoleTest {
    private static final String MARKUP = "<u id=planted>text</u>";

    @AutoClose
    private final ConsoleServer server =
            new ConsoleServer(new Endpoint("127.0.0.1", 0), Map.of("main", ConsoleTest::writerDead));

    @Test
    void onlyReadsAndOnlyUnderItsOwnName() throws IOException {
        assertThat(request("GET /", "localhost")).contains("200 OK", "default-src 'none'");
        assertThat(request("POST /", "localhost")).contains("405", "read-only");
        assertThat(request("GET /links/main/picture.json", "localhost")).contains("200 OK", "planted");
        assertThat(request("GET /other", "localhost")).contains("404");
        assertThat(request("GET /picture.json", "example.invalid"))
                .contains("403")
                .doesNotContain("planted");
    }

    @Test
    void stalledConnectionsHoldUpNoOther() throws IOException {
        URI url = URI.create(server.url());
        List<Socket> stalled = new ArrayList<>();
        try {
            for (int i = 0; i < 16; i++) {
                stalled.add(new Socket(url.getHost(), url.getPort()));
                stalled.get(i).getOutputStream().write("GET / HT".getBytes(StandardCharsets.UTF_8));
            }
            assertThat(request("GET /", "localhost")).contains("200 OK");
            // The first is still being served, so the answer did not wait for its end.
            stalled.get(0)
                    .getOutputStream()
                    .write("TP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n".getBytes(StandardCharsets.UTF_8));
            assertThat(stalled.get(0).getInputStream())
                    .asString(StandardCharsets.UTF_8)
                    .contains("200 OK");
        } finally {
            for (Socket socket : stalled) {
                socket.close();
            }
        }
    }

    @Test
    void aBrowserShowsADeadWriterAndKeepsUsersTextAsText(@TempDir Path dir) throws Exception {
        String page = render(dir);

        assertThat(page)
                .contains("No cluster that answers is the writer.", "Standby, promotable", "12,000 in 120 topics")
                .contains("<dt>Lag in records</dt><dd>unknown</dd>")
                .contains("Problem &lt;u id=planted&gt;", "Summary &lt;u id=planted&gt;", "Error &lt;u id=planted&gt;")
                .contains("<dt>Protection</dt><dd>degraded</dd>", "&lt;/u&gt;0</td><td>unknown</td><td>2.5 MB/s</td>")
                .contains(">202, slow<", ">155 / 399<", "href=\"?link=ledger\"")
                .containsOnlyOnce("Problem &lt;u")
                .doesNotContain("<u ");
    }

    private static Picture writerDead() {
        List<PartitionLag> lags = IntStream.range(0, 12_000)
                .mapToObj(i -> new PartitionLag(MARKUP + i / 100, i % 100, null, null))
                .toList();
        LinkStatus standby = new LinkStatus(
                MARKUP,
                MARKUP,
                "e",
                "standby",
                Phase.FOLLOWING,
                1,
                true,
                false,
                null,
                MARKUP,
                false,
                null,
                null,
                120,
                12_000,
                lags,
                Map.of(),
                List.of(new SyncHealth("witness", 100L, null)),
                List.of(
                        new Problem("code", true, "Problem " + MARKUP, MARKUP),
                        new Problem("code", true, "The writer reports: Problem " + MARKUP, MARKUP)),
                Map.of("broker 1", MARKUP),
                "degraded",
                MARKUP,
                List.of(new TopicTraffic(MARKUP + 0, 2_500_000, 100)),
                new ByBroker(
                        List.of(),
                        List.of(new ByBroker.Row(
                                202,
                                102,
                                Map.of("pause", new Wait(100, 160, 155, 399, 1, 160.0)),
                                173.0,
                                MARKUP,
                                null))));
        return new Picture(
                MARKUP,
                List.of(MARKUP, "ledger"),
                MARKUP,
                3_000,
                List.of(
                        new Region("west:9092", standby, null, 3_000L),
                        new Region("east:9092", null, "Error " + MARKUP, 1_000L)),
                List.of(new Sample(1_000, 5L, 200L, 200L), new Sample(2_000, null, null, null)),
                List.of(new Entry(500, "west:9092", 1, MARKUP, "Summary " + MARKUP, MARKUP)));
    }

    private String render(Path dir) throws Exception {
        Optional<Path> chromium = Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(folder -> Path.of(folder, "chromium"))
                .filter(Files::isExecutable)
                .findFirst();
        assumeTrue(chromium.isPresent(), "Chromium is not installed");
        List<String> command = new ArrayList<>(List.of(
                chromium.get().toString(),
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + dir.resolve("profile"),
                "--virtual-time-budget=900",
                "--dump-dom",
                server.url()));
        if (System.getProperty("user.name").equals("root")) {
            command.add("--no-sandbox");
        }
        Path page = dir.resolve("page.html");
        Process browser = new ProcessBuilder(command)
                .redirectOutput(page.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            assertThat(browser.waitFor(2, TimeUnit.MINUTES)).isTrue();
        } finally {
            browser.destroyForcibly();
        }
        return Files.readString(page).replace(" class=\"\"", "");
    }

    private String request(String line, String host) throws IOException {
        URI url = URI.create(server.url());
        try (Socket socket = new Socket(url.getHost(), url.getPort())) {
            socket.getOutputStream()
                    .write((line + " HTTP/1.1\r\nHost: " + host + "\r\nConnection: close\r\n\r\n")
                            .getBytes(StandardCharsets.UTF_8));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
