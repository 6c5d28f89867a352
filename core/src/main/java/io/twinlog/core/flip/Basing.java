package io.twinlog.core.flip;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Ending;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Phase;
import io.twinlog.core.point.Bases;
import io.twinlog.core.store.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Leads a standby whose order has ended back to a recovery point, by way of {@link Bases}. It runs beside a state's other work. */
final class Basing {
    private final Job job;
    private final Link link;
    private final LinkState state;

    Basing(Job job) {
        this.job = job;
        link = job.link;
        state = link.state();
    }

    /** A move's attachments, with the note of an order that it begins. */
    static Map<String, String> ordering(Transitions.Move move, Map<String, String> attachments) {
        if (!move.to().state().inOrder() || move.from().state().inOrder()) {
            return attachments;
        }
        Map<String, String> all = new HashMap<>(attachments);
        all.put(Bases.KEY, Json.write(Bases.none(move.to())));
        return all;
    }

    /** On a standby, and on a writer for what its lossy failover left closed. A move would end a hold. */
    void start() {
        Optional<Bases> ended = ended();
        if (ended.isEmpty() || state.hold() != null || state.takingBack()) {
            return;
        }
        Bases stored = ended.get();
        if (stored.complete()) {
            if (link.phase().mirrors()) {
                replace();
            }
        } else if (link.phase().mirrors()) {
            job.retry(() -> standStill().thenCompose(still -> take(stored)));
        } else if (link.phase() == Phase.WRITING && failedOverLossily()) {
            job.retry(() -> take(stored));
        }
    }

    /** A lossy failover goes on without the bases that cannot be had now. If it stores any, it begins again. */
    CompletableFuture<?> before(Supplier<CompletableFuture<?>> promotion) {
        Optional<Bases> needed = ended().filter(bases -> !bases.complete() && state.ending() == Ending.LOSSY_FAILOVER);
        if (needed.isEmpty()) {
            return promotion.get();
        }
        job.doing("noting where the copies end");
        return take(needed.get()).exceptionallyCompose(none -> promotion.get().thenApply(opened -> Done.DONE));
    }

    private Optional<Bases> ended() {
        return state.inOrder() ? Optional.empty() : Bases.of(job.site.cluster, link);
    }

    private boolean failedOverLossily() {
        return job.site
                .cluster
                .attachment(link.name(), Cuts.KEY, Cuts.class)
                .filter(cuts -> cuts.generation() == link.generation() && cuts.lossy())
                .isPresent();
    }

    /** A copy that went on sooner would give receipts, whose effects could reach another below its base. */
    private CompletableFuture<?> standStill() {
        LocalCluster cluster = job.site.cluster;
        return Rounds.askAll(
                job.site, new Bases.StandStill(link.at(), cluster.metadataOffset(), cluster.liveBrokers()), Site.QUICK);
    }

    /** Fails unless it has stored more. */
    private CompletableFuture<Done> take(Bases stored) {
        return job.call(Address.DRIVER, new Bases.TakeBases(link.at()), Site.LONG)
                .thenCompose(taken -> {
                    if (!taken.exceed(stored) || !(taken.complete() || someMayGoOn())) {
                        throw new NoAnswer("some copies have no steady leader, and so no base");
                    }
                    return job.commit(
                                    Transitions.rebase(link, "its order has ended, and copies have their bases"),
                                    () -> Map.of(Bases.KEY, Json.write(taken)))
                            .thenApply(done -> Done.DONE);
                });
    }

    /** A copy without a base may have a fenced leader, which would take the effects of the others' receipts while they are vouched for. */
    private boolean someMayGoOn() {
        return !link.phase().mirrors()
                || state.releasing()
                || job.contacts.peerIs(writer -> writer.hasStoppedVouching(state.levelSince()));
    }

    /** The point is begun afresh once the last base is stored, so a whole one lies above them all. It waits for the owed commits. */
    private void replace() {
        job.retry(() -> job.call(Address.DRIVER, new Steps.AwaitUsablePoint(link.at()), Site.LONG))
                .thenCompose(usable -> job.commit(
                        Transitions.rebase(link, "a recovery point replaces the bases"), () -> Map.of(Bases.KEY, "")));
    }
}
