package io.twinlog.core.flip;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.Ticket;
import io.twinlog.core.store.Json;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What lets a writer hand over in one message. It may then take the link back, and grant its own leases, although the
 * standby has never heard of the fence. So a standby may grant its own after a failover only if no such handover can
 * have happened.
 *
 * <p>The standby stores an invitation before it sends it, and the writer goes by one only for a moment. A standby that
 * finds its writer open after that moment has ruled it out. A backup may lack one, so each start counts as one too.
 */
final class Invitations {
    static final String KEY = "invited";

    /** From the stamp until the fence is stored, on the writer's clock. */
    private static final Duration VALID = Duration.ofSeconds(2);

    /** The same on another clock. */
    private static final Duration OUTLASTED = VALID.plusMillis(100);

    record Stored(UUID id, Ticket ticket) {}

    /** @param topics the digest of the catalog that the standby holds */
    private record Taken(UUID order, Ticket fenced, DriverCalls.Stamp stamp, String topics) {}

    private final Site site;
    private @Nullable Stored seen;
    private long seenNanos;
    private @Nullable Taken taken;

    Invitations(Site site) {
        this.site = site;
    }

    /** On the standby. The version rises, so no driver seals without having seen it. */
    CompletableFuture<Link> store(Link standby) {
        Stored invitation = new Stored(site.randomIds.get(), standby.state().ticket());
        return site.commit(Transitions.invite(standby), Map.of(KEY, Json.write(invitation)));
    }

    /** On the standby: a read of the writer that begins from this time on shows every fence that was invited. */
    long outlastedNanos(Link standby) {
        Stored stored = site.cluster
                .attachment(standby.name(), KEY, Stored.class)
                .filter(invitation -> invitation.ticket().equals(standby.state().ticket()))
                .orElse(null);
        if (stored != null && !stored.equals(seen)) {
            seen = stored;
            seenNanos = site.loop.nanos();
        }
        return (stored == null ? site.startNanos : seenNanos) + OUTLASTED.toNanos();
    }

    /** On the writer, before it stores the fence. */
    void take(DriverCalls.BeginHandover call, Link writer, Link fenced) {
        DriverCalls.Stamp stamp = call.invitation();
        String topics = call.topics();
        boolean fits = call.standby().state().promotable()
                && call.standby().state().ticket().equals(writer.state().ticket())
                && writer.state().arming() == call.standby().state().arming();
        taken = stamp != null && topics != null && fits
                ? new Taken(call.order().id(), fenced.state().ticket(), stamp, topics)
                : null;
    }

    /** On the writer, once the fence is stored: the standby's topics if it may be offered the link, or else null. */
    @Nullable
    String invitedWith(Link fenced, UUID order) {
        Taken last = taken;
        boolean valid = last != null
                && last.order().equals(order)
                && last.fenced().equals(fenced.state().ticket())
                && site.isYounger(last.stamp(), VALID);
        return last != null && valid ? last.topics() : null;
    }
}
