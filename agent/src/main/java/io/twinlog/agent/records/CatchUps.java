package io.twinlog.agent.records;

import io.twinlog.core.beat.KeptUntil;
import io.twinlog.core.link.Link;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** On a writer: up to which moment each link's standby was heard to keep all that was written. */
final class CatchUps {
    private final Function<Link, CompletableFuture<KeptUntil>> standby;
    private final LongSupplier nanos;
    private final Map<UUID, Long> keptNanos = new ConcurrentHashMap<>();

    CatchUps(Function<Link, CompletableFuture<KeptUntil>> standby, LongSupplier nanos) {
        this.standby = standby;
        this.nanos = nanos;
    }

    long now() {
        return nanos.getAsLong();
    }

    /** Asks the standby, without waiting for its answer. */
    void refresh(Link link) {
        if (link.state().inOffice()) {
            long asked = now();
            standby.apply(link).thenAccept(kept -> {
                if (kept.ageMs() != null) {
                    keptNanos.put(link.spec().id(), asked - TimeUnit.MILLISECONDS.toNanos(kept.ageMs()));
                }
            });
        }
    }

    /** @param moment as {@link #now} gave it */
    boolean hasPassed(Link link, long moment) {
        Long kept = keptNanos.get(link.spec().id());
        return kept != null && kept - moment > 0;
    }
}
