package io.twinlog.cli;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Operator;
import io.twinlog.core.link.LinkSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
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

    /** @param cluster the one that holds the link */
    public Remote connect(Remote cluster, LinkSpec link, ClusterOptions local) {
        return bootstrap == null
                ? local.connect(addresses(cluster, link), commandConfig, cluster.clusterId())
                : local.connect(bootstrap.list(), commandConfig);
    }

    /** The brokers at a link's own addresses may be down, or long gone. */
    private static List<String> addresses(Remote cluster, LinkSpec link) {
        try {
            List<String> learned =
                    cluster.ask(new Operator.LocatePeer(link.name())).brokers();
            return Stream.concat(link.peerBootstrap().stream(), learned.stream())
                    .distinct()
                    .toList();
        } catch (NoAnswer | Refusal ofAnOlderRelease) {
            return link.peerBootstrap();
        }
    }
}
