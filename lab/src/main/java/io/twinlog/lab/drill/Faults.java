package io.twinlog.lab.drill;

import io.twinlog.lab.drill.load.Bootstraps;
import io.twinlog.lab.drill.load.Topics;
import io.twinlog.lab.drill.plan.FaultKind;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Moment;
import io.twinlog.lab.drill.plan.Profile;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** The faults that a drill causes in its sandbox. The seed chooses their kinds, targets, lengths and moments. */
final class Faults {
    private static final int SHORTEST_MS = 1_000;
    private static final int LONGEST_MS = 12_000;
    private static final long FLAP_MS = 700;
    private static final long SHORTEST_STALL_MS = 300;
    private static final long LONGEST_STALL_MS = 2_000;
    private static final long SLOW_BYTES_A_SECOND = 300_000;
    private static final int LONGEST_JUMP_S = 40;

    /** A fault that has been drawn. Running it causes it, holds it and repairs it. */
    record Plan(String what, Runnable action) {}

    private final Sandbox sandbox;
    private final Layout layout;
    private final Bootstraps addresses;
    private final long seed;
    private final SplittableRandom random;
    private final Deque<FaultKind> coming = new ArrayDeque<>();
    private int moments;

    Faults(Sandbox sandbox, Layout layout, Bootstraps addresses, long seed) {
        this.sandbox = sandbox;
        this.layout = layout;
        this.addresses = addresses;
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        Profile profile = layout.profile();
        List<FaultKind> kinds = profile.faultKinds().isEmpty() ? possibleKinds(profile) : profile.faultKinds();
        profile.steps().stream()
                .filter(step -> step == Step.FAULT || (profile.faultsInFlips() && step.isCommand()))
                .forEach(step -> coming.add(pick(kinds)));
    }

    private static List<FaultKind> possibleKinds(Profile profile) {
        List<FaultKind> kinds = new ArrayList<>(List.of(FaultKind.values()));
        kinds.removeIf(kind -> kind == FaultKind.WIPE_CONTROLLER && profile.controllers() < 3);
        kinds.removeIf(
                kind -> kind == FaultKind.JUMP_CLOCK && profile.libfaketime().isEmpty());
        // A broker holds more of a flip than any other node, so it is struck more often.
        kinds.addAll(List.of(FaultKind.KILL_BROKER, FaultKind.PAUSE_BROKER));
        return kinds;
    }

    /** Consecutive seeds take a command's moments in turn, so that few runs cover them all. */
    Moment drawMoment(Step step) {
        List<Moment> all = Moment.of(step);
        List<Moment> wanted =
                all.stream().filter(layout.profile().faultMoments()::contains).toList();
        List<Moment> from = wanted.isEmpty() ? all : wanted;
        return from.get(Math.floorMod(seed + moments++, from.size()));
    }

    boolean nextLosesData() {
        return coming.element().losesData();
    }

    boolean nextRestartsWitness() {
        return coming.element() == FaultKind.WIPE_WITNESS;
    }

    boolean needsDiskImages() {
        return coming.contains(FaultKind.OLD_DISK);
    }

    /**
     * Keeps the disk of a cluster's driver as it is now. Kafka itself would bring deleted keys back from so old a
     * replica of the compacted topic, so that is left out.
     */
    void saveDiskImage(Site site) {
        sandbox.saveDisk(driver(site), layout.profile().prefix() + "-compacted");
    }

    /** One fault that the promises must survive, in one of the given clusters or between sites. */
    Plan draw(List<Site> running) {
        Site site = pick(running);
        String name = site.toString();
        String broker = random.nextBoolean()
                ? driver(site)
                : pick(sandbox.cluster(name).brokers()).name();
        String other =
                running.size() > 1 && random.nextInt(3) > 0 ? site.other().toString() : Sandbox.WITNESS;
        long ms = random.nextLong(SHORTEST_MS, LONGEST_MS);
        Runnable heal = () -> sandbox.heal(name);
        return switch (coming.remove()) {
            case KILL_BROKER -> restart("kill ", broker, ms, sandbox::kill);
            case PAUSE_BROKER -> pause(broker, ms);
            case WIPE_BROKER -> restart("wipe the disk of ", broker, ms, sandbox::wipe);
            case POWER_LOSS_BROKER -> {
                SplittableRandom tails = random.split();
                yield restart("cut the power of ", broker, ms, target -> sandbox.powerLoss(target, tails));
            }
            case FILL_BROKER -> fill(broker, ms);
            case OLD_DISK -> restart("put an old disk into ", driver(site), ms, sandbox::restore);
            case ISOLATE_BROKER -> hold("isolate " + broker, ms, () -> sandbox.isolate(broker), heal);
            case KILL_CONTROLLER ->
                restart("kill the controller ", controller(site).name(), ms, sandbox::kill);
            case PAUSE_CONTROLLER -> pause(controller(site).name(), ms);
            case WIPE_CONTROLLER -> wipeController(site, ms);
            case FILL_CONTROLLER -> fill(controller(site).name(), ms);
            case PAUSE_WITNESS -> pause(Sandbox.WITNESS, ms);
            case WIPE_WITNESS -> restart("wipe the ", Sandbox.WITNESS, ms, sandbox::wipe);
            case RESTART_REGION -> restart("kill ", name, ms, sandbox::kill);
            case PAUSE_REGION -> pause(name, ms);
            case ISOLATE_REGION -> hold("isolate " + name, ms, () -> sandbox.isolate(name), heal);
            case CUT_LINE -> random.nextBoolean() ? cut(name, other, ms, heal) : cut(other, name, ms, heal);
            case SLOW_LINE ->
                hold(
                        "slow the line between " + name + " and " + other,
                        ms,
                        () -> sandbox.slow(name, other, SLOW_BYTES_A_SECOND),
                        heal);
            case FLAP_LINE ->
                new Plan(
                        "flap the line between " + name + " and " + other + " for " + ms + " ms",
                        () -> flap(name, other, ms));
            case JUMP_CLOCK -> jumpClock(random.nextBoolean() ? broker : name, ms);
            case STUTTER_BROKER ->
                new Plan(
                        "stutter " + broker + " for " + ms + " ms",
                        () -> sandbox.stutter(broker, Duration.ofMillis(ms)));
            case STALL_CONNECTIONS -> {
                SplittableRandom stalls = random.split();
                yield new Plan(
                        "stall one connection at a time between " + name + " and " + other + " for " + ms + " ms",
                        () -> stallInTurn(name, other, ms, stalls));
            }
        };
    }

    /** The live broker with the lowest ID drives a cluster's flips. */
    private String driver(Site site) {
        return sandbox.cluster(site.toString()).brokers().get(0).name();
    }

    /** The active one, since a cluster hardly notices the loss of another. */
    private Node controller(Site site) {
        int active = Topics.activeController(addresses, site, -1);
        return sandbox.cluster(site.toString()).controllers().stream()
                .filter(node -> node.id() == active)
                .findAny()
                .orElseThrow();
    }

    private Plan restart(String verb, String target, long ms, Consumer<String> end) {
        return hold(verb + target, ms, () -> end.accept(target), () -> sandbox.start(target));
    }

    private Plan pause(String target, long ms) {
        return hold("pause " + target, ms, () -> sandbox.pause(target), () -> sandbox.resume(target));
    }

    private Plan fill(String node, long ms) {
        return hold("fill the disk of " + node, ms, () -> sandbox.fillDisk(node), () -> {
            sandbox.kill(node);
            sandbox.start(node);
        });
    }

    /** Raft is safe only if a voter that has forgotten its log takes no part in choosing its successor. */
    private Plan wipeController(Site site, long ms) {
        Node node = controller(site);
        return hold("wipe the disk of " + node.name(), ms, () -> sandbox.wipe(node.name()), () -> {
            Topics.activeController(addresses, site, node.id());
            sandbox.start(node.name());
        });
    }

    private Plan cut(String from, String to, long ms, Runnable heal) {
        return hold("cut the line from " + from + " to " + to, ms, () -> sandbox.cut(from, to), heal);
    }

    private Plan jumpClock(String target, long ms) {
        int seconds = random.nextInt(-LONGEST_JUMP_S, LONGEST_JUMP_S);
        return hold(
                "shift the clock of %s by %+d s".formatted(target, seconds),
                ms,
                () -> sandbox.shiftClock(target, Duration.ofSeconds(seconds)),
                () -> sandbox.shiftClock(target, Duration.ZERO));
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

    private void stallInTurn(String site, String other, long ms, SplittableRandom stalls) {
        for (long spent = 0; spent < ms; ) {
            Duration length = Duration.ofMillis(stalls.nextLong(SHORTEST_STALL_MS, LONGEST_STALL_MS));
            boolean outward = stalls.nextBoolean();
            sandbox.stall(outward ? site : other, outward ? other : site, length, stalls.nextInt());
            sleep(length.toMillis());
            spent += length.toMillis();
        }
    }

    private <T> T pick(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }

    static void sleep(long ms) {
        Await.within(Duration.ofMillis(ms), () -> false);
    }
}
