package io.twinlog.cli;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.LinkChecks;
import io.twinlog.core.call.Operator;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Topics in their first copy cannot flip, and must not hold up the rest. So a switchover leaves them on the old writer. */
final class JoiningTopics {
    /** For a first copy that is about to end. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private static final Duration RECHECK = Duration.ofMillis(250);
    private static final int NAMES = 8;

    private JoiningTopics() {}

    /** Takes them and their groups out of the link again, and returns their names. */
    static List<String> withdraw(Remote standby, @Nullable String name, boolean dryRun, Consumer<String> tell)
            throws InterruptedException {
        long deadline = System.nanoTime() + (dryRun ? 0 : PATIENCE.toNanos());
        Link link = standby.insist(new Operator.DescribeLink(name), tell).link();
        while (isHeldUp(link) && deadline - System.nanoTime() > 0) {
            Thread.sleep(RECHECK.toMillis());
            link = standby.insist(new Operator.DescribeLink(name), tell).link();
        }
        if (!isHeldUp(link)) {
            return List.of();
        }
        LinkSpec spec = link.spec();
        NameFilter topics = spec.earlier().get(0);
        NameFilter groups = spec.earlierGroups();
        if (groups == null || !spec.isWithdrawnBy(topics, groups)) {
            throw new Refusal("Topics are joining link '" + link.name() + "', which has been changed otherwise since;"
                    + " wait for their first copy, or take them out again with 'twinlog link alter'.");
        }
        var alter = new Operator.AlterLink(link.name(), topics, groups, null, null, null, null, null, null, null);
        LinkChecks.Preview preview = standby.ask(new LinkChecks.PreviewAlter(alter));
        if (!preview.inUse().isEmpty()) {
            throw new Refusal("Topics that are still joining link '" + link.name() + "' would stay behind, but "
                    + Text.some(preview.inUse(), 3)
                    + "; wait for their first copy, or take them out with 'twinlog link alter --drop-in-use'.");
        }
        if (!dryRun) {
            tell.accept("taking the topics that are still being copied out of the link");
            standby.order(alter);
        }
        return preview.droppedTopics();
    }

    private static boolean isHeldUp(Link link) {
        return link.phase() == Phase.FOLLOWING && link.spec().hasJoining() && !link.spec().paused();
    }

    static String text(List<String> topics) {
        return topics.isEmpty()
                ? ""
                : "\nLEFT BEHIND, since their first copy had not ended: " + Text.some(topics, NAMES)
                        + ". They are in no link, and stay on the old writer with the groups that were added with them.";
    }
}
