package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.call.SetFailoverPolicy;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkMode;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Protection.Stage;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Changes a link's {@link FailoverPolicy}. The writer decides, like any shared setting. */
final class PolicyChanges {
    /** Outlasts the longest pause between two tries to return. */
    private static final Duration RETURNING = Duration.ofSeconds(45);

    /** For how long a command that needs the standby waits for a silent one. */
    private static final Duration SILENCE = Duration.ofSeconds(8);

    private final Site site;
    private final Pilots pilots;

    PolicyChanges(Site site, Pilots pilots) {
        this.site = site;
        this.pilots = pilots;
    }

    CompletableFuture<Operator.LinkInfo> set(SetFailoverPolicy call, String orderedBy) {
        Link link = site.named(call.link());
        CompletableFuture<Done> stored = link.phase().mirrors()
                ? pilots.contacts(link)
                        .require(link, "the writer decides this change, so try again when it is back")
                        .thenCompose(writer -> site.call(
                                Address.peer(link.spec()),
                                new DriverCalls.SetPolicyForPeer(link, call, orderedBy),
                                RETURNING.multipliedBy(2)))
                : setAsWriter(link, call, orderedBy);
        return stored.thenApply(done -> site.describe(link));
    }

    CompletableFuture<Done> setAsWriter(Link link, SetFailoverPolicy call, String orderedBy) {
        FailoverPolicy next = call.appliedTo(atRest(link).spec().failover());
        return upgraded(link, next)
                .thenCompose(all -> call.isPrematureFor(link)
                        ? storeOnceHolding(link, call, orderedBy)
                        : store(link, next, orderedBy))
                .thenCompose(now -> awaitCopy(now, call));
    }

    /** An earlier release would drop the patterns, and abort those transactions. A new link has yet to hear from everyone. */
    private CompletableFuture<Done> upgraded(Link link, FailoverPolicy next) {
        if (link.spec().failover().keepTransactions().containsAll(next.keepTransactions())) {
            return completedFuture(Done.DONE);
        }
        return site.await(() -> site.cluster.protocolWith(link) >= ProtocolVersion.SEVENTH, SILENCE)
                .thenApply(all -> {
                    if (!all) {
                        throw new Refusal(
                                "--keep-transactions needs release 0.6.0 or later on both clusters and the witness; "
                                        + "'twinlog status' shows which is older or silent.");
                    }
                    return Done.DONE;
                });
    }

    /** A degraded writer goes on without its standby whatever the policy, so 'never' is stored only on one that waits. */
    private CompletableFuture<Link> storeOnceHolding(Link link, SetFailoverPolicy call, String orderedBy) {
        UUID id = link.spec().id();
        Contacts contacts = pilots.contacts(link);
        FailoverPolicy before = link.spec().failover();
        FailoverPolicy next = call.appliedTo(before);
        long meanwhileMs = before.degrades() ? before.degradeAfterMs() : FailoverPolicy.SHORTEST_DEGRADE_AFTER_MS;
        FailoverPolicy rest = degradingAfter(meanwhileMs, next);
        return site.await(contacts::hasLiveStandby, SILENCE)
                .thenCompose(answers -> {
                    SetFailoverPolicy.checkWillHold(link, answers);
                    return store(link, rest, orderedBy);
                })
                .thenCompose(stored -> site.await(
                        () -> !site.sees(id, state -> state.protection().stage() != Stage.HOLDING), RETURNING))
                .thenCompose(waited -> {
                    Link now = atRest(site.named(link.name()));
                    if (now.state().protection().degraded()) {
                        throw SetFailoverPolicy.stillDegraded(link, "All but --degrade-after never is stored");
                    }
                    return store(
                            now, degradingAfter(FailoverPolicy.NEVER, now.spec().failover()), orderedBy);
                });
    }

    private static FailoverPolicy degradingAfter(long millis, FailoverPolicy policy) {
        return new SetFailoverPolicy(null, null, null, null, null, millis).appliedTo(policy);
    }

    private static Link atRest(Link link) {
        if (link.phase() != Phase.WRITING || link.state().change() != null) {
            throw Words.notWriting(link);
        }
        return link;
    }

    private CompletableFuture<Link> store(Link link, FailoverPolicy next, String orderedBy) {
        FailoverPolicy before = link.spec().failover();
        if (next.equals(before)) {
            return completedFuture(link);
        }
        String summary = "The failover policy was set to " + describe(next) + " by " + orderedBy + ".";
        return site.commit(
                Transitions.tune(link, link.spec().with(next), orderedBy),
                Logbook.note(site, link, "link-altered", summary));
    }

    /** It is the standby that fails over, so the command must not confirm what a failover reads while the standby lacks it. */
    private CompletableFuture<Done> awaitCopy(Link link, SetFailoverPolicy call) {
        boolean armed = link.state().arming().bindsWriter();
        // An operator can promote an unarmed standby too, and only the mode makes that ask for --accept-loss.
        boolean required = call.mode() == LinkMode.SYNC
                ? armed || site.stamp(link) > 0
                : armed && (call.automatic() != null || call.maxLossMs() != null || call.keepTransactions() != null);
        Contacts contacts = pilots.contacts(link);
        int revision = link.state().agreement().revision();
        return required
                ? contacts.requireRevision(revision, SILENCE)
                : contacts.awaitRevision(revision, Site.QUICK.multipliedBy(2)).thenApply(copied -> Done.DONE);
    }

    private static String describe(FailoverPolicy policy) {
        return "automatic failover " + Words.of(policy.automatic())
                + (policy.maxLossMs() == null ? "" : " within " + policy.maxLossMs() + " ms")
                + " and a lease of " + policy.leaseMs() + " ms, in mode " + Words.of(policy.mode())
                + (policy.mode() == LinkMode.ASYNC
                        ? ""
                        : policy.degrades()
                                ? ", degrading after " + policy.degradeAfterMs() + " ms"
                                : ", never degrading")
                + (policy.keepTransactions().isEmpty()
                        ? ""
                        : ", keeping the transactions of " + String.join(" ", policy.keepTransactions()));
    }
}
