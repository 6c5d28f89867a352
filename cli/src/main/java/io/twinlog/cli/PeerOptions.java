package io.twinlog.cli;

import io.twinlog.core.link.LinkSpec;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of commands that also read the other cluster. */
public final class PeerOptions {
    @Option(
            names = "--peer-bootstrap-server",
            paramLabel = "HOST:PORT,...",
            description = "The other cluster, if you cannot reach it at the link's address.")
    @Nullable
    Addresses bootstrap;

    @Option(
            names = "--peer-command-config",
            paramLabel = "FILE",
            description = "Client settings for the other cluster, if not those of --command-config.")
    @Nullable
    Path commandConfig;

    public Remote connect(LinkSpec link, ClusterOptions local) {
        return local.connect(bootstrap == null ? link.peerBootstrap() : bootstrap.list(), commandConfig);
    }
}
