package io.twinlog.cli;

import io.twinlog.cli.verify.Share;
import io.twinlog.cli.verify.Verdict;
import io.twinlog.cli.verify.Verifier;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Operator.DescribeLink;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.NameFilter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "verify",
        description =
                "Compare the two clusters' leaders' logs byte for byte, also under traffic. It reads no follower. Exits with 1 on a difference.",
        footer = {
            "  twinlog verify --bootstrap-server west-1:9092",
            "  twinlog verify --bootstrap-server west-1:9092 --since 15m --share 1/8",
            "  twinlog verify --bootstrap-server west-1:9092 --peer-bootstrap-server east-1:9092 --topics 'orders.*'"
        })
final class VerifyCommand extends EachLinkCommand {
    private static final int ROWS = 20;

    @Mixin
    PeerOptions peerOptions;

    @Option(
            names = "--topics",
            paramLabel = "REGEX",
            defaultValue = ".*",
            description = "Only these of the link's topics.")
    List<String> topics;

    @Option(
            names = "--wait",
            defaultValue = "10s",
            paramLabel = "TIME",
            description =
                    "How long a copy that is behind may stand still before that is a difference (${DEFAULT-VALUE}).")
    Duration wait;

    @Option(
            names = "--since",
            paramLabel = "TIME",
            description = "Only from the first record with a timestamp this recent, such as 15m.")
    @Nullable
    Duration since;

    @Option(
            names = "--share",
            paramLabel = "K/N",
            defaultValue = "1/1",
            converter = Share.Converter.class,
            description = "Only the Kth of N shares of the partitions, so that N machines can do the whole.")
    Share share;

    @Override
    Result run(Remote cluster, @Nullable String name) throws InterruptedException {
        NameFilter chosen = new NameFilter(topics, List.of());
        Operator.LinkInfo info = cluster.ask(new DescribeLink(name));
        LinkSpec link = info.link().spec();
        try (Remote peer = peerOptions.connect(cluster, link, options)) {
            Verdict verdict = new Verifier(cluster, peer, link.peerClusterId(), output::progress)
                    .verify(
                            new Verifier.Scope(
                                    topic -> link.coversTopic(topic) && chosen.matches(topic),
                                    () -> listed(info, peer),
                                    share,
                                    since == null ? null : System.currentTimeMillis() - since.toMillis(),
                                    info.link().state().inOffice()),
                            wait);
            if (!chosen.equals(NameFilter.ALL)
                    && verdict.partitions() == 0
                    && info.topics().stream().noneMatch(topic -> chosen.matches(topic.name()))) {
                throw new Refusal("No topic of link '%s' matches --topics; 'twinlog link describe' lists its topics."
                        .formatted(link.name()));
            }
            failIf(!verdict.identical());
            return new Result(verdict, () -> text(verdict));
        }
    }

    @Override
    void checkAllLinks() {
        if (!topics.equals(List.of(".*"))) {
            throw new Refusal("--topics chooses among one link's topics; give --link with it.");
        }
    }

    /** A standby may not have the writer's newest topics yet. */
    private static List<LocalCluster.Topic> listed(Operator.LinkInfo here, Remote peer) {
        return here.link().state().inOffice()
                ? here.topics()
                : Stream.concat(
                                here.topics().stream(),
                                peer.ask(new DescribeLink(here.link().name())).topics().stream())
                        .toList();
    }

    private String text(Verdict verdict) {
        String compared = "Compared %s (%s) in %s.\n"
                .formatted(
                        Text.count(verdict.offsets(), "offset"),
                        Text.count(verdict.bytes(), "byte"),
                        Text.count(verdict.partitions(), "partition"));
        String compacted = verdict.compactedRecords() == 0
                ? ""
                : "One cluster has compacted away %s that the other still has.\n"
                        .formatted(Text.count(verdict.compactedRecords(), "record"));
        return compared
                + compacted
                + (verdict.identical()
                        ? (since == null && share.of() == 1
                                ? "The leaders' logs are the same."
                                : "That part of the leaders' logs is the same.")
                        : "The logs DIFFER in "
                                + Text.count(verdict.differences().size(), "partition") + ":\n")
                + Text.table(
                        verdict.differences(),
                        ROWS,
                        found -> List.of(
                                found.topic() + "-" + found.partition(),
                                Objects.toString(found.offset(), "-"),
                                found.reason()),
                        "PARTITION",
                        "OFFSET",
                        "DIFFERENCE");
    }
}
