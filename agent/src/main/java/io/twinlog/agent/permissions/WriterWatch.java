package io.twinlog.agent.permissions;

import io.twinlog.agent.controller.ControllerCalls;
import io.twinlog.core.link.Link;
import io.twinlog.core.permissions.WriterPresence;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What the driver's calls for one other cluster's permissions show, for the controller's guard on deletions. */
final class WriterWatch {
    private final String peer;
    private final LongSupplier nanos;
    private @Nullable Long unansweredSinceNanos;
    private final Map<UUID, Long> unwrittenSinceNanos = new HashMap<>();
    private long askedNanos;
    private @Nullable Long answeredNanos;
    private Set<String> writes = Set.of();
    private Set<String> own = Set.of();
    private UUID ownRevision = UUID.randomUUID();
    private @Nullable UUID known;

    WriterWatch(String peer, LongSupplier nanos) {
        this.peer = peer;
        this.nanos = nanos;
    }

    synchronized void asking() {
        askedNanos = nanos.getAsLong();
        unansweredSinceNanos = unansweredSinceNanos == null ? askedNanos : unansweredSinceNanos;
    }

    /** @param links those that it writes */
    synchronized void answered(Set<String> links) {
        answeredNanos = askedNanos;
        unansweredSinceNanos = null;
        writes = links;
    }

    /** @param fingerprints of what only this cluster has, from before the link */
    synchronized void own(Set<String> fingerprints) {
        if (!fingerprints.equals(own)) {
            own = fingerprints;
            ownRevision = UUID.randomUUID();
        }
    }

    synchronized ControllerCalls.TellOfWriter word(List<Link> links) {
        long now = nanos.getAsLong();
        boolean away = unansweredSinceNanos != null && now - unansweredSinceNanos > WriterPresence.SILENCE.toNanos();
        Long ago = answeredNanos == null ? null : TimeUnit.NANOSECONDS.toMillis(now - answeredNanos);
        Map<UUID, WriterPresence.Word> words = new HashMap<>();
        for (Link link : links) {
            UUID id = link.spec().id();
            if (writes.contains(link.name())) {
                unwrittenSinceNanos.remove(id);
                words.put(id, new WriterPresence.Word(ago, away));
            } else {
                // For a moment of each switchover, nobody writes.
                long since = unwrittenSinceNanos.computeIfAbsent(id, first -> now);
                words.put(id, new WriterPresence.Word(null, now - since > WriterPresence.SILENCE.toNanos()));
            }
        }
        unwrittenSinceNanos.keySet().retainAll(words.keySet());
        return new ControllerCalls.TellOfWriter(peer, words, ownRevision, ownRevision.equals(known) ? null : own);
    }

    synchronized void told(ControllerCalls.OwnKnown answer) {
        known = answer.revision();
    }
}
