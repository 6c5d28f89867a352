package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.ErrorCode;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LinkChecks;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Protection;
import io.twinlog.core.link.Serving;
import io.twinlog.core.sync.Names;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Refuses to delete a link where {@link Release} would leave the standby's copy worse than another command would. */
final class DeletionCheck {
    private DeletionCheck() {}

    /**
     * The cut is a lossy failover's, so it must not fall on the only copy of what a synchronous writer has confirmed.
     *
     * @param dead whether the other cluster is silent; otherwise it answers without the link
     */
    static CompletableFuture<Done> ofOnlyCopy(Site site, Link link, boolean dead) {
        if (link.state().protection().stage() != Protection.Stage.LEVEL) {
            return completedFuture(Done.DONE);
        }
        // A cluster that has deleted the link itself stays open, and still has the topics.
        CompletableFuture<Boolean> lost = dead
                ? completedFuture(true)
                : site.call(
                                Address.peer(link.spec()),
                                new Serving.AwaitLinks(Set.of(link.spec().id())),
                                Site.LONG)
                        .thenApply(Serving::closed);
        return lost.thenApply(only -> {
            if (only) {
                throw new Refusal(
                        ErrorCode.NOT_LOSSLESS,
                        "Deleting link '" + link.name()
                                + "' would take back the last commits that its writer confirmed."
                                + " Run 'twinlog failover' here first, which keeps them, or repeat with --accept-loss.");
            }
            return Done.DONE;
        });
    }

    /**
     * Until a standby has a recovery point, nothing says which of its transactions are whole.
     *
     * @param standby as last heard
     */
    static CompletableFuture<Done> ofFirstCopy(Site site, Link standby, Address at) {
        if (Stalemate.isWhole(standby.state()) || standby.state().releasing()) {
            return completedFuture(Done.DONE);
        }
        return site.call(at, new LinkChecks.FindCommits(standby.name(), false), Site.LONG)
                .thenApply(found -> {
                    if (!found.partitions().isEmpty()) {
                        throw new Refusal("The standby of link '" + standby.name()
                                + "' has no whole copy yet, and may keep parts of the transactions in "
                                + Names.some(found.partitions())
                                + " and others. Wait until it has caught up, or repeat with --accept-loss.");
                    }
                    return Done.DONE;
                });
    }
}
