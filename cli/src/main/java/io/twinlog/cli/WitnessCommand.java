package io.twinlog.cli;

import io.twinlog.client.Endpoint;
import io.twinlog.client.SettingsFile;
import io.twinlog.witness.TlsSettings;
import io.twinlog.witness.WitnessServer;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "witness",
        description = "Run a witness, at a third site, until interrupted. It holds no messages and needs no disk.",
        footer = {"  twinlog witness", "  twinlog witness --listen 0.0.0.0:9470 --config witness.properties"})
final class WitnessCommand extends BaseCommand {
    @Option(
            names = "--listen",
            defaultValue = "127.0.0.1:9470",
            paramLabel = "HOST:PORT",
            description = "Where to listen (${DEFAULT-VALUE}). Beyond loopback it needs mutual TLS.")
    Endpoint listen;

    @Option(names = "--config", paramLabel = "FILE", description = "TLS settings, reread while it runs.")
    @Nullable
    Path config;

    @Override
    protected void run() throws InterruptedException {
        try (WitnessServer server = WitnessServer.start(
                new InetSocketAddress(listen.host(), listen.port()),
                () -> config == null
                        ? Map.of()
                        : SettingsFile.checked(config, TlsSettings.SERVER_NAMES, key -> false))) {
            output.result(Map.of("url", server.url()), () -> "The witness listens at " + server.url());
            Thread.currentThread().join();
        }
    }
}
