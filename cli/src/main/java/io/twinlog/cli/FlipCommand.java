package io.twinlog.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Operator.FollowFlip;
import io.twinlog.core.call.Operator.Progress;
import io.twinlog.core.call.Operator.StartFlip;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkStatus;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.report.FlipReport.Kind;
import io.twinlog.core.report.Problem;
import io.twinlog.core.store.Json;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Orders a flip and reports its progress. The cluster drives it, so interrupting the command stops nothing. */
abstract class FlipCommand extends ClusterCommand {
    private static final Duration LOOK_EVERY = Duration.ofSeconds(2);

    @Option(names = "--dry-run", description = "Report what would happen, and change nothing.")
    boolean dryRun;

    @Mixin
    Confirmation confirmation;

    @Option(names = "--all-links", description = "Every link for which this cluster needs it, at once.")
    boolean allLinks;

    @Option(
            names = "--await-yes",
            description =
                    "For scripts: start and connect now, and give the order when the line 'yes' comes on standard input.")
    boolean awaitYes;

    private final List<String> leftBehind = new CopyOnWriteArrayList<>();

    abstract StartFlip order(@Nullable String link);

    /** @param cluster its name */
    abstract String question(String cluster);

    @Override
    final boolean takesAllLinks() {
        return true;
    }

    @Override
    protected final void run(Remote cluster) throws InterruptedException {
        if (allLinks) {
            options.checkNoLink();
        }
        long readyNanos = System.nanoTime();
        cluster.greet();
        // What came before an answer is no part of the flip.
        boolean waits = awaitYes || (!dryRun && confirmation.asks());
        long startMs = waits ? 0 : Warmup.millisBefore(readyNanos);
        long connectMs = waits ? 0 : (System.nanoTime() - readyNanos) / 1_000_000;
        if (awaitYes) {
            output.progress(situation(cluster) + "Ready; waiting for the line 'yes' on standard input.");
            Confirmation.awaitYes();
        } else if (!dryRun) {
            confirmation.ask(() -> situation(cluster) + question(cluster.name()));
        }
        if (allLinks) {
            RegionFlip region = RegionFlip.of(
                    cluster,
                    order(null).kind(),
                    link -> flip(cluster, order(link).after(startMs, connectMs).withTheRest(), link + ": "));
            print(cluster, Json.TEXT.valueToTree(region.json(cluster)), () -> region.text(cluster));
            failIf(region.failed());
        } else {
            FlipReport report = flip(cluster, order(options.link()).after(startMs, connectMs), "");
            print(
                    cluster,
                    FlipText.json(report).put("cluster_name", cluster.name()),
                    () -> FlipText.of(report, cluster.subject()));
        }
    }

    /** A switchover's dry run also names the changes that this standby refuses only until it is the writer. */
    private void print(Remote cluster, ObjectNode json, Supplier<String> flips) {
        if (!leftBehind.isEmpty()) {
            json.set("left_behind", Json.TEXT.valueToTree(leftBehind));
        }
        Supplier<String> text = () -> flips.get() + FlipText.leftBehind(leftBehind);
        if (!dryRun || order(null).kind() != Kind.SWITCHOVER) {
            output.result(json, text);
            return;
        }
        List<Problem> problems = LinkStatuses.ask(cluster, options.link()).all().stream()
                .flatMap(status -> status.problems().stream())
                .filter(problem -> problem.code().equals(Problem.REFUSED_CHANGES))
                .toList();
        json.set("problems", Json.TEXT.valueToTree(problems));
        output.result(
                json, () -> text.get() + StatusText.section(StatusText.problems(problems, Integer.MAX_VALUE, "")));
    }

    /** So that a command to the wrong cluster shows before it is confirmed. */
    private String situation(Remote cluster) {
        List<Link> links = allLinks
                ? cluster.ask(new Operator.ListLinks()).links()
                : List.of(cluster.ask(new Operator.DescribeLink(options.link())).link());
        return links.stream()
                .map(link -> "Link '%s': %s is %s; the other cluster is %s.\n"
                        .formatted(
                                link.name(),
                                cluster.name(),
                                link.phase().role().replaceFirst("writer|standby", "the $0"),
                                cluster.peerName(link)))
                .collect(Collectors.joining());
    }

    private FlipReport flip(Remote cluster, StartFlip order, String prefix) throws InterruptedException {
        long startNanos = System.nanoTime();
        Consumer<String> tell = line -> output.progress(
                "[%7s] %s%s".formatted(Text.time((System.nanoTime() - startNanos) / 1_000_000), prefix, line));
        FlipStart.Cluster patient = new FlipStart.Cluster() {
            @Override
            public <R> R insist(Call<R> call) throws InterruptedException {
                return cluster.insist(call, tell);
            }
        };
        Progress progress = new FlipStart(patient).order(order);
        leftBehind.addAll(progress.leftBehind());
        String told = "";
        FlipReport done;
        while ((done = progress.report()) == null) {
            if (!progress.activity().equals(told)) {
                told = progress.activity();
                tell.accept(told);
            }
            progress = patient.insist(new FollowFlip(progress.link(), order.kind(), progress.generation()));
        }
        if (order.kind() == Kind.REJOIN && !dryRun) {
            awaitCaughtUp(cluster, done.link(), tell);
        }
        return done;
    }

    private static void awaitCaughtUp(Remote cluster, String link, Consumer<String> tell) throws InterruptedException {
        CatchingUp backlog = new CatchingUp(System.nanoTime());
        Optional<String> left;
        while ((left = backlog.after(status(cluster, link), System.nanoTime())).isPresent()) {
            tell.accept(left.get());
            Thread.sleep(LOOK_EVERY.toMillis());
        }
    }

    /** The rejoin has succeeded, so a broker that fails just now does not fail the command. */
    private static @Nullable LinkStatus status(Remote cluster, String link) {
        try {
            return cluster.ask(new Operator.Status(link));
        } catch (NoAnswer | Refusal e) {
            return null;
        }
    }

    @Command(
            name = "switchover",
            description = "Make this cluster the writer, losing nothing. Both clusters must be up.",
            footer = {
                "  twinlog switchover --bootstrap-server west-1:9092 --dry-run",
                "  twinlog switchover --bootstrap-server west-1:9092 --timeout 5s"
            })
    static final class Switchover extends FlipCommand {
        @Option(
                names = "--timeout",
                defaultValue = "30s",
                paramLabel = "TIME",
                description = "The longest pause of writes, after which the old writer reopens (${DEFAULT-VALUE}).")
        Duration timeout;

        @Option(
                names = "--abort-open-transactions",
                description = "Abort the transactions that are open, as a failover does. By default they go on.")
        boolean abortOpenTransactions;

        @Override
        StartFlip order(@Nullable String link) {
            return new StartFlip(link, Kind.SWITCHOVER, dryRun, timeout.toMillis(), false)
                    .abortingOpenTransactions(abortOpenTransactions);
        }

        @Override
        String question(String cluster) {
            return "Pause writes briefly and make " + cluster + " the writer?";
        }
    }

    @Command(
            name = "failover",
            description =
                    "Make this cluster the writer without the other one. On an 'async' link, what had not arrived is lost.",
            footer = {
                "  twinlog failover --bootstrap-server west-1:9092 --dry-run",
                "  twinlog failover --bootstrap-server west-1:9092"
            })
    static final class Failover extends FlipCommand {
        @Option(
                names = "--vouch-peer-dead",
                description = "Go ahead without the witness, on your word that the other cluster is dead. "
                        + "If it is not, both take writes.")
        boolean vouchPeerDead;

        @Option(
                names = "--depose-live-writer",
                description = "Go ahead although the writer is still renewing its lease, as behind a cut line. "
                        + "It is stopped first, and all that it has not mirrored is lost.")
        boolean deposeLiveWriter;

        @Option(
                names = "--accept-loss",
                description = "Fail a 'sync' link over although that may lose acknowledged writes.")
        boolean acceptLoss;

        @Override
        StartFlip order(@Nullable String link) {
            return new StartFlip(link, Kind.FAILOVER, dryRun, 0, vouchPeerDead)
                    .deposingLiveWriter(deposeLiveWriter)
                    .acceptingLoss(acceptLoss);
        }

        @Override
        String question(String cluster) {
            return (vouchPeerDead ? "If the other cluster is alive, both will take writes. " : "")
                    + "Give up what has not arrived and make " + cluster + " the writer?";
        }
    }

    @Command(
            name = "rejoin",
            description = "Make this old writer the standby, and return when it is promotable and has caught up. "
                    + "Records that the new writer never got go to quarantine.",
            footer = {
                "  twinlog rejoin --bootstrap-server east-1:9092 --dry-run",
                "  twinlog rejoin --bootstrap-server east-1:9092"
            })
    static final class Rejoin extends FlipCommand {
        @Override
        StartFlip order(@Nullable String link) {
            return new StartFlip(link, Kind.REJOIN, dryRun, 0, false);
        }

        @Override
        String question(String cluster) {
            return "Move what the new writer never got to quarantine, and make " + cluster + " the standby?";
        }
    }
}
