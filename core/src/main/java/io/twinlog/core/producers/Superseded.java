package io.twinlog.core.producers;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Reads one coordinator's log in order, and finds the producer IDs that their transactional IDs have left behind. */
public final class Superseded {
    public record Holder(String transactionalId, long producerId) {}

    private final Map<String, Long> latest = new HashMap<>();
    private final Set<Holder> found = new HashSet<>();

    /** A marked entry is a flip's copy, which may be older than the one that it replaces. */
    public void next(String transactionalId, TransactionalId entry) {
        Long before = latest.put(transactionalId, entry.producerId());
        if (before != null && before != entry.producerId() && entry.mark() == null) {
            found.add(new Holder(transactionalId, before));
        }
    }

    public Set<Holder> holders() {
        return found;
    }
}
