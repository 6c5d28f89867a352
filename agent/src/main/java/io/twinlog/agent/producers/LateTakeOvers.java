package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.History;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.Problem;
import io.twinlog.core.sync.Names;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Reports the transactional IDs whose take-over a failover lost, and whose earlier instance came first. Until the later one
 * came, nothing told the earlier one from a live producer, so it may have committed.
 */
final class LateTakeOvers {
    private static final String KIND = "late-take-over";
    private static final int MAX_REMEMBERED = 1000;
    private static final long REMEMBER_NANOS = TimeUnit.HOURS.toNanos(24);

    private final Broker broker;
    private final Map<String, Long> noticedNanos = new ConcurrentHashMap<>();

    LateTakeOvers(Broker broker) {
        this.broker = broker;
        broker.health().register(this::report);
    }

    /** An ID belongs to no link, so each of them gets the note. */
    void note(List<Link> promoted, String name) {
        if (noticedNanos.size() < MAX_REMEMBERED) {
            noticedNanos.put(name, System.nanoTime());
        }
        for (Link link : promoted) {
            broker.service(History.class)
                    .record(new Event(
                            KIND + "-" + link.generation() + "-" + name,
                            System.currentTimeMillis(),
                            link.name(),
                            link.generation(),
                            KIND,
                            "The failover lost a take-over of " + name
                                    + ", so the instance that it had fenced could commit until now.",
                            List.of(),
                            null));
        }
    }

    private void report(Link link, Health.Report report) {
        noticedNanos.values().removeIf(noticed -> System.nanoTime() - noticed > REMEMBER_NANOS);
        if (!noticedNanos.isEmpty() && Handover.wasPromoted(broker.view(), link)) {
            List<String> names = noticedNanos.keySet().stream().sorted().toList();
            report.problems()
                    .add(new Problem(
                            KIND,
                            false,
                            "A failover lost the take-over of " + Names.some(names)
                                    + ", so a fenced instance could commit until its successor arrived.",
                            "Look for work that both did, up to the time in 'twinlog history'. To prevent it, make the"
                                    + " topics zero-loss, or commit offsets with the consumer's group metadata."));
        }
    }
}
