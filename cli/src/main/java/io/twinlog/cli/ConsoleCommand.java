package io.twinlog.cli;

import io.twinlog.cli.console.ConsoleServer;
import io.twinlog.cli.console.Watch;
import io.twinlog.client.Endpoint;
import io.twinlog.core.call.Operator.DescribeLink;
import io.twinlog.core.link.LinkSpec;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "console",
        description = "Serve a read-only status page of both clusters, until interrupted.",
        footer = "  twinlog console --bootstrap-server west-1:9092")
final class ConsoleCommand extends ClusterCommand {
    @Option(
            names = "--listen",
            defaultValue = "127.0.0.1:9471",
            paramLabel = "HOST:PORT",
            description = "Where to listen (${DEFAULT-VALUE}). The page has no login: whoever reaches it can read it.")
    Endpoint listen;

    @Mixin
    PeerOptions peerOptions;

    @Override
    protected void run(Remote cluster) throws InterruptedException {
        LinkSpec link = cluster.ask(new DescribeLink(options.link())).link().spec();
        try (Remote peer = peerOptions.connect(cluster, link, options);
                Watch watch = new Watch(link, cluster, peer);
                ConsoleServer server = new ConsoleServer(listen, watch::picture)) {
            output.result(Map.of("url", server.url()), () -> "The console is at " + server.url());
            Thread.currentThread().join();
        }
    }
}
