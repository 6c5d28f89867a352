package io.twinlog.lab.drill;

import io.twinlog.lab.drill.load.Bootstraps;
import io.twinlog.lab.drill.load.Load;
import io.twinlog.lab.drill.load.Topics;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Timeline.Fault;
import io.twinlog.lab.drill.record.Timeline.Flip;
import io.twinlog.lab.drill.record.Timeline.Rejoin;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Takes a loaded sandbox through the steps of a profile. */
final class Scenario {
    /** Above every target, so that a slow flip is timed and only a stuck one is given up on. */
    private static final Duration CLIENTS_LIMIT = Duration.ofSeconds(90);

    private static final long PROBES_AHEAD_MS = 1_000;

    private final Layout layout;
    private final Bootstraps addresses;
    private final Operator operator;
    private final Faults faults;
    private final Load load;
    private final Consumer<String> narrator;
    private Optional<Step> regionLostBy = Optional.empty();

    Scenario(
            Layout layout,
            Bootstraps addresses,
            Operator operator,
            Faults faults,
            Load load,
            Consumer<String> narrator) {
        this.layout = layout;
        this.addresses = addresses;
        this.operator = operator;
        this.faults = faults;
        this.load = load;
        this.narrator = narrator;
    }

    void play(Step step) {
        if (step != Step.REJOIN && regionLostBy.isEmpty()) {
            operator.awaitPromotable();
        }
        load.probe(true);
        Faults.sleep(PROBES_AHEAD_MS);
        switch (step) {
            case REJOIN -> rejoin();
            case FAULT -> cause(faults.draw(running()), running());
            case UNCLEAN_ELECTION -> electUncleanly();
            default -> flip(step);
        }
        load.awaitAllAtWork(CLIENTS_LIMIT);
        Faults.sleep(layout.profile().settleS() * 1_000L);
        load.probe(false);
    }

    private void flip(Step step) {
        Site from = operator.writer();
        if (step.losesRegion()) {
            narrator.accept(
                    switch (step) {
                        case FAILOVER_SILENT -> "Freezing every node of " + from + ".";
                        case FAILOVER_ISOLATED ->
                            "Cutting " + from + " off from the other sites, but not from its clients.";
                        case FAILOVER_LAGGING ->
                            "Holding some brokers of " + from.other() + " back, then killing " + from + ".";
                        default -> "Killing every node of " + from + ", with transactions open.";
                    });
            during("the loss of " + from, () -> faults.loseRegion(step, from));
            regionLostBy = Optional.of(step);
        }
        narrator.accept("twinlog " + (step.losesRegion() ? "failover" : "switchover") + ", to " + from.other());
        Flip flip = amidFault(step, () -> operator.flip(step));
        narrator.accept("%s writes after %.1f s, with a cut offset for %d partitions. Clients follow by themselves."
                .formatted(
                        flip.to(),
                        Clock.seconds(flip.endUs() - flip.startUs()),
                        flip.cuts().size()));
    }

    private void rejoin() {
        Site site = operator.writer().other();
        Faults.sleep(layout.profile().awayS() * 1_000L);
        narrator.accept("Bringing " + site + " back. It must refuse writes by itself.");
        during("the return of " + site, () -> faults.restoreRegion(regionLostBy.orElseThrow(), site));
        regionLostBy = Optional.empty();
        narrator.accept("twinlog rejoin, on " + site);
        Rejoin rejoin = amidFault(Step.REJOIN, operator::rejoin);
        narrator.accept("%s is the standby after %.1f s. It moved %d records that never crossed to quarantine."
                .formatted(
                        site,
                        Clock.seconds(rejoin.endUs() - rejoin.startUs()),
                        rejoin.suffixes().values().stream()
                                .mapToLong(suffix -> suffix.end() - suffix.start())
                                .sum()));
        operator.exportQuarantines();
    }

    private void electUncleanly() {
        Site writer = operator.writer();
        narrator.accept("Making " + writer + " elect replicas that are behind.");
        long startUs = Clock.nowUs();
        long electedUs = faults.electUncleanly(writer);
        Topics.awaitInSync(layout, addresses, writer);
        operator.fault(new Fault("an unclean election on " + writer, startUs, Clock.nowUs(), electedUs));
    }

    private <T> T amidFault(Step step, Supplier<T> command) {
        if (!layout.profile().faultsInFlips()) {
            return command.get();
        }
        List<Site> running =
                regionLostBy.isEmpty() ? running() : List.of(operator.writer().other());
        long delayMs = faults.drawDelayMs(step);
        Faults.Plan plan = faults.draw(running);
        CompletableFuture<Void> fault = CompletableFuture.runAsync(
                () -> cause(plan, running),
                CompletableFuture.delayedExecutor(
                        delayMs, TimeUnit.MILLISECONDS, task -> new Thread(task, "fault").start()));
        try {
            return command.get();
        } finally {
            fault.exceptionally(error -> {
                        operator.problem("Recovering from '" + plan.what() + "' failed: " + error.getMessage());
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
        });
    }

    private void during(String what, Runnable fault) {
        long startUs = Clock.nowUs();
        try {
            fault.run();
        } finally {
            operator.fault(new Fault(what, startUs, Clock.nowUs(), 0));
        }
    }

    private List<Site> running() {
        return regionLostBy.isEmpty() ? List.of(Site.values()) : List.of(operator.writer());
    }
}
