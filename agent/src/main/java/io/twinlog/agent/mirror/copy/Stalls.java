package io.twinlog.agent.mirror.copy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.mirror.writer.SourceLogs;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/** Asks the writer about copies that are behind and get nothing. A batch whose length is damaged gives no error. */
public final class Stalls {
    public static final Duration EVERY = Duration.ofSeconds(3);

    private final Broker broker;
    private final Map<Copy, Long> lastEnds = new WeakHashMap<>();

    public Stalls(Broker broker) {
        this.broker = broker;
    }

    /** Blocks. */
    public void inspect(Link link, Collection<Copy> copies) {
        Map<Integer, Map<Tap, Sources.Route>> bySource = new HashMap<>();
        for (Copy copy : copies) {
            Tap tap = copy.tap();
            if (tap != null && tap.isLive() && copy.isBehind() && tap.feed().isAnswering()) {
                Long end = copy.leader.log().logEndOffset();
                if (end.equals(lastEnds.put(copy, end))) {
                    bySource.computeIfAbsent(tap.route().leader(), source -> new LinkedHashMap<>())
                            .put(tap, tap.route());
                }
            }
        }
        for (Map<Tap, Sources.Route> routes : bySource.values()) {
            Iterator<SourceLogs.@Nullable SourceLog> logs = Sources.describe(
                            broker, link.spec(), routes, tap -> tap.copy().leader)
                    .logs()
                    .iterator();
            for (Tap tap : routes.keySet()) {
                SourceLogs.SourceLog source = logs.next();
                if (source != null && source.damagedNear() != null) {
                    tap.release(null);
                }
            }
        }
    }
}
