package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.check.Period.Wait;
import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.record.Event.Committed;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Timeline;
import io.twinlog.lab.drill.record.Timeline.Flip;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Cuts a drill into {@link Period}s, and times what clients did in each. */
final class Periods implements Check {
    private enum Kind {
        WRITE("A stock producer's write"),
        LIGHT("A light producer's write"),
        PROBE("A probe"),
        IN_TRANSACTION("A write in a transaction"),
        FIRST_COMMIT("A commit, protocol 1"),
        SECOND_COMMIT("A commit, protocol 2"),
        OFFSETS("A stock group's commit of offsets");

        final String label;

        Kind(String label) {
            this.label = label;
        }
    }

    private static final Map<Role, Kind> WRITERS = Map.of(
            Role.PRODUCER, Kind.WRITE,
            Role.LIGHT_PRODUCER, Kind.LIGHT,
            Role.PROBE, Kind.PROBE,
            Role.TRANSACTOR, Kind.IN_TRANSACTION);

    private record Tally(String what, int flip, LongAdder bytes, Map<Kind, Histogram> waitsUs) {
        Tally(String what, int flip) {
            this(what, flip, new LongAdder(), new ConcurrentSkipListMap<>());
        }
    }

    private final Evidence evidence;
    private final NavigableMap<Long, Tally> byStartUs = new TreeMap<>();

    Periods(Evidence evidence) {
        this.evidence = evidence;
        Timeline timeline = evidence.timeline();
        byStartUs.put(timeline.startUs(), new Tally("steady running", -1));
        timeline.periods().forEach((us, what) -> byStartUs.put(us, new Tally(what, -1)));
        timeline.besides()
                .forEach(flip -> byStartUs.put(flip.orderedUs(), new Tally("the other link's " + flip.step(), -1)));
        timeline.faults().forEach(fault -> byStartUs.put(fault.startUs(), new Tally(fault.what(), -1)));
        timeline.rejoins().forEach(one -> byStartUs.put(one.startUs(), new Tally("the rejoin of " + one.site(), -1)));
        for (int i = 0; i < timeline.flips().size(); i++) {
            Flip flip = timeline.flips().get(i);
            byStartUs.put(flip.orderedUs(), new Tally("the " + flip.step() + " to " + flip.to(), i));
        }
        byStartUs.keySet().removeIf(us -> us < timeline.startUs() || us >= timeline.endUs());
    }

    @Override
    public void examine(PartitionHistory partition) {
        for (Sent sent : partition.sent.values()) {
            Kind kind = WRITERS.get(Client.ownerOf(sent.id()).role());
            if (kind != null && sent.acknowledged()) {
                note(kind, sent.sentUs(), sent.doneUs());
                at(sent.doneUs()).ifPresent(tally -> tally.bytes().add(sent.bytes()));
            }
        }
        partition.commits.forEach((group, commits) -> {
            if (group.role() == Role.GROUP) {
                for (Committed commit : commits) {
                    note(Kind.OFFSETS, commit.sentUs(), commit.doneUs());
                }
            }
        });
    }

    @Override
    public void conclude() {
        evidence.general(Ended.class)
                .filter(end -> end.outcome() == Outcome.COMMITTED)
                .forEach(end -> note(
                        Client.ownerOf(end.transaction()).usesFirstTransactionProtocol()
                                ? Kind.FIRST_COMMIT
                                : Kind.SECOND_COMMIT,
                        end.endingUs(),
                        end.doneUs()));
    }

    private void note(Kind kind, long fromUs, long untilUs) {
        at(fromUs)
                .ifPresent(tally -> tally.waitsUs()
                        .computeIfAbsent(kind, any -> new ConcurrentHistogram(2))
                        .recordValue(Math.max(0, untilUs - fromUs)));
    }

    private Optional<Tally> at(long us) {
        return Optional.ofNullable(us < evidence.timeline().endUs() ? byStartUs.floorEntry(us) : null)
                .map(Map.Entry::getValue);
    }

    List<Period> all() {
        List<Period> periods = new ArrayList<>();
        byStartUs.forEach((startUs, tally) -> {
            long endUs = Objects.requireNonNullElse(
                    byStartUs.higherKey(startUs), evidence.timeline().endUs());
            List<Wait> waits = new ArrayList<>();
            tally.waitsUs()
                    .forEach((kind, us) -> waits.add(new Wait(
                            kind.label,
                            us.getTotalCount(),
                            us.getValueAtPercentile(50) / 1e3,
                            us.getValueAtPercentile(90) / 1e3,
                            us.getValueAtPercentile(99) / 1e3,
                            us.getMaxValue() / 1e3)));
            periods.add(new Period(
                    tally.what(),
                    startUs,
                    endUs,
                    tally.flip() < 0
                            ? evidence.excuses().writerAt(startUs)
                            : evidence.timeline().flips().get(tally.flip()).to(),
                    tally.bytes().sum() / (double) (endUs - startUs),
                    waits,
                    tally.flip()));
        });
        return periods;
    }
}
