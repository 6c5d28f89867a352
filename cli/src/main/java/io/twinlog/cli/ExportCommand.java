package io.twinlog.cli;

import io.twinlog.core.call.ClusterNames;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.ReadPeerLinks;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

@Command(
        name = "export",
        description = "Print the links as YAML, for 'link apply'. It does not say which cluster writes.",
        footer = "  twinlog link export --bootstrap-server east-1:9092 > links.yaml")
final class ExportCommand extends ClusterCommand {
    @Override
    protected void run(Remote cluster) {
        List<LinkEntry> entries = entries(
                cluster,
                options.link() == null
                        ? cluster.ask(new Operator.ListLinks()).links()
                        : List.of(cluster.ask(new Operator.DescribeLink(options.link()))
                                .link()));
        entries.stream()
                .filter(entry ->
                        !entry.clusters().values().stream().allMatch(one -> one.containsKey(LinkEntry.WITNESS)))
                .forEach(entry -> output.progress(
                        "The other cluster of link '%s' has not answered, so the addresses that it dials are left out."
                                .formatted(entry.link())));
        output.result(LinkFile.document(entries), () -> LinkFile.text(entries));
    }

    static List<LinkEntry> entries(Remote cluster, List<Link> links) {
        ClusterNames.Named names = cluster.ask(new ClusterNames.ReadNames());
        Map<UUID, LinkSpec> peers = cluster.ask(new ReadPeerLinks()).links().stream()
                .collect(Collectors.toMap(link -> link.spec().id(), Link::spec));
        return links.stream()
                .map(link -> LinkEntry.of(link.spec(), peers.get(link.spec().id()), names))
                .toList();
    }
}
