package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LeaseCalls.AskWitness;
import io.twinlog.core.call.LeaseCalls.Grant;
import io.twinlog.core.call.LeaseCalls.Seat;
import io.twinlog.core.lease.LeaseRules;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Ticket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The work that one stored state of a link calls for. It ends by storing the next state. Once the link has moved on,
 * by whatever hand, the job is dropped: its futures never complete.
 */
final class Job {
    private static final Logger LOG = LoggerFactory.getLogger(Driver.class);
    private static final Duration FIRST_PAUSE = Duration.ofMillis(25);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(500);
    private static final Duration RECHECK = Duration.ofSeconds(5);

    final Site site;
    final Link link;
    final Contacts contacts;
    final Timeline timeline;
    /** Why a standby whose writer is silent has not failed over by itself. */
    @Nullable
    String withheld;

    private boolean dropped;
    private @Nullable String activity;
    private @Nullable String obstacle;

    Job(Site site, Link link, Contacts contacts, Timeline timeline) {
        this.site = site;
        this.link = link;
        this.contacts = contacts;
        this.timeline = timeline;
    }

    void drop() {
        dropped = true;
        timeline.interrupt();
    }

    /** What the job is doing and what is in its way; null if it has nothing to do. */
    @Nullable
    String activity() {
        return obstacle == null || activity == null ? activity : activity + " (" + obstacle + ")";
    }

    void doing(@Nullable String what) {
        activity = what;
        obstacle = null;
        site.signal();
    }

    <R> CompletableFuture<R> call(Address to, Call<R> call, Duration timeout) {
        return whileCurrent(site.call(to, call, timeout));
    }

    CompletableFuture<Done> sleep(Duration time) {
        return whileCurrent(site.sleep(time));
    }

    CompletableFuture<Done> until(BooleanSupplier condition) {
        CompletableFuture<Done> met = new CompletableFuture<>();
        watch(condition, met);
        return met;
    }

    /** Tries until it works, for as long as the job lasts. */
    <R> CompletableFuture<R> retry(Supplier<CompletableFuture<R>> attempt) {
        CompletableFuture<R> result = new CompletableFuture<>();
        retry(attempt, FIRST_PAUSE, result);
        return result;
    }

    /** A named and timed phase, which is tried until it works. */
    <R> CompletableFuture<R> phase(String name, String what, Supplier<CompletableFuture<R>> attempt) {
        doing(what);
        return timed(name, () -> retry(attempt));
    }

    <R> CompletableFuture<R> timed(String name, Supplier<CompletableFuture<R>> work) {
        LOG.info("Flip step: link={} step={}", link.name(), name);
        return timeline.time(name, work);
    }

    CompletableFuture<Link> commit(Transitions.Move move, Supplier<Map<String, String>> attachments) {
        return retry(() -> site.commit(move, attachments.get()));
    }

    CompletableFuture<Link> commit(Transitions.Move move) {
        return commit(move, Map::of);
    }

    /**
     * For a writer that has raised its term, which a broker may not have seen. The standby must refuse the old one before the
     * witness is told, because a witness that restarts learns its floor from the standby.
     */
    CompletableFuture<Done> refuseEarlierTerms() {
        Ticket raised = link.state().ticket();
        return until(() -> contacts.peerIs(peer -> peer.ticket().atLeast(raised)))
                .thenCompose(refused -> retry(() -> contacts.witness.tell(link).thenApply(witness -> {
                    if (!site.isSealedBy(link, witness.boot())) {
                        throw new NoAnswer(Words.UNPINNED);
                    }
                    return Done.DONE;
                })));
    }

    /** For a writer. A failover waits out the witness's last grant, so the longest lease from there outlasts all that it has now. */
    CompletableFuture<Done> outlastLeasesAtWitness() {
        LinkState state = link.state();
        CompletableFuture<Done> whole = sleep(LeaseRules.WAIT);
        // Nobody writes under this grant, so it is no degraded one.
        AskWitness longest = new AskWitness(Seat.of(link), link.spec().peerClusterId(), state.ticket(), 0, true);
        return call(new Address.Witness(link.spec().witness()), longest, Site.QUICK)
                .exceptionally(failure -> new Grant(false))
                .thenCompose(grant ->
                        grant.granted() && state.pin().admits(grant.boot()) ? completedFuture(Done.DONE) : whole);
    }

    /** Returns once each broker that is registered, even a fenced one, has answered. */
    CompletableFuture<Done> confirmWithAll(Call<Done> call) {
        List<CompletableFuture<Done>> answers = new ArrayList<>();
        for (int id : new TreeSet<>(site.cluster.registeredBrokers())) {
            answers.add(retry(() -> site.cluster.registeredBrokers().contains(id)
                    ? call(new Address.Broker(id), call, Site.QUICK).exceptionally(failure -> {
                        throw new NoAnswer("broker " + id + " has not confirmed: " + Words.cause(failure));
                    })
                    : completedFuture(Done.DONE)));
        }
        return Futures.all(answers).thenApply(all -> Done.DONE);
    }

    private void watch(BooleanSupplier condition, CompletableFuture<Done> met) {
        whileCurrent(site.await(() -> dropped || condition.getAsBoolean(), RECHECK))
                .thenAccept(holds -> {
                    if (holds) {
                        met.complete(Done.DONE);
                    } else {
                        watch(condition, met);
                    }
                });
    }

    private <R> void retry(Supplier<CompletableFuture<R>> attempt, Duration pause, CompletableFuture<R> result) {
        whileCurrent(completedFuture(Done.DONE).thenCompose(start -> attempt.get()))
                .whenComplete((value, failure) -> {
                    if (failure == null) {
                        result.complete(value);
                        return;
                    }
                    String cause = Words.cause(failure);
                    if (!cause.equals(obstacle) && pause.equals(LONGEST_PAUSE)) {
                        LOG.info("Link is waiting: link={} activity=\"{}\" cause=\"{}\"", link.name(), activity, cause);
                    }
                    obstacle = cause;
                    Duration doubled = pause.multipliedBy(2);
                    Duration next = doubled.compareTo(LONGEST_PAUSE) < 0 ? doubled : LONGEST_PAUSE;
                    sleep(pause).thenRun(() -> retry(attempt, next, result));
                });
    }

    private <R> CompletableFuture<R> whileCurrent(CompletableFuture<R> future) {
        CompletableFuture<R> guarded = new CompletableFuture<>();
        future.whenComplete((value, failure) -> {
            if (dropped) {
                return;
            }
            if (failure == null) {
                guarded.complete(value);
            } else {
                guarded.completeExceptionally(failure);
            }
        });
        return guarded;
    }
}
