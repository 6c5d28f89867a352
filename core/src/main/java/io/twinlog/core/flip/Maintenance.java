package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.Futures;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Operator;
import io.twinlog.core.link.Arming;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Phase;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * {@code link disarm} and {@code link arm}. A disarmed writer's stored state only keeps it from arming the standby. The right to
 * grant its own leases comes from the command itself, on fresh answers, since any stored state may be a backup's.
 */
final class Maintenance {
    private final Site site;
    private final Pilots pilots;

    Maintenance(Site site, Pilots pilots) {
        this.site = site;
        this.pilots = pilots;
    }

    void serveOn(Driver.Registry calls) {
        calls.serve(
                Operator.DisarmLink.class,
                Driver.Audience.OPERATOR,
                (call, by) -> disarm(call, by).thenApply(site::describe));
        calls.serve(
                Operator.ArmLink.class,
                Driver.Audience.OPERATOR,
                (call, by) -> arm(call, by).thenApply(site::describe));
    }

    private CompletableFuture<Link> disarm(Operator.DisarmLink call, String orderedBy) {
        Link link = writing(call.link());
        Contacts contacts = pilots.contacts(link);
        return contacts.askIfAlone(link).thenCompose(alone -> {
            if (alone) {
                return link.state().disarmed()
                        ? completedFuture(link)
                        : store(Transitions.stayUnarmed(link), orderedBy, "");
            }
            return contacts.peerAnswers(link).thenCompose(answers -> {
                if (!answers && !call.vouchPeerDead()) {
                    throw Words.peerSilent(
                            link,
                            contacts.peerLine.error(),
                            "it must agree to be disarmed. If you are certain that it is down and has not been promoted, add --vouch-peer-dead");
                }
                return answers ? withConsent(link, orderedBy, call.vouchPeerDead()) : onTheWord(link, orderedBy);
            });
        });
    }

    private CompletableFuture<Link> onTheWord(Link link, String orderedBy) {
        return tellWitness(link, true)
                .thenRun(() -> Unattended.checkIsOver(link, pilots.contacts(link)))
                .thenCompose(told ->
                        store(Transitions.disarmAbsent(link), orderedBy, ", who vouched that the standby was dead"));
    }

    private CompletableFuture<Link> withConsent(Link link, String orderedBy, boolean vouched) {
        return store(Transitions.disarm(link), orderedBy, "")
                .thenCompose(asked -> site.await(
                        () -> !site.sees(
                                link.spec().id(), state -> state.arming().bindsWriter()),
                        Site.LONG))
                .thenCompose(waited -> goAlone(link.name(), vouched));
    }

    /** A pin or an announcement may get in first, and must not begin the disarming again. */
    private CompletableFuture<Link> goAlone(String name, boolean vouched) {
        Link link = writing(name);
        return pilots.contacts(link)
                .exchange(link, true)
                .handle((news, silence) -> {
                    Link standby = silence == null ? news.link() : null;
                    if (standby == null
                            || !hasAgreed(standby.state(), link.state())
                            || !link.state().disarmed()
                            || !link.state().arming().grantsItself()) {
                        throw unfinished(
                                link,
                                "the standby has not agreed",
                                "see 'twinlog status' there, and repeat the command");
                    }
                    return Done.DONE;
                })
                .thenCompose(agreed -> tellWitness(link, vouched))
                .thenCompose(told -> site.commit(Transitions.needNobody(link)))
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof Site.Overtaken
                        ? goAlone(name, vouched)
                        : CompletableFuture.failedFuture(failure));
    }

    /** A restored writer may have raised its term to one in which the standby was armed. */
    static boolean hasAgreed(LinkState standby, LinkState writer) {
        return standby.phase().mirrors()
                && standby.ticket().equals(writer.ticket())
                && standby.arming() != Arming.ARMED;
    }

    /** A standby may come back from its maintenance as a backup that is armed. The witness then refuses its failover. */
    private CompletableFuture<Done> tellWitness(Link link, boolean vouched) {
        return pilots.contacts(link).witness.tell(link).handle((standing, silence) -> {
            if (silence != null && !vouched) {
                throw unfinished(
                        link,
                        "the witness does not answer",
                        "start it and repeat the command, or add --vouch-peer-dead as your word that nobody will promote the standby");
            }
            if (silence == null && !link.state().ticket().atLeast(standing.floor())) {
                throw new Refusal("The witness knows a later state of link '" + link.name()
                        + "' than this cluster has; see 'twinlog status'.");
            }
            return Done.DONE;
        });
    }

    private static Refusal unfinished(Link link, String cause, String nextStep) {
        return new Refusal(
                "Do not take the standby down yet: the writer of link '%s' still needs it or the witness, since %s; %s."
                        .formatted(link.name(), cause, nextStep));
    }

    private CompletableFuture<Link> store(Transitions.Move move, String orderedBy, String how) {
        return site.commit(
                move, Logbook.note(site, move.from(), "disarmed", "The link was disarmed by " + orderedBy + how + "."));
    }

    /** The writer gives up its own leases at once, so the standby must be there to grant them. */
    private CompletableFuture<Link> arm(Operator.ArmLink call, String orderedBy) {
        Link link = writing(call.link());
        if (!link.state().disarmed()) {
            return completedFuture(link);
        }
        Contacts contacts = pilots.contacts(link);
        return contacts.require(link, "arm the link once it is back")
                .thenCompose(news -> {
                    Link standby = news.link();
                    if (standby == null || !standby.phase().mirrors() || standby.generation() != link.generation()) {
                        throw new Refusal("The other cluster is not the standby of link '" + link.name()
                                + "' yet; see 'twinlog status' there.");
                    }
                    return site.commit(
                            Transitions.arm(link),
                            Logbook.note(site, link, "armed", "The link was armed by " + orderedBy + "."));
                })
                .thenCompose(armed -> site.await(
                                () -> contacts.peerIs(peer -> peer.promotable()
                                        && peer.ticket().atLeast(armed.state().ticket())),
                                Site.LONG)
                        .thenApply(waited -> armed));
    }

    private Link writing(@Nullable String name) {
        Link link = site.named(name);
        if (link.phase() != Phase.WRITING || link.state().change() != null) {
            throw Words.notWriting(link);
        }
        return link;
    }

    static void checkArmed(@Nullable Link writer) {
        if (writer != null && writer.state().disarmed()) {
            throw new Refusal("Link '" + writer.name() + "' is disarmed; run 'twinlog link arm' on the writer first.");
        }
    }
}
