package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.plan.Neighbour;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.NeighboursRecord;
import io.twinlog.lab.drill.record.Timeline;
import io.twinlog.lab.drill.record.Timeline.Fault;
import io.twinlog.lab.drill.record.Timeline.Flip;
import io.twinlog.lab.drill.record.Timeline.Rejoin;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** P5: a flip tears, undoes, aborts and holds up no transaction outside its link. */
public final class NeighbourCheck {
    /** The second link stalls until it has given up its lost standby. */
    private static final long LONGEST_US = 20 * Clock.SECOND_US;

    private final Findings findings = new Findings();
    private final Timeline timeline;

    private NeighbourCheck(Timeline timeline) {
        this.timeline = timeline;
    }

    public static Verdict judge(Timeline timeline, List<NeighboursRecord> records) {
        NeighbourCheck check = new NeighbourCheck(timeline);
        records.forEach(check::examine);
        int count = records.stream().mapToInt(record -> record.told().size()).sum();
        return new Verdict(check.findings.violations(), Map.of("neighbours_transactions", count), List.of());
    }

    private void examine(NeighboursRecord record) {
        String name = record.neighbour().name();
        TreeSet<Long> visible = new TreeSet<>();
        record.partitions().forEach(visible::addAll);
        if (!record.partitions().stream().allMatch(List.copyOf(visible)::equals)) {
            findings.add(Rule.NEIGHBOUR_WHOLE, name + " lacks or repeats a transaction in a partition or its copy");
        }
        if (!visible.isEmpty() && visible.last() != record.committed()) {
            findings.add(
                    Rule.NEIGHBOUR_WHOLE,
                    "%s has the records of #%d, and the offset of #%d"
                            .formatted(name, visible.last(), record.committed()));
        }
        for (Ended end : record.told()) {
            String which = "%s#%d, which ended %s,".formatted(name, end.transaction(), Clock.format(end.doneUs()));
            boolean committed = end.outcome() == Outcome.COMMITTED;
            long tookUs = end.doneUs() - end.beganUs();
            if (committed && !visible.contains(end.transaction())) {
                findings.add(Rule.NEIGHBOUR_WHOLE, which + " was committed and is not visible");
            }
            if ((!committed || tookUs > LONGEST_US) && !metItsRegionsLoss(record.neighbour(), end)) {
                findings.add(
                        Rule.NEIGHBOUR_LEFT_ALONE,
                        "%s took %.1f s. %s".formatted(which, Clock.seconds(tookUs), end.error()));
            }
        }
    }

    /** An isolated region still serves what is in no link. */
    private boolean metItsRegionsLoss(Neighbour neighbour, Ended end) {
        return timeline.flips().stream()
                .filter(flip -> flip.failover() && flip.from() == neighbour.site())
                .filter(flip -> neighbour.linked() || flip.step() != Step.FAILOVER_ISOLATED)
                .anyMatch(flip -> lostUs(flip) < end.doneUs() && end.beganUs() < backUs(flip));
    }

    private long lostUs(Flip flip) {
        return timeline.faults().stream()
                .mapToLong(Fault::startUs)
                .filter(us -> us < flip.startUs())
                .max()
                .orElse(flip.startUs());
    }

    private long backUs(Flip flip) {
        return timeline.rejoins().stream()
                .mapToLong(Rejoin::endUs)
                .filter(us -> us > flip.startUs())
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
