package io.twinlog.cli;

import io.twinlog.core.call.Operator.FollowFlip;
import io.twinlog.core.call.Operator.Progress;
import io.twinlog.core.call.Operator.StartFlip;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.report.FlipReport.Kind;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Orders a flip and reports its progress. The cluster drives it, so interrupting the command stops nothing. */
abstract class FlipCommand extends ClusterCommand {
    @Option(names = "--dry-run", description = "Report what would happen, and change nothing.")
    boolean dryRun;

    @Mixin
    Confirmation confirmation;

    abstract StartFlip order();

    abstract String question();

    @Override
    protected final void run(Remote cluster) throws InterruptedException {
        long readyNanos = System.nanoTime();
        cluster.greet();
        StartFlip order = order().after(Warmup.millisBefore(readyNanos), (System.nanoTime() - readyNanos) / 1_000_000);
        if (!dryRun) {
            confirmation.ask(question());
        }
        long startNanos = System.nanoTime();
        Progress progress = new FlipStart(cluster::insist).order(order);
        String told = "";
        FlipReport done;
        while ((done = progress.report()) == null) {
            if (!progress.activity().equals(told)) {
                told = progress.activity();
                output.progress("[%7s] %s".formatted(Text.time((System.nanoTime() - startNanos) / 1_000_000), told));
            }
            progress = cluster.insist(new FollowFlip(progress.link(), order.kind(), progress.generation()));
        }
        FlipReport report = done;
        output.result(FlipText.json(report), () -> FlipText.of(report));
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
        StartFlip order() {
            return new StartFlip(options.link(), Kind.SWITCHOVER, dryRun, timeout.toMillis(), false)
                    .abortingOpenTransactions(abortOpenTransactions);
        }

        @Override
        String question() {
            return "Pause writes briefly and make this cluster the writer?";
        }
    }

    @Command(
            name = "failover",
            description = "Make this cluster the writer without the other one. What had not arrived is lost.",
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

        @Override
        StartFlip order() {
            return new StartFlip(options.link(), Kind.FAILOVER, dryRun, 0, vouchPeerDead)
                    .deposingLiveWriter(deposeLiveWriter);
        }

        @Override
        String question() {
            return (vouchPeerDead ? "If the other cluster is alive, both will take writes. " : "")
                    + "Give up what has not arrived and make this cluster the writer?";
        }
    }

    @Command(
            name = "rejoin",
            description = "Make this old writer the standby, and return when it is promotable. "
                    + "Records that the new writer never got go to quarantine.",
            footer = {
                "  twinlog rejoin --bootstrap-server east-1:9092 --dry-run",
                "  twinlog rejoin --bootstrap-server east-1:9092"
            })
    static final class Rejoin extends FlipCommand {
        @Override
        StartFlip order() {
            return new StartFlip(options.link(), Kind.REJOIN, dryRun, 0, false);
        }

        @Override
        String question() {
            return "Move what the new writer never got to quarantine, and make this cluster the standby?";
        }
    }
}
