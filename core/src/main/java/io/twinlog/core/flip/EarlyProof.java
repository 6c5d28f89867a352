package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.Positions;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Shows that a standby holds a switchover's final point and could open there. It looks from the fence on, so the answer is
 * mostly known when the point comes. It refuses nothing: where it fails, the {@link Rehearsal} decides.
 */
final class EarlyProof {
    private static final Duration RECHECK = Duration.ofMillis(10);

    /** For how long it looks before the point comes, and after; also the age at which a look no longer counts. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    final Link standby;

    private final Site site;
    private final CompletableFuture<Boolean> proven = new CompletableFuture<>();
    private @Nullable Positions point;
    private Holdings seen = Holdings.UNKNOWN;
    private long seenNanos;
    private long sinceNanos;
    private boolean looking;

    private EarlyProof(Site site, Link standby) {
        this.site = site;
        this.standby = standby;
        sinceNanos = site.loop.nanos();
    }

    /** @param standby in the term of its fenced writer */
    static EarlyProof begin(Site site, Link standby) {
        EarlyProof proof = new EarlyProof(site, standby);
        proof.look();
        return proof;
    }

    /** Only for the first point: a writer that asks again has met a fault. */
    CompletableFuture<Boolean> reaches(Positions ends) {
        if (point != null) {
            return completedFuture(false);
        }
        point = ends;
        sinceNanos = site.loop.nanos();
        if (isProven()) {
            proven.complete(true);
        } else if (!looking) {
            look();
        }
        return proven;
    }

    private void look() {
        looking = !proven.isDone();
        if (!looking) {
            return;
        }
        long askedNanos = site.loop.nanos();
        Holdings.of(site, standby).thenAccept(holdings -> {
            seen = holdings;
            seenNanos = askedNanos;
            boolean reached = isProven();
            looking = !reached && isRecent(sinceNanos) && !holdings.equals(Holdings.UNKNOWN);
            if (looking) {
                site.sleep(RECHECK).thenRun(this::look);
            } else if (point != null) {
                proven.complete(reached);
            }
        });
    }

    private boolean isProven() {
        return point != null && isRecent(seenNanos) && seen.reach(point);
    }

    private boolean isRecent(long nanos) {
        return site.loop.nanos() - nanos < PATIENCE.toNanos();
    }
}
