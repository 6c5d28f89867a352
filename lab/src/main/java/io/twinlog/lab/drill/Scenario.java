package io.twinlog.lab.drill;

import io.twinlog.lab.drill.load.Bootstraps;
import io.twinlog.lab.drill.load.LeaderRotation;
import io.twinlog.lab.drill.load.Topics;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Moment;
import io.twinlog.lab.drill.plan.SecondLink;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Timeline.Fault;
import io.twinlog.lab.drill.record.Timeline.Flip;
import io.twinlog.lab.drill.record.Timeline.Rejoin;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Takes a loaded sandbox through the steps of a profile. */
final class Scenario {
    /** Above every target, so that a slow flip is timed and only a stuck one is given up on. */
    private static final Duration CLIENTS_LIMIT = Duration.ofSeconds(90);

    private static final long PROBES_AHEAD_MS = 1_000;

    /** The last moments of a flip come after its command has returned. */
    private static final Duration MOMENT_LIMIT = Duration.ofSeconds(60);

    private final Layout layout;
    private final Bootstraps addresses;
    private final List<Strand> strands;
    private final Sandbox sandbox;
    private final Faults faults;
    private final Disasters disasters;
    private final Set<Site> imagedWithSuffix = EnumSet.noneOf(Site.class);
    private final Consumer<String> narrator;
    private Optional<Step> regionLostBy = Optional.empty();
    private boolean automatic;

    /** That of the link which the present step is about. A rejoin or a fault stays with the step before. */
    private Operator operator;

    /** Those that the last flip moved. */
    private List<Strand> moved = List.of();

    private long regionLostUs;

    Scenario(List<Strand> strands, Bootstraps addresses, Sandbox sandbox, long seed, Consumer<String> narrator) {
        this.strands = strands;
        this.layout = strands.get(0).layout;
        this.addresses = addresses;
        this.operator = strands.get(0).operator;
        this.sandbox = sandbox;
        this.faults = new Faults(sandbox, layout, addresses, seed);
        this.disasters = new Disasters(sandbox, layout, addresses, this::note, seed);
        this.narrator = narrator;
    }

    /** Plays the profile's steps, and calls back after each flip. */
    void play(Runnable flipped) {
        running().forEach(this::saveDiskImage);
        SecondLink second = layout.profile().second();
        for (int place = 0; place < layout.profile().steps().size(); place++) {
            Step step = layout.profile().steps().get(place);
            if (regionLostBy.isEmpty()) {
                operator = strands.get(second != null && second.steps().contains(place) ? 1 : 0).operator;
            }
            play(step);
            if (step == Step.SWITCHOVER || step == Step.REJOIN) {
                flipped.run();
            }
        }
    }

    private void play(Step step) {
        if (step != Step.REJOIN && regionLostBy.isEmpty()) {
            if (automatic != (step == Step.OUTAGE)) {
                automatic = !automatic;
                operator.automate(automatic);
            }
            strands.forEach(strand -> strand.operator.awaitPromotable());
        }
        strands.forEach(strand -> strand.load().probe(true));
        Faults.sleep(PROBES_AHEAD_MS);
        switch (step) {
            case REJOIN -> rejoin();
            case FAULT -> cause(faults.draw(running()), running());
            case UNCLEAN_ELECTION, UNCLEAN_ELECTIONS, UNCLEAN_ALLOWED -> electUncleanly(step);
            case REBUILD_STANDBY, RESTORE_STANDBY -> replaceStandby(step);
            case ELECTIONS -> {
                narrator.accept("Passing the lead of every partition of " + operator.writer() + " round its replicas.");
                during(
                        "elections in every partition",
                        () -> strands.forEach(
                                strand -> LeaderRotation.run(strand.layout, addresses, operator.writer())));
            }
            default -> flip(step);
        }
        if (step == Step.REJOIN) {
            Operator.sideBySide(() -> moved.forEach(strand -> strand.operator.account()), this::settle);
        } else {
            settle();
        }
    }

    private void settle() {
        strands.parallelStream().forEach(strand -> strand.load().awaitAllAtWork(CLIENTS_LIMIT));
        Faults.sleep(layout.profile().settleS() * 1_000L);
        strands.forEach(strand -> strand.load().probe(false));
    }

    /** A fault strikes the clients of both links. */
    private void note(Fault fault) {
        strands.forEach(strand -> strand.operator.fault(fault));
    }

    private void during(String what, Runnable disturbance) {
        Operator.during(what, disturbance, this::note);
    }

    private void flip(Step step) {
        Site from = operator.writer();
        moved = strands.stream()
                .filter(strand -> step.losesRegion()
                        ? strand.operator.writer() == from
                        : Objects.equals(strand.operator.link(), operator.link()))
                .toList();
        if (step.losesRegion()) {
            regionLostUs = Clock.nowUs();
            narrator.accept(
                    switch (step) {
                        case FAILOVER_SILENT -> "Freezing every node of " + from + ", and dropping its packets.";
                        case FAILOVER_ISOLATED ->
                            "Cutting " + from + " off from the other sites, but not from its clients.";
                        case FAILOVER_LAGGING ->
                            "Holding some brokers of " + from.other() + " back, then killing " + from + ".";
                        case FAILOVER_DEGRADED -> "Cutting the line from " + from + ", then killing it.";
                        case FAILOVER_UNCLEAN -> "Making " + from + " elect replicas that are behind, then killing it.";
                        case FAILOVER_POWER_LOSS -> "Cutting the power of " + from + ", with transactions open.";
                        default -> "Killing every node of " + from + ", with transactions open.";
                    });
            during("the loss of " + from, () -> disasters.loseRegion(step, from));
            regionLostBy = Optional.of(step);
        }
        narrator.accept(
                step == Step.OUTAGE
                        ? "Waiting for " + from.other() + " to fail over by itself."
                        : "twinlog " + (step.losesRegion() ? "failover" : "switchover") + ", to " + from.other());
        boolean sync = moved.stream().anyMatch(strand -> strand.layout.profile().sync());
        amidFault(step, () -> {
                    Operator.Order order = operator.orderFlip(step, sync);
                    return moved.stream()
                            .map(strand -> strand.operator.note(order))
                            .toList();
                })
                .forEach(flip -> narrate(flip, sync));
    }

    private void narrate(Flip flip, boolean sync) {
        narrator.accept("%s writes after %.1f s, with a cut offset for %d partitions. Clients follow by themselves."
                .formatted(
                        flip.to(),
                        Clock.seconds(flip.endUs() - flip.startUs()),
                        flip.cuts().size()));
        if (flip.failover() && sync) {
            narrator.accept((flip.lossAccepted() ? "It took --accept-loss, and was " : "It was ")
                    + (flip.lossless() ? "lossless." : "not lossless."));
        }
    }

    private void rejoin() {
        Site site = operator.writer().other();
        Faults.sleep(layout.profile().awayS() * 1_000L);
        narrator.accept("Bringing " + site + " back. It must refuse writes by itself.");
        during("the return of " + site, () -> disasters.restoreRegion(regionLostBy.orElseThrow(), site));
        // To a link that went on where it was, its standby was away all this time.
        Fault away = new Fault("the absence of " + site, regionLostUs, Clock.nowUs(), 0);
        strands.stream().filter(strand -> !moved.contains(strand)).forEach(strand -> strand.operator.fault(away));
        if (imagedWithSuffix.add(site)) {
            saveDiskImage(site);
        }
        regionLostBy = Optional.empty();
        narrator.accept("twinlog rejoin, on " + site);
        amidFault(
                        Step.REJOIN,
                        () -> moved.parallelStream()
                                .map(strand -> strand.operator.rejoin())
                                .toList())
                .forEach(this::narrate);
    }

    private void narrate(Rejoin rejoin) {
        narrator.accept("%s is the standby after %.1f s. It moved %d records that never crossed to quarantine."
                .formatted(
                        rejoin.site(),
                        Clock.seconds(rejoin.endUs() - rejoin.startUs()),
                        rejoin.suffixes().values().stream()
                                .mapToLong(suffix -> suffix.end() - suffix.start())
                                .sum()));
    }

    private void replaceStandby(Step step) {
        Site standby = operator.writer().other();
        narrator.accept(
                step == Step.REBUILD_STANDBY
                        ? "Installing " + standby + " again on empty disks."
                        : "Restoring " + standby + " from a backup.");
        during("the replacement of " + standby, () -> disasters.replaceStandby(step, standby));
        saveDiskImage(standby);
    }

    private void saveDiskImage(Site site) {
        if (faults.needsDiskImages()) {
            during("a pause to copy a disk of " + site, () -> faults.saveDiskImage(site));
        }
    }

    private void electUncleanly(Step step) {
        Site writer = operator.writer();
        if (step == Step.UNCLEAN_ELECTION) {
            narrator.accept("Making " + writer + " elect replicas that are behind.");
            disasters.electUncleanly(writer);
        } else if (step == Step.UNCLEAN_ALLOWED) {
            narrator.accept("Leaving " + writer + " only replicas that are behind, which Kafka may elect by itself.");
            disasters.letKafkaElectUncleanly(writer);
        } else {
            narrator.accept("Making " + writer + " elect replicas that are behind, twice, with the standby cut off.");
            disasters.electUncleanlyTwice(writer);
        }
    }

    private <T> T amidFault(Step step, Supplier<T> command) {
        if (!layout.profile().faultsInFlips()) {
            return command.get();
        }
        Site from = operator.writer();
        List<Site> running = regionLostBy.isEmpty() ? running() : List.of(from.other());
        if (faults.nextLosesData()) {
            running.forEach(site -> Topics.awaitInSync(layout, addresses, site));
        }
        boolean needsWord = step.losesRegion() && faults.nextRestartsWitness();
        Moment moment = faults.drawMoment(step);
        Faults.Plan drawn = faults.draw(running);
        boolean wakes = step == Step.FAILOVER_SILENT && disasters.drawEarlyWaking();
        String what = "%s%s, at %s of the %s".formatted(drawn.what(), wakes ? " and wake " + from : "", moment, step);
        Cue cue = new Cue(
                moment,
                running.stream()
                        .flatMap(site -> sandbox.cluster(site.toString()).brokers().stream())
                        .map(Node::output)
                        .toList());
        CompletableFuture<Void> fault = CompletableFuture.runAsync(
                () -> {
                    cue.await();
                    if (wakes) {
                        disasters.wake(from);
                    }
                    cause(new Faults.Plan(what, drawn.action()), running);
                    if (needsWord) {
                        operator.vouchUnlessWriting(from.other());
                    }
                },
                task -> new Thread(task, "fault").start());
        try {
            return command.get();
        } finally {
            cue.giveUpIn(MOMENT_LIMIT);
            fault.exceptionally(error -> {
                        operator.problem("The fault '" + what + "' or its repair failed: " + error.getMessage());
                        return null;
                    })
                    .join();
        }
    }

    /** The next fault waits for full replication, since Kafka itself survives only one lost replica. */
    private void cause(Faults.Plan plan, List<Site> running) {
        narrator.accept("Fault: " + plan.what() + ".");
        during(plan.what(), () -> {
            plan.action().run();
            running.forEach(site -> Topics.awaitInSync(layout, addresses, site));
            running.forEach(site -> Topics.electPreferred(addresses, site));
        });
    }

    private List<Site> running() {
        return regionLostBy.isEmpty() ? List.of(Site.values()) : List.of(operator.writer());
    }
}
