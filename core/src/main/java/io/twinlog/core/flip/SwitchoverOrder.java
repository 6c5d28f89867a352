package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Operator.Progress;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Checks one order to switch over, on the standby. Writes pause until it has caught up, so it must be close first. */
final class SwitchoverOrder {
    /** How long it waits for a standby that is still joining or catching up. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private static final Duration RECHECK = Duration.ofMillis(200);

    private final Site site;
    private final Pilot pilot;
    private final String name;
    private final Order order;
    private final boolean dryRun;
    private final long deadlineNanos;

    SwitchoverOrder(Site site, Pilot pilot, String name, Order order, boolean dryRun) {
        this.site = site;
        this.pilot = pilot;
        this.name = name;
        this.order = order;
        this.dryRun = dryRun;
        deadlineNanos = site.loop.nanos() + PATIENCE.toNanos();
    }

    CompletableFuture<Progress> send() {
        Link link = site.named(name);
        if (link.phase() == Phase.PROMOTING && !dryRun) {
            return completedFuture(FlipOrders.begun(link, link.generation() + 1));
        }
        if (link.phase() == Phase.REJOINING && isPatient() && !link.spec().paused()) {
            return site.await(() -> !site.sees(link.spec().id(), link.state()::equals), RECHECK)
                    .thenCompose(changed -> send());
        }
        FlipOrders.checkNoStalemate(link, pilot.contacts.livePeer());
        FlipOrders.checkStandby(link);
        FlipOrders.checkNotPaused(link);
        if (dryRun || site.cluster.protocolWithPeer(link) < ProtocolVersion.FOURTH || !isWriting(link)) {
            return checkWithWriter(link);
        }
        return Readiness.glance(site, link).thenCompose(glance -> {
            if (glance.isPresent() && !glance.get().isClose() && isPatient()) {
                return later();
            }
            return glance.filter(known -> known.isClose() && known.fits(order))
                    .map(known -> invite(link, known.topics()))
                    .orElseGet(() -> checkWithWriter(link));
        });
    }

    private boolean isWriting(Link link) {
        Link peer = pilot.contacts.livePeer();
        return peer != null
                && !pilot.contacts.peerLine.lastFailed()
                && peer.phase() == Phase.WRITING
                && peer.generation() == link.generation();
    }

    /** Nothing crosses the line before the order does. The writer begins only if its topics are still these. */
    private CompletableFuture<Progress> invite(Link link, String topics) {
        // The stamp must be older than the stored invitation.
        boolean mayOffer = link.state().promotable() && order.timeoutMs() >= TakeBack.HEAD_START.toMillis();
        DriverCalls.Stamp stamp = mayOffer ? pilot.contacts.peersStamp() : null;
        CompletableFuture<Link> invited = stamp == null ? completedFuture(link) : pilot.invitations.store(link);
        return invited.thenCompose(standby -> begin(standby, order, topics, stamp)
                .handle((news, failure) -> failure == null && hasBegun(standby, news.link())
                        ? completedFuture(FlipOrders.begun(standby, standby.generation() + 1))
                        : afterDoubt(standby))
                .thenCompose(progress -> progress));
    }

    private static boolean hasBegun(Link standby, @Nullable Link writer) {
        return writer != null && (writer.state().order() != null || writer.generation() > standby.generation());
    }

    /** The long way finds the words for what is wrong, or joins a switchover whose answer was lost. */
    private CompletableFuture<Progress> afterDoubt(Link standby) {
        Link now = site.named(name);
        return now.phase() == Phase.PROMOTING || now.generation() > standby.generation()
                ? completedFuture(FlipOrders.begun(standby, standby.generation() + 1))
                : checkWithWriter(now);
    }

    private CompletableFuture<Progress> checkWithWriter(Link link) {
        int protocol = site.cluster.protocolWithPeer(link);
        return Readiness.obstacle(site, link, pilot.contacts, order).thenCompose(obstacle -> {
            if (obstacle.isPresent() && !isPatient()) {
                throw new Refusal(obstacle.get());
            }
            // A driver that has just started has yet to hear whether the writer can hand transactions over.
            if (obstacle.isPresent() || (protocol == 0 && isPatient())) {
                return later();
            }
            Order agreed = order.keepingTransactions(order.keepsTransactions() && protocol >= ProtocolVersion.THIRD);
            return begin(link, agreed, null, null)
                    .thenCompose(news -> dryRun
                            ? DryRuns.promotion(site, link, agreed, null)
                            : completedFuture(FlipOrders.begun(link, link.generation() + 1)));
        });
    }

    private CompletableFuture<DriverCalls.News> begin(
            Link link, Order agreed, @Nullable String topics, DriverCalls.@Nullable Stamp invitation) {
        var call = new DriverCalls.BeginHandover(link, pilot.times.checked(agreed), dryRun, topics, invitation);
        return site.call(Address.peer(link.spec()), call, Site.LONG.dividedBy(3))
                .thenApply(news -> {
                    pilot.contacts.hear(news.link());
                    return news;
                });
    }

    private CompletableFuture<Progress> later() {
        return site.sleep(RECHECK).thenCompose(waited -> send());
    }

    private boolean isPatient() {
        return deadlineNanos - site.loop.nanos() > 0;
    }
}
