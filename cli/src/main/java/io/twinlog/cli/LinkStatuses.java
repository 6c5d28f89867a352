package io.twinlog.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Operator;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkStatus;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.Problem;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The status of the link that was named, or else of each of a cluster's links, with the worst first. */
record LinkStatuses(Remote cluster, List<LinkStatus> all) {
    static LinkStatuses ask(Remote cluster, @Nullable String link) {
        List<Link> links = link == null ? cluster.ask(new Operator.ListLinks()).links() : List.of();
        if (links.size() < 2) {
            return new LinkStatuses(cluster, List.of(cluster.ask(new Operator.Status(link))));
        }
        List<LinkStatus> all = Futures.await(Futures.all(links.stream()
                .map(one -> CompletableFuture.supplyAsync(
                        () -> cluster.ask(new Operator.Status(one.name())), work -> new Thread(work).start()))
                .toList()));
        return new LinkStatuses(
                cluster,
                all.stream()
                        .sorted(Comparator.comparing(
                                status -> status.problems().stream().noneMatch(Problem::blocking)))
                        .toList());
    }

    /** Several go in a list {@code links}, with what each would have alone. */
    void print(Output output, Function<LinkStatus, ObjectNode> json, Function<LinkStatus, String> text) {
        List<ObjectNode> each = all.stream()
                .map(status -> json.apply(status)
                        .put("cluster_name", cluster.name())
                        .put("writer_name", writer(status))
                        .put("peer_name", cluster.nameOf(status.peerClusterId())))
                .toList();
        output.result(
                each.size() == 1 ? each.get(0) : Map.of("links", each),
                () -> overview()
                        + all.stream()
                                .map(status -> named(status, text.apply(status)))
                                .collect(Collectors.joining("\n")));
    }

    /** Their writers may differ. */
    private String overview() {
        return all.size() < 2
                ? ""
                : Text.table(
                                all,
                                Integer.MAX_VALUE,
                                status -> List.of(
                                        status.link(),
                                        Objects.requireNonNullElse(writer(status), "none known"),
                                        status.generation(),
                                        status.protection(),
                                        status.problems().stream()
                                                .filter(Problem::blocking)
                                                .count()),
                                "LINK",
                                "WRITER",
                                "GENERATION",
                                "PROTECTION",
                                "BLOCKING PROBLEMS")
                        + "\n";
    }

    private @Nullable String writer(LinkStatus status) {
        if (status.writes()) {
            return cluster.name();
        }
        return Phase.WRITING.role().equals(status.peerRole()) ? cluster.nameOf(status.peerClusterId()) : null;
    }

    private String named(LinkStatus status, String text) {
        String peer = cluster.nameOf(status.peerClusterId());
        return text.replace(
                        "': this cluster is ",
                        cluster.isNamed() ? "': " + cluster.name() + " is " : "': this cluster is ")
                .replace(
                        "Other cluster: ",
                        peer.equals(status.peerClusterId()) ? "Other cluster: " : "Other cluster (" + peer + "): ");
    }
}
