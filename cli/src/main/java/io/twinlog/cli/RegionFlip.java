package io.twinlog.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.ErrorCode;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Operator;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkStatus;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.report.FlipReport.Kind;
import io.twinlog.core.report.Problem;
import io.twinlog.core.store.Json;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One flip of all of a cluster's links. They flip side by side, and one that is refused holds up no other. */
record RegionFlip(List<Outcome> outcomes) {
    /** Healthy links' loss windows begin this close together. */
    private static final long CLOSE_MS = 1000;

    interface Flip {
        FlipReport of(String link) throws InterruptedException;
    }

    /** With neither a report nor an error, the link needed no flip. */
    record Outcome(String link, @Nullable FlipReport report, Twinlog.@Nullable Failure error) {}

    static List<Link> links(Remote cluster) {
        List<Link> links = cluster.ask(new Operator.ListLinks()).links();
        if (links.isEmpty()) {
            throw new Refusal("This cluster has no link; make one with 'twinlog link create'.");
        }
        return links;
    }

    static RegionFlip of(Remote cluster, Kind kind, Flip flip) {
        return new RegionFlip(Futures.await(Futures.all(links(cluster).stream()
                .map(link -> CompletableFuture.supplyAsync(
                        () -> attempt(cluster, kind, flip, link), work -> new Thread(work, link.name()).start()))
                .toList())));
    }

    /** A link that this cluster writes is tried too: the command may be a repeat, or the cluster deposed without knowing. */
    private static Outcome attempt(Remote cluster, Kind kind, Flip flip, Link link) {
        try {
            return new Outcome(link.name(), flip.of(link.name()), null);
        } catch (Refusal e) {
            RuntimeException failure = link.state().inOffice() ? unlessWriting(cluster, kind, link, e) : e;
            return new Outcome(link.name(), null, failure == null ? null : Twinlog.explain(failure));
        } catch (NoAnswer | InterruptedException e) {
            return new Outcome(link.name(), null, Twinlog.explain(e));
        }
    }

    /** Null if the link needs no flip. Its stored phase cannot tell that, since it takes writes only under a lease. */
    private static @Nullable RuntimeException unlessWriting(Remote cluster, Kind kind, Link link, Refusal refusal) {
        LinkStatus status;
        try {
            status = cluster.ask(new Operator.Status(link.name()));
        } catch (Refusal | NoAnswer e) {
            return e;
        }
        for (Problem problem : status.problems()) {
            if (problem.code().equals("no-lease")) {
                return new Refusal(
                        ErrorCode.NOT_READY, refusal.getMessage() + " " + problem.text() + " " + problem.remedy());
            }
        }
        return status.writes() && (kind != Kind.REJOIN || status.peerRole() != null) ? null : refusal;
    }

    boolean failed() {
        return outcomes.stream().anyMatch(outcome -> outcome.error() != null);
    }

    ObjectNode json(Remote cluster) {
        ObjectNode json = Json.TEXT.createObjectNode().put("cluster_name", cluster.name());
        var links = json.putArray("links");
        for (Outcome outcome : outcomes) {
            FlipReport report = outcome.report();
            if (report != null) {
                links.add(FlipText.json(report));
            } else if (outcome.error() != null) {
                links.addObject()
                        .put("link", outcome.link())
                        .setAll(Json.TEXT.<ObjectNode>valueToTree(outcome.error()));
            } else {
                links.addObject().put("link", outcome.link()).put("unchanged", true);
            }
        }
        return json;
    }

    /** A commit waits only for its own link, so each of these may have lost results of another link's groups. */
    private String laggards() {
        Map<String, Long> keptUntilMs = new TreeMap<>();
        for (Outcome outcome : outcomes) {
            FlipReport report = outcome.report();
            FlipReport.LossWindow window = report == null ? null : report.lossWindow();
            if (window != null && !Objects.requireNonNull(report).lossless()) {
                keptUntilMs.put(outcome.link(), Objects.requireNonNullElse(window.fromMs(), 0L));
            } else if (outcome.error() == null) {
                keptUntilMs.put(outcome.link(), Long.MAX_VALUE);
            }
        }
        long latestMs = keptUntilMs.values().stream().reduce(0L, Math::max);
        return keptUntilMs.entrySet().stream()
                .filter(link -> latestMs - link.getValue() > CLOSE_MS)
                .map(link ->
                        ("Link '%s' may be behind another. A pipeline without transactions that writes its topics from"
                                        + " another link's group will not redo lost results; replay them after the rejoin.\n\n")
                                .formatted(link.getKey()))
                .collect(Collectors.joining());
    }

    /** Failures come last, where they stay on the screen. */
    String text(Remote cluster) {
        return laggards()
                + outcomes.stream()
                        .sorted(Comparator.comparing(outcome -> outcome.error() != null))
                        .map(outcome -> {
                            if (outcome.report() != null) {
                                return FlipText.of(outcome.report(), cluster.subject())
                                        .stripTrailing();
                            }
                            return outcome.error() == null
                                    ? "%s goes on writing link '%s'.".formatted(cluster.subject(), outcome.link())
                                    : "FAILED for link '%s': %s"
                                            .formatted(
                                                    outcome.link(),
                                                    outcome.error().error());
                        })
                        .collect(Collectors.joining("\n\n"));
    }
}
