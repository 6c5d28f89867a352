package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.twinlog.core.Futures;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Change;
import io.twinlog.core.link.FirstCopy;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.SpecChanges;
import io.twinlog.core.store.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Ends a stored change of settings, once the standby cannot be promoted: it is applied or withdrawn. A link gains names
 * only when both clusters' controllers hold its claim to them, and a controller takes no two claims to one name.
 */
final class Alteration {
    /** The attachment that tells the waiting command, whichever driver serves it. */
    record Refused(int generation, int revision, String reason) {
        static final String KEY = "refused-change";
    }

    private final Job job;
    private final Site site;
    private final Link link;
    private final Change change;

    Alteration(Job job, Change change) {
        this.job = job;
        this.site = job.site;
        this.link = job.link;
        this.change = change;
    }

    CompletableFuture<Link> run() {
        job.doing("agreeing the change with the standby");
        return job.retry(() -> (gainsNames(link, change) ? askStandby() : completedFuture(Done.DONE))
                .thenCompose(agreed -> site.commit(Transitions.applyChange(link, change), notes()))
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof Refusal
                        ? withdraw(Futures.message(failure))
                        : failedFuture(failure)));
    }

    static boolean gainsNames(Link link, Change change) {
        return !change.spec().topics().isWithin(link.spec().topics())
                || !change.spec().groups().isWithin(link.spec().groups())
                || gainsListeners(link, change);
    }

    /** Other transactional IDs count too, since they change what its listeners send where. */
    static boolean gainsListeners(Link link, Change change) {
        return !link.spec().followingListeners().containsAll(change.spec().followingListeners())
                || !link.spec().ids().equals(change.spec().ids());
    }

    private CompletableFuture<Done> askStandby() {
        return job.call(Address.peer(link.spec()), new DriverCalls.ClaimNames(link, change), Site.LONG)
                .exceptionallyCompose(failure -> failedFuture(
                        job.contacts.peerLine.fails()
                                ? new Refusal("The standby stopped answering; try again when it is back.")
                                : failure));
    }

    /** Topics that are staged have their first copy apart from the link's protection. */
    private Map<String, String> notes() {
        String summary = SpecChanges.summary(link.spec(), change.spec(), change.orderedBy());
        Map<String, String> event = Logbook.note(site, link, "link-altered", summary);
        return change.spec().topics().isWithin(link.spec().topics()) || Joining.widens(link.spec(), change.spec())
                ? event
                : FirstCopy.noted(link, event);
    }

    private CompletableFuture<Link> withdraw(String reason) {
        Map<String, String> attachments = new HashMap<>(Logbook.note(
                site, link, "alter-refused", "A change by " + change.orderedBy() + " was refused: " + reason));
        attachments.put(
                Refused.KEY,
                Json.write(
                        new Refused(link.generation(), link.state().agreement().revision(), reason)));
        return site.commit(Transitions.withdrawChange(link), attachments);
    }

    /** @param before the link as it was when the change was asked for */
    static void checkNotRefused(Site site, Link before) {
        site.cluster
                .attachment(before.name(), Refused.KEY, Refused.class)
                .filter(refused -> refused.generation() == before.generation()
                        && refused.revision() == before.state().agreement().revision())
                .ifPresent(refused -> {
                    throw new Refusal("Link '" + before.name() + "' was not changed. " + refused.reason());
                });
    }

    /** On the standby. A call that comes late finds a later revision, or leaves a claim that the next one ends. */
    static CompletableFuture<Done> claim(Site site, Link standby, Link writer, Change change) {
        return site.await(
                        () -> site.sees(standby.spec().id(), own -> mayClaim(own, writer.state())),
                        Site.LONG.dividedBy(3))
                .thenCompose(waited -> {
                    Link own = site.link(standby.spec().id())
                            .filter(now -> mayClaim(now.state(), writer.state()))
                            .orElseThrow(() -> new Refusal(
                                    "The standby has not taken the link's last change; see 'twinlog status' there."));
                    if (displacesClaim(own, change)) {
                        throw new Refusal("Another change of the link is under way; try again when it has ended.");
                    }
                    return site.commit(Transitions.claim(own, change));
                })
                .thenApply(stored -> Done.DONE);
    }

    /** Listeners are claimed with no stored change, so that call may arrive after the claim of one that was stored. */
    static boolean displacesClaim(Link standby, Change change) {
        LinkSpec held = standby.state().claim();
        return held != null
                && Specs.sameMembers(change.spec(), standby.spec())
                && !Specs.sameMembers(held, standby.spec());
    }

    static boolean mayClaim(LinkState standby, LinkState writer) {
        return standby.phase().mirrors()
                && !standby.releasing()
                && !standby.takingBack()
                && standby.generation() == writer.generation()
                && standby.agreement().revision() == writer.agreement().revision();
    }
}
