package io.twinlog.agent.mirror.copy;

import io.twinlog.core.link.Link;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs when the last of an old writer's copies on this broker passed each step of its rejoin. For one thread. */
final class TurnTimes {
    private static final Logger LOG = LoggerFactory.getLogger(TurnTimes.class);

    private final Map<String, Long> reachedMs = new LinkedHashMap<>();
    private boolean watching;
    private long beganNanos;

    void look(Link link, Collection<Copy> copies, long nowNanos) {
        boolean rejoins = link.state().justHandedOver() || link.state().hasRejoinOrder();
        if (!rejoins && !watching) {
            return;
        }
        beganNanos = watching ? beganNanos : nowNanos;
        long ms = TimeUnit.NANOSECONDS.toMillis(nowNanos - beganNanos);
        List<Copy> topics = copies.stream().filter(copy -> copy.shadow == null).toList();
        List<Copy> shadows = copies.stream().filter(copy -> copy.shadow != null).toList();
        note("raised", topics, copy -> LinkMirror.isInBand(link, copy), ms);
        note("aligned", topics, copy -> copy.tap() != null, ms);
        note("shadows_aligned", shadows, copy -> copy.tap() != null, ms);
        note("shadows_renewed", shadows, copy -> !copy.isStale(copy.leader.broker(), link), ms);
        watching = rejoins;
        if (!rejoins) {
            LOG.info(
                    "Mirror times: link={} generation={} copies={} reachedMs={}",
                    link.name(),
                    link.generation(),
                    copies.size(),
                    reachedMs);
        }
    }

    private void note(String step, List<Copy> copies, Predicate<Copy> passed, long ms) {
        if (!reachedMs.containsKey(step) && !copies.isEmpty() && copies.stream().allMatch(passed)) {
            reachedMs.put(step, ms);
        }
    }
}
