package io.twinlog.core.flip;

import io.twinlog.core.beat.KeptUntil;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LinkChecks;
import io.twinlog.core.call.Steps;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Change;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Adds topics to a link without disarming its standby. They are copied outside the promise: no answer waits for them, no
 * recovery point has them, and a failover keeps them closed. Once they have caught up, they join in one step.
 */
final class Joining {
    private static final Duration PATIENCE = Duration.ofSeconds(8);
    private static final Duration RECHECK = Duration.ofMillis(100);

    private final Job job;
    private final Link link;

    Joining(Job job) {
        this.job = job;
        this.link = job.link;
    }

    /**
     * The change in that form. If it does more than add names, or the standby has one of the topics and must compare it, the
     * standby is still disarmed for a rejoin. That does not wait for the first copy.
     */
    static Change staged(Site site, Link link, Change change, LinkCreation.Fit fit) {
        LinkSpec now = link.spec();
        LinkSpec next = change.spec();
        boolean onlyAdds = !Specs.sameMembers(now, next)
                && now.topics().isWithin(next.topics())
                && now.groups().isWithin(next.groups())
                && LinkChanges.keepsWitness(link, change)
                && !hasOtherTopics(fit.standby(), now);
        if (!onlyAdds && !hasOtherTopics(fit.writer(), now)) {
            return change;
        }
        NameFilter groups = now.hasJoining() ? now.earlierGroups() : now.groups();
        return new Change(
                change.kind(),
                next.withEarlier(earlierAfter(now), onlyAdds ? groups : null),
                change.peerWitness(),
                change.orderedBy());
    }

    private static boolean hasOtherTopics(Steps.Inspection cluster, LinkSpec now) {
        return !cluster.topics().stream().allMatch(topic -> now.coversTopic(topic.name()));
    }

    /** Whether the one follows from the other by a change that leaves the standby armed. */
    static boolean widens(LinkSpec from, LinkSpec to) {
        return to.earlierGroups() != null && to.earlier().equals(earlierAfter(from));
    }

    private static List<NameFilter> earlierAfter(LinkSpec spec) {
        List<NameFilter> earlier = new ArrayList<>(spec.earlier());
        earlier.add(spec.topics());
        return earlier;
    }

    /** So that small topics are protected when the command returns. A first copy that takes longer goes on by itself. */
    static CompletableFuture<Done> await(Site site, Contacts contacts, Link before) {
        UUID id = before.spec().id();
        if (site.link(id).filter(now -> now.spec().hasJoining()).isEmpty()) {
            return CompletableFuture.completedFuture(Done.DONE);
        }
        long deadlineNanos = site.loop.nanos() + PATIENCE.toNanos();
        return site.await(
                        () -> Optional.ofNullable(contacts.peer())
                                .filter(peer -> !peer.spec().hasJoining()
                                        && peer.state().agreement().revision()
                                                > before.state().agreement().revision())
                                .isPresent(),
                        PATIENCE)
                .thenCompose(joined -> awaitPoint(site, before, deadlineNanos));
    }

    /** The standby cannot bound its loss until its recovery point has them. */
    private static CompletableFuture<Done> awaitPoint(Site site, Link link, long deadlineNanos) {
        return site.call(Address.peer(link.spec()), new KeptUntil.AskKeptUntil(link.name()), Site.QUICK)
                .handle((kept, silence) -> silence != null || kept.ageMs() != null)
                .thenCompose(ended -> ended || site.loop.nanos() - deadlineNanos > 0
                        ? CompletableFuture.completedFuture(Done.DONE)
                        : site.sleep(RECHECK).thenCompose(later -> awaitPoint(site, link, deadlineNanos)));
    }

    static String obstacle(Link link) {
        return "Topics are joining link '" + link.name() + "', and a switchover would lose what they have yet to copy; "
                + "wait for their first copy, or take them out again with 'twinlog link alter'.";
    }

    /**
     * On the writer. A broker that has not heard of the topics writes them without a lease, so they stay closed at a
     * failover until every broker has. Those that a failover has left closed would open by themselves if they joined.
     */
    CompletableFuture<?> run() {
        return job.retry(() -> job.call(Address.CONTROLLER, new Store.RaiseEpochs(link.at()), Site.LONG))
                .thenCompose(raised -> job.confirmWithAll(new DriverCalls.ConfirmView(link.at(), false)))
                .thenCompose(announced -> job.until(this::standbyCopiesThem))
                .thenCompose(copying -> job.retry(
                        () -> job.call(Address.DRIVER, new LinkChecks.AwaitJoiningTopics(link.at()), Site.LONG)))
                .thenCompose(near -> job.commit(
                        Transitions.join(link),
                        () -> Logbook.note(
                                job.site, link, "topics-joined", "The added topics and groups have joined.")));
    }

    private boolean standbyCopiesThem() {
        return Logbook.unfinishedCuts(job.site, link).isEmpty()
                && job.contacts.peerIs(peer -> peer.phase() == Phase.FOLLOWING
                        && peer.generation() == link.generation()
                        && peer.agreement().revision()
                                == link.state().agreement().revision());
    }
}
