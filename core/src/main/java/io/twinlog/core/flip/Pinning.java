package io.twinlog.core.flip;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.lease.LeaseRules;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.WitnessPin;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A writer's upkeep of its {@link WitnessPin}. When both clusters have met another boot, it proposes that one, adopts it once
 * the standby has stopped relying on the old one, and calls it settled once no broker can hold a lease from the old one.
 */
final class Pinning {
    private final Site site;
    /** The adopted pin, and when this driver first saw it. A job may not last the wait. */
    private @Nullable WitnessPin waitingFor;

    private long sinceNanos;

    Pinning(Site site) {
        this.site = site;
    }

    /** Runs beside any other work of a writer. */
    void start(Job job) {
        job.retry(() -> job.until(() -> change(job).isPresent())
                .thenCompose(
                        due -> change(job).map(site::commit).orElseThrow(() -> new NoAnswer("the witness is silent"))));
        WitnessPin pin = job.link.state().pin();
        if (pin.next() != null) {
            job.until(() -> standbyHas(job, pin))
                    .thenCompose(agreed -> job.commit(Transitions.pin(
                            job.link,
                            new WitnessPin(pin.edition() + 1, pin.next(), null, false),
                            "the standby agrees to the witness's new boot")));
        } else if (!pin.settled()) {
            brokersHaveLeft(job, pin)
                    .thenCompose(left -> job.commit(Transitions.pin(
                            job.link,
                            new WitnessPin(pin.edition() + 1, pin.boot(), null, true),
                            "no lease of the witness's earlier boot is left")));
        }
    }

    /** Whether a settled pin may be only moments away, which spares an armed standby a change of state. */
    static boolean isImminent(Job job) {
        WitnessPin pin = job.link.state().pin();
        if (!pin.settled()) {
            return job.site.absentBrokers().isEmpty();
        }
        return pin.boot() == null
                && job.contacts.witness.knowsPeer(job.link)
                && (job.site.cluster.protocolWith(job.link) == 0 || change(job).isPresent());
    }

    private static Optional<Transitions.Move> change(Job job) {
        Link link = job.link;
        WitnessPin own = link.state().pin();
        UUID boot = job.contacts.witness.boot();
        if (boot == null
                || !job.contacts.witness.knowsPeer(link)
                || job.contacts.witness.isOneOfTwo()
                || job.site.cluster.protocolWith(link) < ProtocolVersion.OLDEST) {
            return Optional.empty();
        }
        // A standby is ahead only of a writer that was restored.
        WitnessPin theirs = job.contacts
                .peersPin(link)
                .filter(pin -> pin.edition() >= own.edition())
                .orElse(own);
        if (boot.equals(own.wanted()) && theirs.equals(own)) {
            return Optional.empty();
        }
        int edition = theirs.edition() + 1;
        WitnessPin next = own.boot() == null
                ? new WitnessPin(edition, boot, null, false)
                : new WitnessPin(edition, own.boot(), boot, own.settled());
        return Optional.of(Transitions.pin(link, next, "both clusters have met this boot of the witness"));
    }

    /** An unarmed standby needs the operator's word whatever its pin, and gets the pin with its arming. */
    private static boolean standbyHas(Job job, WitnessPin pin) {
        return job.link.state().arming().grantsItself()
                || job.contacts.peersPin(job.link).filter(pin::equals).isPresent();
    }

    /** A silent broker is waited out. A failover counts only the new boot's grants, so that one must outlast the others. */
    private CompletableFuture<Done> brokersHaveLeft(Job job, WitnessPin pin) {
        if (!pin.equals(waitingFor)) {
            waitingFor = pin;
            sinceNanos = site.loop.nanos();
        }
        Duration left = LeaseRules.PIN_WAIT.minusNanos(site.loop.nanos() - sinceNanos);
        return job.confirmWithAll(new DriverCalls.ConfirmView(job.link.at(), false))
                .thenCompose(confirmed -> job.outlastLeasesAtWitness())
                .applyToEither(job.sleep(left.isNegative() ? Duration.ZERO : left), done -> done);
    }
}
