package io.twinlog.cli;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.FirstCopyCalls;
import io.twinlog.core.call.Operator;
import io.twinlog.core.mirror.FirstCopy;
import io.twinlog.core.report.LinkStatus;
import java.time.Duration;
import java.util.function.Consumer;

/** Takes the topics whose first copy is unfinished out of a link, before its switchover. */
final class FirstCopiesLeft {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final int NAMES = 8;

    private FirstCopiesLeft() {}

    /** Returns the link's name, since it may no longer be the only one. */
    static String in(Remote cluster, Operator.StartFlip order, Consumer<String> tell) throws InterruptedException {
        String link =
                cluster.ask(new Operator.DescribeLink(order.link())).link().name();
        if (!cluster.ask(new Operator.Status(link)).has(FirstCopy.PROBLEM)) {
            return link;
        }
        FirstCopyCalls.Left left = cluster.order(new FirstCopyCalls.LeaveFirstCopies(link, order.dryRun()));
        if (left.link() == null) {
            return link;
        }
        String moved =
                "%s with the old writer, in the new link '%s'".formatted(Text.some(left.topics(), NAMES), left.link());
        if (order.dryRun()) {
            throw new Refusal("The switchover would leave " + moved + "; a dry run cannot check the rest before that.");
        }
        tell.accept("left " + moved + "; switch that over once it is promotable");
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!isReady(cluster.ask(new Operator.Status(link))) && deadline - System.nanoTime() > 0) {
            Thread.sleep(PAUSE.toMillis());
        }
        return link;
    }

    private static boolean isReady(LinkStatus status) {
        return status.promotable() && !status.has(FirstCopy.PROBLEM);
    }
}
