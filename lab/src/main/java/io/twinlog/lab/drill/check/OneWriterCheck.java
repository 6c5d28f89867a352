package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.PartitionHistory.describe;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Timeline.Flip;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * P2. A producer on each cluster's direct listeners keeps writing throughout. Once the new writer
 * has acknowledged anything, nothing sent later may be accepted by the old one, until it is told to
 * write again.
 */
final class OneWriterCheck implements Check {
    private static final long LEASE_US = 4 * Clock.SECOND_US;

    private final Evidence evidence;
    private final Queue<Sent> accepted = new ConcurrentLinkedQueue<>();

    OneWriterCheck(Evidence evidence) {
        this.evidence = evidence;
    }

    @Override
    public void examine(PartitionHistory partition) {
        if (evidence.layout().topicOf(partition.number) != Layout.DIRECT_TOPIC) {
            return;
        }
        Set<Long> stored = partition.reads.values().stream()
                .flatMap(List::stream)
                .map(Read::id)
                .collect(Collectors.toSet());
        partition.sent.values().stream()
                .filter(sent -> Client.ownerOf(sent.id()).role() == Role.DIRECT_PRODUCER)
                .filter(sent -> sent.acknowledged() || stored.contains(sent.id()))
                .forEach(accepted::add);
    }

    @Override
    public void conclude() {
        List<Flip> flips = evidence.timeline().flips();
        forbid(
                Rule.ONE_WRITER,
                Site.WEST,
                0,
                flips.isEmpty() ? Long.MAX_VALUE : flips.get(0).startUs(),
                "before any flip");
        for (Flip flip : flips) {
            long nextUs = evidence.excuses().nextFlipUs(flip);
            OptionalLong openedUs = acceptedBy(flip.to())
                    .filter(sent -> sent.acknowledged() && sent.doneUs() > flip.startUs())
                    .mapToLong(Sent::doneUs)
                    .min();
            if (openedUs.orElse(Long.MAX_VALUE) >= nextUs) {
                evidence.findings()
                        .add(Rule.CLIENTS_RESUME, "no direct write was acknowledged after " + flip.describe());
            }
            long sinceUs = Math.min(flip.endUs(), openedUs.orElse(Long.MAX_VALUE));
            if (flip.step() == Step.FAILOVER_ISOLATED || flip.step() == Step.FAILOVER_SILENT) {
                forbid(
                        Rule.LEASE_ENDS,
                        flip.from(),
                        flip.startUs() + LEASE_US,
                        nextUs,
                        "over 4 s after it was cut off");
            }
            forbid(
                    Rule.ONE_WRITER,
                    flip.from(),
                    sinceUs,
                    nextUs,
                    "although " + flip.to() + " had been writing since " + Clock.format(sinceUs));
        }
    }

    private void forbid(Rule rule, Site site, long fromUs, long untilUs, String why) {
        acceptedBy(site)
                .filter(sent -> sent.sentUs() > fromUs && sent.doneUs() < untilUs)
                // A request that timed out may still be on its way when the cluster next becomes the writer.
                .filter(sent -> sent.acknowledged() || untilUs - sent.doneUs() > 10 * Clock.SECOND_US)
                .forEach(sent -> evidence.findings()
                        .add(
                                rule,
                                evidence.layout().name(sent.partition()) + ": " + describe(sent) + " was accepted by "
                                        + site + " " + why));
    }

    private Stream<Sent> acceptedBy(Site site) {
        return accepted.stream().filter(sent -> Client.ownerOf(sent.id()).equals(Role.DIRECT_PRODUCER.at(site)));
    }
}
