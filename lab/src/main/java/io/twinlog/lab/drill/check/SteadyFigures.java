package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Timeline.Fault;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** The figures of undisturbed running, and the requirement that the load was really carried. */
final class SteadyFigures implements Check {
    private static final double LEAST_DELIVERED = 0.95;
    private static final int DIGITS = 3;

    private final Evidence evidence;
    private final LongAdder calmBytes = new LongAdder();
    private final LongAdder records = new LongAdder();
    private final LongAccumulator worstLagUs = new LongAccumulator(Math::max, -1);
    private final LongAccumulator convergeUs = new LongAccumulator(Math::max, -1);
    private final Histogram produceUs = new ConcurrentHistogram(DIGITS);
    private final Histogram pointAgeUs = new ConcurrentHistogram(DIGITS);

    SteadyFigures(Evidence evidence) {
        this.evidence = evidence;
    }

    @Override
    public void examine(PartitionHistory partition) {
        records.add(partition.log.records().size());
        for (Sent sent : partition.sent.values()) {
            Role role = Client.ownerOf(sent.id()).role();
            if (sent.acknowledged()
                    && (role == Role.PRODUCER || role == Role.LIGHT_PRODUCER)
                    && evidence.excuses().calm(sent.doneUs(), sent.doneUs())) {
                calmBytes.add(sent.bytes());
                if (role == Role.PRODUCER && evidence.excuses().calm(sent.sentUs(), sent.doneUs())) {
                    produceUs.recordValue(Math.max(0, sent.doneUs() - sent.sentUs()));
                }
            }
        }
        if (partition.transactional) {
            measurePointAge(partition);
        } else {
            measureLag(partition);
            evidence.timeline().faults().stream()
                    .filter(Fault::unclean)
                    .forEach(fault -> measureConvergence(partition, fault));
        }
    }

    private Stream<Read> standbyReads(PartitionHistory partition, Role role) {
        return Arrays.stream(Site.values())
                .flatMap(site -> partition.readsOf(role.at(site)).stream()
                        .filter(read -> evidence.excuses().writerAt(read.atUs()) != site));
    }

    /** From the writer's acknowledgement until a consumer of the standby has the record. */
    private void measureLag(PartitionHistory partition) {
        Histogram lagUs = new Histogram(DIGITS);
        standbyReads(partition, Role.WATCHER)
                .forEach(read -> partition
                        .sendOf(read)
                        .filter(Sent::acknowledged)
                        .ifPresent(sent -> record(lagUs, sent.doneUs(), read.atUs())));
        if (lagUs.getTotalCount() > 0) {
            worstLagUs.accumulate(lagUs.getValueAtPercentile(99));
        }
    }

    /** The standby shows a commit once a point covers it, so it trails the writer by the point's age. */
    private void measurePointAge(PartitionHistory partition) {
        Map<Long, Long> firstSeenUs = new HashMap<>();
        for (Site site : Site.values()) {
            partition
                    .readsOf(Role.COMMITTED_WATCHER.at(site))
                    .forEach(read -> firstSeenUs.merge(read.id(), read.atUs(), Math::min));
        }
        standbyReads(partition, Role.COMMITTED_WATCHER)
                .filter(read -> read.transaction() != 0)
                .forEach(read -> record(pointAgeUs, firstSeenUs.getOrDefault(read.id(), read.atUs()), read.atUs()));
    }

    private void record(Histogram histogram, long fromUs, long untilUs) {
        if (evidence.excuses().calm(fromUs, untilUs) && evidence.excuses().mirrored(fromUs, untilUs)) {
            histogram.recordValue(Math.max(0, untilUs - fromUs));
        }
    }

    /** Until the standby serves a record of the new history, which its in-sync replicas then hold. */
    private void measureConvergence(PartitionHistory partition, Fault fault) {
        Site standby = evidence.excuses().writerAt(fault.electedUs()).other();
        partition.readsOf(Role.WATCHER.at(standby)).stream()
                .filter(read -> partition.log.holds(read)
                        && partition
                                .sendOf(read)
                                .filter(sent -> sent.doneUs() > fault.electedUs())
                                .isPresent())
                .findFirst()
                .ifPresent(read -> convergeUs.accumulate(read.atUs() - fault.electedUs()));
    }

    @Override
    public void conclude() {
        double wanted = evidence.layout().profile().rateMbS();
        if (deliveredMbS() < LEAST_DELIVERED * wanted) {
            evidence.findings()
                    .add(
                            Rule.RATE_DELIVERED,
                            "%.2f of %.2f MB/s was acknowledged in the %.1f s without faults or flips"
                                    .formatted(
                                            deliveredMbS(),
                                            wanted,
                                            Clock.seconds(evidence.excuses().calmUs())));
        }
    }

    private double deliveredMbS() {
        return calmBytes.sum() / (double) Math.max(1, evidence.excuses().calmUs());
    }

    void addTo(Map<String, Number> figures) {
        if (worstLagUs.get() >= 0) {
            figures.put("lag_ms", worstLagUs.get() / 1_000);
        }
        if (convergeUs.get() >= 0) {
            figures.put("unclean_converge_s", Clock.seconds(convergeUs.get()));
        }
        Histogram commitUs = new Histogram(DIGITS);
        evidence.general(Ended.class)
                .filter(end -> end.outcome() == Outcome.COMMITTED)
                .forEach(end -> record(commitUs, end.endingUs(), end.doneUs()));
        putP99(figures, "recovery_point_age_ms", pointAgeUs);
        putP99(figures, "produce_p99_ms", produceUs);
        putP99(figures, "commit_p99_ms", commitUs);
        figures.put("delivered_mb_s", Math.round(deliveredMbS() * 100) / 100.0);
        figures.put("records_checked", records.sum());
        figures.put("transactions_checked", evidence.general(Ended.class).count());
    }

    private static void putP99(Map<String, Number> figures, String name, Histogram micros) {
        if (micros.getTotalCount() > 0) {
            figures.put(name, micros.getValueAtPercentile(99) / 100 / 10.0);
        }
    }
}
