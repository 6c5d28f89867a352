package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Operator.Progress;
import io.twinlog.core.lease.LeaseCalls.Standing;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.FlipReport.Kind;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Checks one order to fail over. Once the standby has sealed there is no way back, and no way on without the witness. */
final class FailoverOrder {
    private final Site site;
    private final Pilot pilot;
    private final Contacts contacts;
    private final Link link;
    private final Operator.StartFlip call;

    FailoverOrder(Site site, Pilot pilot, Link link, Operator.StartFlip call) {
        this.site = site;
        this.pilot = pilot;
        this.contacts = pilot.contacts;
        this.link = link;
        this.call = call;
    }

    CompletableFuture<Progress> store(Order order) {
        if (isRepeat()) {
            return completedFuture(
                    new Progress(link.name(), link.generation(), "already failed over; reading the report", null));
        }
        Order stored = link.state().order();
        boolean underWay = (link.phase() == Phase.PROMOTING || (stored != null && stored.vouched())) && !call.dryRun();
        Progress begun = FlipOrders.begun(link, link.generation() + 1);
        if (underWay && !(call.vouchPeerDead() && waitsForWitness())) {
            return completedFuture(begun);
        }
        if (link.state().justHandedOver() && !call.dryRun()) {
            FlipOrders.checkGenerationsLeft(link);
        } else if (!underWay) {
            FlipOrders.checkStandby(link);
        }
        CompletableFuture<Boolean> peerAnswers =
                call.vouchPeerDead() ? contacts.peerAnswers(link) : completedFuture(false);
        return contacts.tellWitness(link)
                .handle((standing, failure) -> obstacle(failure == null ? standing : null)
                        .map(obstacle -> peerAnswers.thenApply(answers -> vouch(order, obstacle, answers)))
                        .orElse(completedFuture(order))
                        .thenCompose(
                                allowed -> writerIsSilent(underWay, standing).thenApply(silent -> allowed)))
                .thenCompose(allowed -> allowed)
                .thenCompose(allowed -> call.dryRun()
                        ? DryRuns.promotion(site, link, allowed)
                        : site.commit(seal(pilot.times.checked(allowed))).thenApply(committed -> begun));
    }

    /** Once the old writer is the standby again, the same command is more likely meant for that one. */
    private boolean isRepeat() {
        return !call.dryRun()
                && link.phase() == Phase.WRITING
                && link.state().arming().grantsItself()
                && Logbook.lastReport(site, link)
                        .filter(report -> report.kind() == Kind.FAILOVER && report.generation() == link.generation())
                        .isPresent();
    }

    private Transitions.Move seal(Order order) {
        return link.phase() == Phase.REJOINING ? Transitions.takeBack(link, order) : Transitions.seal(link, order);
    }

    private CompletableFuture<Done> writerIsSilent(boolean underWay, @Nullable Standing witness) {
        return underWay || call.dryRun() || call.deposeLiveWriter()
                ? completedFuture(Done.DONE)
                : Renewals.awaitSilence(site, link, contacts, witness);
    }

    private boolean waitsForWitness() {
        Order order = link.state().order();
        return order != null && order.kind() == Kind.FAILOVER && !order.vouched();
    }

    /** Why only the operator's word could make this failover safe. */
    private Optional<String> obstacle(@Nullable Standing witness) {
        if (link.phase() == Phase.REJOINING) {
            return Optional.of("this cluster is still rejoining after its switchover (wait until "
                    + "'twinlog status' shows it promotable), and may lack much that was written since");
        }
        if (link.phase() == Phase.FOLLOWING && !link.state().promotable()) {
            return Optional.of("its writer has not armed this standby");
        }
        if (witness == null) {
            return Optional.of("the witness does not answer (" + contacts.witnessLine.error() + ")");
        }
        if (contacts.witnessesDiffer()) {
            return Optional.of("its writer was last seen using another witness");
        }
        if (witness.floor().generation() > link.generation() + 1) {
            return Optional.of("the other cluster has since begun a later generation");
        }
        return link.state().ticket().atLeast(witness.aloneAt())
                ? Optional.empty()
                : Optional.of("its writer has since continued alone");
    }

    private Order vouch(Order order, String obstacle, boolean peerAnswers) {
        String refused = "Link '" + link.name() + "' cannot fail over safely, since " + obstacle + "; ";
        if (!call.vouchPeerDead()) {
            throw new Refusal(refused + "if you are certain that the writer is dead, repeat with --vouch-peer-dead.");
        }
        if (peerAnswers) {
            throw new Refusal(refused + "the writer answers, so it is not dead: run 'twinlog switchover'.");
        }
        return new Order(order.id(), order.kind(), order.orderedBy(), true, order.timeoutMs(), order.phaseMs());
    }
}
