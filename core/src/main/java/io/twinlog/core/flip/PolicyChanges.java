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
import java.util.concurrent.CompletableFuture;

/** Changes a link's {@link FailoverPolicy}. The writer decides, like any shared setting. */
final class PolicyChanges {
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
                                Site.LONG.multipliedBy(2)))
                : setAsWriter(link, call, orderedBy);
        return stored.thenApply(done -> site.describe(link));
    }

    CompletableFuture<Done> setAsWriter(Link link, SetFailoverPolicy call, String orderedBy) {
        if (link.phase() != Phase.WRITING || link.state().change() != null) {
            throw Words.notWriting(link);
        }
        FailoverPolicy before = link.spec().failover();
        FailoverPolicy next = call.appliedTo(before);
        boolean standbyMustKnow = call.automatic() != null || call.maxLossMs() != null;
        String summary = "The failover policy was set to " + describe(next) + " by " + orderedBy + ".";
        CompletableFuture<Link> stored = next.equals(before)
                ? completedFuture(link)
                : upgraded(link, next)
                        .thenCompose(all -> site.commit(
                                Transitions.tune(link, link.spec().with(next), orderedBy),
                                Logbook.note(site, link, "link-altered", summary)));
        return stored.thenCompose(now -> awaitCopy(now, standbyMustKnow));
    }

    /** A new link has yet to hear from everyone. */
    private CompletableFuture<Done> upgraded(Link link, FailoverPolicy policy) {
        return site.await(
                        () -> !policy.needsFifthProtocol() || site.cluster.protocolWith(link) >= ProtocolVersion.FIFTH,
                        Site.LONG.dividedBy(3))
                .thenApply(all -> {
                    if (!all) {
                        throw new Refusal(
                                "These settings need release 0.5.0 or later on both clusters and the witness; "
                                        + "'twinlog status' shows which is older or silent.");
                    }
                    return Done.DONE;
                });
    }

    /** It is the standby that fails over, so the command must not say that this is off while the standby thinks not. */
    private CompletableFuture<Done> awaitCopy(Link link, boolean required) {
        Contacts contacts = pilots.contacts(link);
        int revision = link.state().agreement().revision();
        return site.await(
                        () -> contacts.peerIs(peer -> peer.agreement().revision() >= revision),
                        Site.QUICK.multipliedBy(2))
                .thenApply(copied -> {
                    if (!copied && required && link.state().arming().bindsWriter()) {
                        throw new Refusal("The change is stored here, but the standby has not heard of it, and goes by "
                                + "the old settings until it has; repeat the command once it answers.");
                    }
                    return Done.DONE;
                });
    }

    private static String describe(FailoverPolicy policy) {
        return "automatic failover " + Words.of(policy.automatic())
                + (policy.maxLossMs() == null ? "" : " within " + policy.maxLossMs() + " ms")
                + " and a lease of " + policy.leaseMs() + " ms, in mode " + Words.of(policy.mode())
                + (policy.mode() == LinkMode.ASYNC
                        ? ""
                        : policy.degrades()
                                ? ", degrading after " + policy.degradeAfterMs() + " ms"
                                : ", never degrading");
    }
}
