package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LinkChecks;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.SpecChanges;
import io.twinlog.core.sync.Names;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Topics in their first copy cannot flip, and must not hold up the rest. So they leave the link again before the cluster that
 * has them whole becomes the standby. No promise rests on them, so nobody is disarmed. The other cluster deletes its part.
 */
final class Withdrawal {
    private Withdrawal() {}

    /** Those that this cluster has. */
    static List<String> topics(Site site, Link link) {
        return site.cluster.topics(link.name()).stream()
                .map(LocalCluster.Topic::name)
                .filter(link.spec()::isJoining)
                .sorted()
                .toList();
    }

    /** Gives the writer's link as it then is, or would be. */
    static CompletableFuture<Link> ask(Site site, Link link, Order order, boolean dryRun) {
        return site.call(
                Address.peer(link.spec()), new DriverCalls.WithdrawTopics(link, order.orderedBy(), dryRun), Site.LONG);
    }

    /** Once they had joined here, a transaction that the failover lost may have written them too. */
    static boolean precedesRejoin(Site site, Link deposed, Link writer) {
        return writer.spec().withdrawn().isPresent()
                && (writer.spec().isWithdrawnBy(deposed.spec())
                        || topics(site, deposed).stream().anyMatch(writer.spec()::isJoining));
    }

    /** On the writer. Topics that have joined meanwhile stay, and so do those that someone has opened after a failover. */
    static CompletableFuture<Link> serve(Site site, Link link, DriverCalls.WithdrawTopics call) {
        LinkSpec rest = link.spec().withdrawn().orElse(null);
        boolean rejoins = call.peer().phase() == Phase.DEPOSED;
        if (rest == null
                || link.phase() != Phase.WRITING
                || link.state().change() != null
                || !(rejoins
                        ? areClosed(site, link)
                        : Logbook.unfinishedCuts(site, link).isEmpty())) {
            return completedFuture(link);
        }
        Transitions.Move move = Transitions.tune(link, rest, call.orderedBy());
        String summary = "The added topics and groups left the link before their first copy had ended: "
                + SpecChanges.summary(link.spec(), rest, call.orderedBy());
        String wayOn = rejoins
                ? "open them on the new writer, as 'twinlog check' there says"
                : "wait for their first copy, or take them out with 'twinlog link alter --drop-in-use'";
        return AlterPreview.findUse(site, link, rest)
                .thenCompose(used -> {
                    if (!used.isEmpty()) {
                        throw refusal(link, Names.some(used), wayOn);
                    }
                    return rejoins
                            ? site.call(Address.DRIVER, new LinkChecks.CheckOldWritersTopics(link.at()), Site.LONG)
                                    .exceptionally(failure -> {
                                        throw refusal(link, Words.cause(failure), "start its brokers, or " + wayOn);
                                    })
                            : completedFuture(Done.DONE);
                })
                .thenCompose(safe -> call.dryRun()
                        ? completedFuture(move.to())
                        : site.commit(move, Logbook.note(site, link, "topics-left-behind", summary)));
    }

    private static boolean areClosed(Site site, Link link) {
        return Logbook.unfinishedCuts(site, link)
                .map(Cuts::pending)
                .orElse(Set.of())
                .containsAll(Rounds.partitions(site, link, link.spec()::isJoining));
    }

    private static Refusal refusal(Link link, String why, String wayOn) {
        return new Refusal("The topics that are joining link '" + link.name() + "' would stay on the old writer, but "
                + why + "; " + wayOn + ".");
    }
}
