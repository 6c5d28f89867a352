package io.twinlog.lab.drill.table;

import io.twinlog.lab.drill.check.FlipFigures;
import io.twinlog.lab.drill.check.FlipFigures.Last;
import io.twinlog.lab.drill.check.Period;
import io.twinlog.lab.drill.check.Verdict;
import io.twinlog.lab.drill.plan.Profile;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.sample.Machine;
import io.twinlog.lab.drill.table.Milestones.Passed;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Where a drill's time went, in Markdown: from the clients' records, the nodes' logs and the machines' samples. */
public final class TimeTable {
    /** Fence, await the last receipts, hand over. A failover only seals. */
    private static final int SWITCHOVER_TRIPS = 3;

    private static final int FAILOVER_TRIPS = 1;

    private final Profile profile;
    private final Verdict verdict;
    private final List<Machine> machines;
    private final Milestones milestones;

    private TimeTable(Profile profile, Verdict verdict, List<Machine> machines, List<Path> logs) {
        this.profile = profile;
        this.verdict = verdict;
        this.machines = machines;
        this.milestones = new Milestones(logs);
    }

    public static String of(Profile profile, Verdict verdict, List<Machine> machines, List<Path> logs) {
        TimeTable table = new TimeTable(profile, verdict, machines, logs);
        return "# Where the time went\n\n"
                + verdict.periods().stream().map(table::section).collect(Collectors.joining());
    }

    private String section(Period period) {
        String text = "## %s%s\n\nFrom %s, for %s s, with %s writing. It carried %s of %d MB/s.\n"
                .formatted(
                        Character.toUpperCase(period.what().charAt(0)),
                        period.what().substring(1),
                        Clock.format(period.startUs()),
                        Table.figure(Clock.seconds(period.endUs() - period.startUs())),
                        period.writer(),
                        Table.figure(period.carriedMbS()),
                        profile.rateMbS());
        Table phases = phases(period);
        long untilUs = period.endUs();
        if (period.flip() >= 0) {
            FlipFigures flip = verdict.flips().get(period.flip());
            double mostS = Stream.of(flip.lastWrite(), flip.lastRead(), flip.lastTransaction())
                    .mapToDouble(Last::p90Seconds)
                    .max()
                    .orElseThrow();
            untilUs = period.startUs() + (long) (mostS * Clock.SECOND_US);
            text += limit(flip)
                    + " Machines are shown until 90%% of each kind of client were across, at %s s."
                            .formatted(Table.figure(mostS));
            add(phases, "A partition acknowledges a write", flip.lastWrite());
            add(phases, "A group reads", flip.lastRead());
            add(phases, "A transactional producer is across", flip.lastTransaction());
        } else {
            text += "A write's limit is stock Kafka's time%s."
                    .formatted(profile.sync() ? " and one round trip, of " + profile.rttMs() + " ms" : "");
        }
        MachineTables used = new MachineTables(machines, period.startUs(), untilUs);
        return text + "\n\n" + phases + changes(period) + waits(period) + used.time() + used.threads()
                + used.requests();
    }

    private String limit(FlipFigures flip) {
        int trips = flip.step().equals(Step.SWITCHOVER.toString()) ? SWITCHOVER_TRIPS : FAILOVER_TRIPS;
        double writeMs = verdict.periods().get(0).waits().stream()
                .findFirst()
                .map(Period.Wait::p99Ms)
                .orElse(0.0);
        return "**It took %s s, against a limit of %s s:** %d x %d ms between the sites, and a steady write's p99."
                .formatted(
                        Table.figure(flip.flipS()),
                        Table.figure((trips * profile.rttMs() + writeMs) / 1e3),
                        trips,
                        profile.rttMs());
    }

    private static void add(Table phases, String what, Last last) {
        phases.add(what, last.medianSeconds(), last.p90Seconds(), last.seconds(), last.who());
    }

    private Table phases(Period period) {
        Table table = new Table("Phase, s", "Half", "90%", "The last", "Who was last");
        ToLongFunction<Passed> tookUs = one -> one.ownMs() < 0 ? one.atUs() - period.startUs() : one.ownMs() * 1_000;
        milestones.phases(period.startUs(), period.endUs()).forEach((phase, nodes) -> {
            List<Passed> inOrder = nodes.values().stream()
                    .sorted(Comparator.comparingLong(tookUs))
                    .toList();
            Passed last = Table.quantile(inOrder, 1);
            if (inOrder.size() == 1) {
                table.add(phase, "", "", Clock.seconds(tookUs.applyAsLong(last)), last.machine());
            } else {
                table.add(
                        phase,
                        Clock.seconds(tookUs.applyAsLong(Table.quantile(inOrder, 0.5))),
                        Clock.seconds(tookUs.applyAsLong(Table.quantile(inOrder, 0.9))),
                        Clock.seconds(tookUs.applyAsLong(last)),
                        new MachineTables(machines, period.startUs(), last.atUs()).beside(last.machine()));
            }
        });
        return table;
    }

    private Table changes(Period period) {
        Table table = new Table("The link changed, s", "On", "Phase", "Protection", "Why");
        milestones
                .changes(period.startUs(), period.endUs())
                .forEach(change -> table.add(
                        Clock.seconds(change.atUs() - period.startUs()),
                        change.machine(),
                        change.phase(),
                        change.protection(),
                        change.reason()));
        return table;
    }

    private static Table waits(Period period) {
        Table table = new Table("Clients waited, ms", "Count", "Typical", "90%", "99%", "The longest");
        period.waits()
                .forEach(wait -> table.add(
                        wait.what(), wait.count(), wait.medianMs(), wait.p90Ms(), wait.p99Ms(), wait.mostMs()));
        return table;
    }
}
