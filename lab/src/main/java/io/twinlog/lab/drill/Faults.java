package io.twinlog.lab.drill;

import io.twinlog.lab.drill.load.Bootstraps;
import io.twinlog.lab.drill.load.Topics;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Cluster;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The faults that a drill causes in its sandbox. The seed chooses their kinds, targets and lengths. */
final class Faults {
    private static final int SHORTEST_MS = 1_000;
    private static final int LONGEST_MS = 12_000;
    private static final long FLAP_MS = 700;
    private static final long SLOW_BYTES_A_SECOND = 300_000;
    private static final long FALLING_BEHIND_MS = 3_000;

    /** A fault that has been drawn. Running it causes it, holds it and repairs it. */
    record Plan(String what, Runnable action) {}

    private final Sandbox sandbox;
    private final Layout layout;
    private final Bootstraps addresses;
    private final SplittableRandom random;

    Faults(Sandbox sandbox, Layout layout, Bootstraps addresses, long seed) {
        this.sandbox = sandbox;
        this.layout = layout;
        this.addresses = addresses;
        this.random = new SplittableRandom(seed);
    }

    /** How long after a command its fault strikes. */
    long drawDelayMs(Step step) {
        return random.nextLong(step == Step.SWITCHOVER ? 2_000 : 5_000);
    }

    /** One fault that the promises must survive, in one of the given clusters or between sites. */
    Plan draw(List<Site> running) {
        Site site = pick(running);
        Cluster cluster = sandbox.cluster(site.toString());
        String broker = pick(cluster.brokers()).name();
        String controller = pick(cluster.controllers()).name();
        String name = site.toString();
        String other =
                running.size() > 1 && random.nextInt(3) > 0 ? site.other().toString() : Sandbox.WITNESS;
        long ms = random.nextLong(SHORTEST_MS, LONGEST_MS);
        List<Plan> plans = new ArrayList<>();
        for (String target : List.of(broker, broker, controller, Sandbox.WITNESS)) {
            plans.add(hold("kill " + target, ms, () -> sandbox.kill(target), () -> sandbox.start(target)));
            plans.add(hold("pause " + target, ms, () -> sandbox.pause(target), () -> sandbox.resume(target)));
        }
        Runnable heal = () -> sandbox.heal(name);
        plans.add(hold("wipe the disk of " + broker, ms, () -> sandbox.wipe(broker), () -> sandbox.start(broker)));
        plans.add(hold("isolate " + broker, ms, () -> sandbox.isolate(broker), heal));
        plans.add(hold("isolate " + name, ms, () -> sandbox.isolate(name), heal));
        plans.add(hold("cut the line from " + name + " to " + other, ms, () -> sandbox.cut(name, other), heal));
        plans.add(hold("cut the line from " + other + " to " + name, ms, () -> sandbox.cut(other, name), heal));
        plans.add(hold(
                "slow the line between " + name + " and " + other,
                ms,
                () -> sandbox.slow(name, other, SLOW_BYTES_A_SECOND),
                heal));
        plans.add(new Plan(
                "flap the line between " + name + " and " + other + " for " + ms + " ms", () -> flap(name, other, ms)));
        return pick(plans);
    }

    private static Plan hold(String what, long ms, Runnable cause, Runnable repair) {
        return new Plan(what + " for " + ms + " ms", () -> {
            cause.run();
            sleep(ms);
            repair.run();
        });
    }

    private void flap(String site, String other, long ms) {
        for (long spent = 0; spent < ms; spent += 2 * FLAP_MS) {
            sandbox.cut(site, other);
            sandbox.cut(other, site);
            sleep(FLAP_MS);
            sandbox.heal(site);
            sleep(FLAP_MS);
        }
    }

    void loseRegion(Step step, Site writer) {
        switch (step) {
            case FAILOVER_SILENT -> sandbox.silence(writer.toString());
            case FAILOVER_ISOLATED -> sandbox.isolate(writer.toString());
            case FAILOVER_LAGGING -> {
                everyThirdBroker(writer.other()).forEach(broker -> sandbox.isolate(broker.name()));
                sleep(FALLING_BEHIND_MS);
                sandbox.kill(writer.toString());
                sandbox.heal(writer.other().toString());
            }
            default -> sandbox.kill(writer.toString());
        }
    }

    void restoreRegion(Step lostBy, Site site) {
        if (lostBy == Step.FAILOVER_SILENT) {
            sandbox.resume(site.toString());
        }
        sandbox.heal(site.toString());
        sandbox.start(site.toString());
    }

    /** Lets some brokers miss writes, then makes them lead. Returns the time of the election. */
    long electUncleanly(Site writer) {
        List<Node> behind = everyThirdBroker(writer);
        behind.parallelStream().forEach(broker -> sandbox.stop(broker.name()));
        sleep(FALLING_BEHIND_MS);
        sandbox.cluster(writer.toString()).brokers().stream()
                .filter(broker -> !behind.contains(broker))
                .forEach(broker -> sandbox.kill(broker.name()));
        behind.forEach(broker -> sandbox.launch(broker.name()));
        behind.forEach(broker -> sandbox.start(broker.name()));
        Topics.electUncleanly(
                layout,
                addresses,
                behind.stream().map(broker -> broker.address(Node.DIRECT)).collect(Collectors.joining(",")),
                behind.size());
        long electedUs = Clock.nowUs();
        sandbox.start(writer.toString());
        return electedUs;
    }

    private List<Node> everyThirdBroker(Site site) {
        List<Node> brokers = sandbox.cluster(site.toString()).brokers();
        return IntStream.range(0, brokers.size())
                .filter(i -> i % 3 == 2)
                .mapToObj(brokers::get)
                .toList();
    }

    private <T> T pick(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }

    static void sleep(long ms) {
        Await.within(Duration.ofMillis(ms), () -> false);
    }
}
