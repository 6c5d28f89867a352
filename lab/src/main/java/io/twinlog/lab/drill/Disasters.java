package io.twinlog.lab.drill;

import io.twinlog.lab.drill.check.ReplicaLog;
import io.twinlog.lab.drill.load.Bootstraps;
import io.twinlog.lab.drill.load.Topics;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Timeline.Fault;
import io.twinlog.lab.drill.record.Timeline.Tear;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What befalls a whole cluster in a drill: its loss and return, and unclean elections. */
final class Disasters {
    private static final long FALLING_BEHIND_MS = 3_000;
    private static final long WRITING_MS = 2_000;
    private static final long AWAKE_ALONE_MS = 3_000;
    private static final long HEARING_MS = 1_500;
    private static final long PAST_THE_LEASE_MS = 5_000;

    private final Sandbox sandbox;
    private final Layout layout;
    private final Bootstraps addresses;
    private final Consumer<Fault> timeline;
    private final SplittableRandom random;

    Disasters(Sandbox sandbox, Layout layout, Bootstraps addresses, Consumer<Fault> timeline, long seed) {
        this.sandbox = sandbox;
        this.layout = layout;
        this.addresses = addresses;
        this.timeline = timeline;
        this.random = new SplittableRandom(seed).split();
    }

    void loseRegion(Step step, Site writer) {
        switch (step) {
            case FAILOVER_SILENT -> sandbox.blackOut(writer.toString());
            case FAILOVER_ISOLATED -> sandbox.isolate(writer.toString());
            case FAILOVER_LATE -> {
                sandbox.kill(writer.toString());
                Faults.sleep(PAST_THE_LEASE_MS);
            }
            case FAILOVER_POWER_LOSS -> cutPower(writer);
            case FAILOVER_LAGGING -> {
                everyThirdBroker(writer.other(), 2).forEach(broker -> sandbox.isolate(broker.name()));
                Faults.sleep(FALLING_BEHIND_MS);
                sandbox.kill(writer.toString());
                sandbox.heal(writer.other().toString());
            }
            case FAILOVER_DEGRADED -> {
                sandbox.cut(writer.toString(), writer.other().toString());
                Faults.sleep(FALLING_BEHIND_MS);
                killBeforeOrAsItIsHeard(writer);
            }
            case FAILOVER_UNCLEAN -> {
                electUncleanly(writer, 2, true, this::order);
                Faults.sleep(WRITING_MS);
                killBeforeOrAsItIsHeard(writer);
            }
            default -> sandbox.kill(writer.toString());
        }
    }

    private void killBeforeOrAsItIsHeard(Site writer) {
        if (random.nextBoolean()) {
            sandbox.heal(writer.toString());
            Faults.sleep(random.nextLong(HEARING_MS));
        }
        sandbox.kill(writer.toString());
        sandbox.heal(writer.toString());
    }

    private void cutPower(Site writer) {
        long startUs = Clock.nowUs();
        Map<String, Long> lost = sandbox.powerLoss(writer.toString(), random);
        Map<Integer, Long> lostFrom = new HashMap<>();
        for (int number = 0; number < layout.profile().partitions(); number++) {
            Long offset = lost.get(layout.name(number).toString());
            if (offset != null) {
                lostFrom.put(number, offset);
            }
        }
        timeline.accept(new Fault("cut the power of " + writer, startUs, Clock.nowUs(), 0, null, lostFrom));
    }

    /** Whether a frozen region wakes in the middle of the failover, rather than just before its rejoin. */
    boolean drawEarlyWaking() {
        return random.nextBoolean();
    }

    /** The frozen region stays cut off, so only its own clocks can tell it that it must refuse its clients. */
    void wake(Site site) {
        sandbox.resume(site.toString());
    }

    void restoreRegion(Step lostBy, Site site) {
        if (lostBy == Step.FAILOVER_SILENT) {
            wake(site);
            Faults.sleep(AWAKE_ALONE_MS);
        }
        sandbox.heal(site.toString());
        sandbox.start(site.toString());
        if (lostBy == Step.FAILOVER_POWER_LOSS) {
            long startUs = Clock.nowUs();
            Map<Integer, Long> ends = electedEnds(site);
            timeline.accept(
                    new Fault("the logs that " + site + " came back with", startUs, Clock.nowUs(), 0, null, ends));
        }
    }

    /** From the leaders' disks, since one that may have lost its tail tells no client where it ends. */
    private Map<Integer, Long> electedEnds(Site site) {
        Map<Integer, Node> brokers = sandbox.cluster(site.toString()).brokers().stream()
                .collect(Collectors.toMap(Node::id, broker -> broker));
        Map<Integer, Long> ends = new HashMap<>();
        Topics.leaders(layout, addresses, site)
                .forEach((number, leader) -> ends.put(
                        number,
                        ReplicaLog.end(
                                layout.name(number), folders(List.of(Objects.requireNonNull(brokers.get(leader)))))));
        return ends;
    }

    /** Follows the manual's page on a lost region. */
    void replaceStandby(Step step, Site site) {
        String standby = site.toString();
        String writer = site.other().toString();
        if (step == Step.RESTORE_STANDBY) {
            sandbox.backup(standby);
            Faults.sleep(FALLING_BEHIND_MS);
            sandbox.restore(standby);
        } else if (random.nextBoolean()) {
            sandbox.rebuild(standby);
        } else {
            sandbox.wipe(standby);
        }
        sandbox.start(standby);
        if (step == Step.REBUILD_STANDBY && layout.profile().secured()) {
            sandbox.security().admitStaff(sandbox.cluster(standby));
        }
        sandbox.twinlog(
                writer,
                "link",
                "replace-standby",
                "--writer=" + sandbox.cluster(writer).peer(),
                "--vouch-peer-dead");
        sandbox.twinlog(standby, "rejoin");
    }

    void electUncleanly(Site writer) {
        electUncleanly(writer, 2, false, this::order);
    }

    /** Kafka elects as it fences the dead or admits the living, whichever comes last. */
    void letKafkaElectUncleanly(Site writer) {
        Topics.allowUncleanElections(layout, addresses, addresses.direct(writer), true);
        // Those that return next have missed nothing, so they must not be elected uncleanly too.
        electUncleanly(
                writer, 2, false, survivors -> Topics.allowUncleanElections(layout, addresses, survivors, false));
    }

    private void order(String survivors) {
        Topics.electUncleanly(layout, addresses, survivors);
    }

    /** The standby has the first history, and next hears of the third. */
    void electUncleanlyTwice(Site writer) {
        electUncleanly(writer, 2, true, this::order);
        electUncleanly(writer, 1, true, this::order);
        sandbox.heal(writer.toString());
    }

    /** Lets some brokers miss writes, and leaves only those. The last step gets their addresses, and makes them lead. */
    private void electUncleanly(Site writer, int third, boolean unheard, Consumer<String> onceAlone) {
        long startUs = Clock.nowUs();
        List<Node> behind = everyThirdBroker(writer, third);
        List<Node> ahead = sandbox.cluster(writer.toString()).brokers().stream()
                .filter(broker -> !behind.contains(broker))
                .toList();
        behind.parallelStream().forEach(broker -> sandbox.stop(broker.name()));
        Faults.sleep(FALLING_BEHIND_MS);
        ahead.forEach(broker -> sandbox.kill(broker.name()));
        if (unheard) {
            sandbox.cut(writer.toString(), writer.other().toString());
            sandbox.cut(writer.other().toString(), writer.toString());
        }
        Map<Integer, Tear> tears = ReplicaLog.tears(layout, folders(behind), folders(ahead));
        behind.forEach(broker -> sandbox.launch(broker.name()));
        behind.forEach(broker -> sandbox.start(broker.name()));
        String survivors =
                behind.stream().map(broker -> broker.address(Node.DIRECT)).collect(Collectors.joining(","));
        Topics.awaitOnly(addresses, survivors, behind.size());
        onceAlone.accept(survivors);
        long electedUs = Clock.nowUs();
        sandbox.start(writer.toString());
        Topics.awaitInSync(layout, addresses, writer);
        timeline.accept(new Fault("an unclean election on " + writer, startUs, Clock.nowUs(), electedUs, tears));
    }

    static List<Path> folders(List<Node> brokers) {
        return brokers.stream()
                .flatMap(broker -> broker.logDirs().stream())
                .map(Path::of)
                .toList();
    }

    private List<Node> everyThirdBroker(Site site, int third) {
        List<Node> brokers = sandbox.cluster(site.toString()).brokers();
        return IntStream.range(0, brokers.size())
                .filter(i -> i % 3 == third)
                .mapToObj(brokers::get)
                .toList();
    }
}
