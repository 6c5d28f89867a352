package io.twinlog.cli;

import io.twinlog.cli.console.ConsoleServer;
import io.twinlog.cli.console.Picture;
import io.twinlog.cli.console.Watch;
import io.twinlog.client.Endpoint;
import io.twinlog.core.call.Operator.DescribeLink;
import io.twinlog.core.call.Operator.ListLinks;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "console",
        description = "Serve a read-only status page of both clusters for each link, until interrupted.",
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
        List<LinkSpec> links = links(cluster);
        List<String> names = links.stream().map(LinkSpec::name).toList();
        List<Watch> watches = new ArrayList<>();
        Map<String, Supplier<Picture>> pictures = new LinkedHashMap<>();
        try {
            for (LinkSpec link : links) {
                Watch watch = new Watch(link, names, cluster, peerOptions.connect(cluster, link, options));
                watches.add(watch);
                pictures.put(link.name(), watch::picture);
            }
            try (ConsoleServer server = new ConsoleServer(listen, pictures)) {
                output.result(Map.of("url", server.url()), () -> "The console is at " + server.url());
                Thread.currentThread().join();
            }
        } finally {
            watches.forEach(Watch::close);
        }
    }

    private List<LinkSpec> links(Remote cluster) {
        List<Link> all = options.link() == null ? cluster.ask(new ListLinks()).links() : List.of();
        return all.isEmpty()
                ? List.of(cluster.ask(new DescribeLink(options.link())).link().spec())
                : all.stream().map(Link::spec).toList();
    }
}
