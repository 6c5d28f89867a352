package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets what was acknowledged long ago enter a link, such as a restored topic. Holding an answer cannot protect that. So
 * the standby first stores that it is not level, and the writer stays RETURNING until it has entered. The standby then
 * levels with it. No answer passes meanwhile, so this also suits a link that never degrades.
 */
final class Admitting {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final Site site;
    private final Pilots pilots;

    Admitting(Site site, Pilots pilots) {
        this.site = site;
        this.pilots = pilots;
    }

    /** @param enter must take effect only while the link has the version that it is given, since another driver may move on */
    CompletableFuture<Done> admit(UUID id, Function<Link, CompletableFuture<?>> enter) {
        site.admitting.add(id);
        return site.read(id)
                .thenCompose(found -> beginAnew(found.filter(link -> link.phase() == Phase.WRITING)
                        .orElseThrow(() -> new NoAnswer("the link has flipped"))))
                .thenCompose(link -> site.await(() -> isNotLevel(link) || hasMoved(link), PATIENCE)
                        .thenCompose(ended -> isNotLevel(link)
                                ? enter.apply(link).thenApply(entered -> Done.DONE)
                                : CompletableFuture.<Done>failedFuture(
                                        new NoAnswer("the standby has not stored that it is behind")))
                        .handleAsync((done, failure) -> outcome(link, failure), site.loop))
                .whenComplete((done, failure) -> {
                    site.admitting.remove(id);
                    site.signal();
                });
    }

    private CompletableFuture<Link> beginAnew(Link link) {
        return link.state().protection().degraded()
                ? completedFuture(link)
                : site.commit(Transitions.returnToHolding(link));
    }

    /** A new term alone would leave a failover lossless, since the witness has granted no degraded lease. */
    private boolean isNotLevel(Link link) {
        return link.state().protection().degraded()
                ? site.mayPass(link)
                : pilots.contacts(link)
                        .peerIs(peer -> peer.phase().mirrors()
                                && peer.ticket().equals(link.state().ticket())
                                && peer.protection().degraded());
    }

    private boolean hasMoved(Link link) {
        return site.sees(
                link.spec().id(), state -> state.version() > link.state().version());
    }

    private Done outcome(Link link, @Nullable Throwable failure) {
        if (failure == null) {
            return Done.DONE;
        }
        throw hasMoved(link) && Futures.cause(failure) instanceof NoAnswer
                ? new Site.Overtaken(link.name())
                : new CompletionException(Futures.cause(failure));
    }
}
