package io.twinlog.core.lease;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * When a broker last knew that its link's pin still stood. One with old metadata would otherwise take leases for ever from a
 * boot that no failover seals any more. For any thread.
 */
final class ConfirmedPins {
    private static final Duration REFRESH = LeaseRules.PIN_LIFE.dividedBy(3);
    /** That there is no pin yet must be confirmed too. */
    private static final UUID ANY_BOOT = new UUID(0, 0);

    /** @param askedNanos when the question was sent */
    private record Confirmed(UUID boot, long askedNanos) {}

    private final LongSupplier nanos;
    private final Supplier<CompletableFuture<Store.Links>> controller;
    private final Map<UUID, Confirmed> confirmed = new ConcurrentHashMap<>();

    ConfirmedPins(LongSupplier nanos, Supplier<CompletableFuture<Store.Links>> controller) {
        this.nanos = nanos;
        this.controller = controller;
    }

    /** Whether a lease that is asked for now may come from the link's pin. It waits for the controller only if it must. */
    CompletableFuture<Boolean> stands(Link link) {
        long now = nanos.getAsLong();
        if (isYounger(link, now, REFRESH)) {
            return completedFuture(true);
        }
        CompletableFuture<Boolean> read = controller.get().handle((stored, failure) -> {
            if (failure == null) {
                stored.links().stream()
                        .filter(own -> own.spec().id().equals(link.spec().id())
                                && LeaseRules.wantsLease(own.state())
                                && own.state().ticket().generation()
                                        == link.state().ticket().generation())
                        .forEach(own -> confirm(link, pinned(own), now));
            }
            return isYounger(link, now, LeaseRules.PIN_LIFE);
        });
        return isYounger(link, now, LeaseRules.PIN_LIFE) ? completedFuture(true) : read;
    }

    /** @param boot as a linearizable read has shown it, on either cluster */
    void confirm(Link link, @Nullable UUID boot, long askedNanos) {
        if (boot != null) {
            confirmed.merge(
                    link.spec().id(),
                    new Confirmed(boot, askedNanos),
                    (old, next) -> next.askedNanos() - old.askedNanos() > 0 ? next : old);
        }
    }

    void retain(Set<UUID> links) {
        confirmed.keySet().retainAll(links);
    }

    private static UUID pinned(Link link) {
        return Objects.requireNonNullElse(link.state().pin().boot(), ANY_BOOT);
    }

    private boolean isYounger(Link link, long now, Duration age) {
        Confirmed last = confirmed.get(link.spec().id());
        return last != null && last.boot().equals(pinned(link)) && now - last.askedNanos() < age.toNanos();
    }
}
