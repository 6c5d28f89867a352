package io.twinlog.cli;

import io.twinlog.core.Refusal;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that name a cluster and a link. */
public final class ClusterOptions {
    @Option(
            names = "--bootstrap-server",
            required = true,
            paramLabel = "HOST:PORT,...",
            description = "The cluster to act on.")
    Addresses bootstrap;

    @Option(
            names = "--command-config",
            paramLabel = "FILE",
            description = "Kafka client settings, such as TLS and SASL.")
    @Nullable
    Path commandConfig;

    @Option(names = "--link", paramLabel = "NAME", description = "The link. May be left out where there is only one.")
    @Nullable
    String link;

    public @Nullable String link() {
        return link;
    }

    Remote connect() {
        return connect(bootstrap.list(), null);
    }

    /** To other addresses, with the same client settings unless others are given. */
    public Remote connect(List<String> addresses, @Nullable Path config) {
        return connect(addresses, config, null);
    }

    Remote connect(List<String> addresses, @Nullable Path config, @Nullable String unwantedCluster) {
        return new Remote(addresses, config == null ? commandConfig : config, unwantedCluster);
    }

    /** For a command that was given --all-links. */
    void checkNoLink() {
        if (link() != null) {
            throw new Refusal("--link and --all-links exclude each other; give one of them.");
        }
    }
}
