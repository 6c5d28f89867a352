package io.twinlog.agent.mirror.cut;

import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.mirror.copy.Tap;
import io.twinlog.agent.mirror.cut.ConfirmedStarts.Confirmed;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/** Takes back the {@link ConfirmedStarts} that the writer never applied, so that no later flip deletes records which it still serves. */
public final class UnappliedStarts {
    /** Longer than a request waits on the writer. */
    private static final Duration PATIENCE = Duration.ofSeconds(75);

    private final Map<Copy, Seen> seen = new WeakHashMap<>();

    private record Seen(Confirmed note, int sourceEpoch, long nanos) {}

    /** Blocks. For one thread. */
    public void tidy(Link link, Collection<Copy> copies) {
        for (Copy copy : link.phase() == Phase.FOLLOWING ? copies : List.<Copy>of()) {
            ConfirmedStarts.stored(copy.leader.broker().view(), link, copy.leader)
                    .ifPresent(note -> review(link, copy, note));
        }
    }

    private void review(Link link, Copy copy, Confirmed note) {
        Tap tap = copy.tap();
        Seen now =
                new Seen(note, tap == null || !tap.isLive() ? -1 : tap.route().sourceEpoch(), System.nanoTime());
        Seen first = seen.merge(copy, now, (earlier, later) -> earlier.note().equals(note) ? earlier : later);
        // A request ends with the leader that had it.
        boolean ended = now.sourceEpoch() != first.sourceEpoch() || now.nanos() - first.nanos() > PATIENCE.toNanos();
        long start = copy.heardStart().orElse(Long.MAX_VALUE);
        if (ended && start < note.start().offset() && copy.leader.leads()) {
            ConfirmedStarts.lower(link, copy.leader, note, start);
        }
    }
}
