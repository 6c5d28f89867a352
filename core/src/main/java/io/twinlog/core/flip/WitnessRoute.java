package io.twinlog.core.flip;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.LeaseCalls.Seat;
import io.twinlog.core.call.LeaseCalls.Standing;
import io.twinlog.core.call.LeaseCalls.TellWitness;
import io.twinlog.core.link.Link;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * The driver's way to the witness. After a failure it goes through the next live broker, so that a failover does not
 * depend on one machine's line to the outside.
 */
final class WitnessRoute {
    private final Site site;
    private int via;

    WitnessRoute(Site site) {
        this.site = site;
        via = site.cluster.brokerId();
    }

    CompletableFuture<Standing> tell(Link link, TellWitness call) {
        int tried = via;
        CompletableFuture<Standing> answer = tried == site.cluster.brokerId()
                ? direct(site, link, call)
                : site.call(new Address.Broker(tried), new DriverCalls.RelayToWitness(call), Site.QUICK);
        return answer.whenComplete((standing, failure) -> {
            if (failure != null && via == tried) {
                TreeSet<Integer> brokers = new TreeSet<>(site.cluster.liveBrokers());
                brokers.add(site.cluster.brokerId());
                via = Objects.requireNonNullElse(brokers.higher(tried), brokers.first());
            }
        });
    }

    /** A broker dials only the witness that its own metadata names for this very seat. */
    static CompletableFuture<Standing> relay(Site site, TellWitness call) {
        Link link = site.link(call.seat().link())
                .filter(own -> Seat.of(own).equals(call.seat()))
                .orElseThrow(() -> new NoAnswer("broker " + site.cluster.brokerId() + " has other settings"));
        return direct(site, link, call);
    }

    private static CompletableFuture<Standing> direct(Site site, Link link, TellWitness call) {
        return site.call(new Address.Witness(link.spec().witness()), call, Site.QUICK);
    }
}
