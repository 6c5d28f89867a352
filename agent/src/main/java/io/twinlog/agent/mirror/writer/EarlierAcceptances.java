package io.twinlog.agent.mirror.writer;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.History;
import io.twinlog.agent.log.Attachments;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * On the writer's driver: stores the {@link Acceptance} of a restore that was accepted under release 0.3.0, which left
 * only an event. Without it the standby keeps the recovery point of the history that was given up.
 */
public final class EarlierAcceptances {
    private final Broker broker;
    /** By link, the generation whose history has been read. */
    private final Map<UUID, Integer> read = new ConcurrentHashMap<>();

    public EarlierAcceptances(Broker broker) {
        this.broker = broker;
    }

    /** Blocks. */
    public void store(Link link) {
        if (!broker.isDriver()
                || link.phase() != Phase.WRITING
                || read.getOrDefault(link.spec().id(), -1) == link.generation()) {
            return;
        }
        String prefix = Acceptance.eventPrefix(link);
        long accepted = broker.service(History.class).events(link.name(), prefix).stream()
                .mapToLong(event -> Long.parseLong(event.id().substring(prefix.length())))
                // The event comes first, and the command may have failed after it.
                .filter(stamp -> stamp <= Restores.stamp(broker.view(), link))
                .max()
                .orElse(0);
        if (accepted > Acceptance.of(broker.view(), link).stamp()) {
            Acceptance done = new Acceptance(link.generation(), accepted, Acceptance.Stage.DONE);
            Attachments.store(broker, link, done.at(done.stage()));
        }
        read.put(link.spec().id(), link.generation());
    }
}
