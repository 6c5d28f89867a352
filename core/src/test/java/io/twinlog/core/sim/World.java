package io.twinlog.core.sim;

import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Protection;
import io.twinlog.core.link.Ticket;
import io.twinlog.core.store.Json;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One run: two clusters and two witnesses go through a storm of faults and commands, then heal. All from one seed. */
final class World {
    static final long STORM_MILLIS = 70_000;
    static final String FIRST_WITNESS = "witness-1";
    static final String SECOND_WITNESS = "witness-2";

    /** Longer than any message is late, and than any switchover's timeout. */
    private static final long QUIET_MILLIS = 26_000;

    private static final long HEALING_MILLIS = 120_000;
    private static final long SAMPLE_MILLIS = 200;

    /** What a run has besides ordinary faults and commands. */
    enum Theme {
        FAULTS,
        FORGETTING,
        /** Automatic failover is on, regions fall silent, and the operator orders no failover. */
        UNATTENDED,
        /** A second witness answers under the same name, to any broker at any time. */
        TWO_WITNESSES
    }

    final Theme theme;
    final Clock clock = new Clock();
    final SplittableRandom random;
    final Promises promises = new Promises(this);
    final SimSteps steps = new SimSteps(this);
    final SimNetwork network;
    final SimOperator operator;
    final Faults faults;
    final Forgetting forgetting = new Forgetting(this);
    final Namesakes namesakes = new Namesakes(this);
    final SimStamps stamps = new SimStamps(this);
    final SimPermissions permissions = new SimPermissions(this);
    final SimPulses pulses = new SimPulses(this);
    final SimReceipts receipts = new SimReceipts(this);
    final SimOrder order = new SimOrder(this);
    final SimCauses causes = new SimCauses(this);
    final SimPauses pauses = new SimPauses(this);
    final StrayWitnesses strays = new StrayWitnesses(this);
    final SimCluster east = new SimCluster(this, "east", true);
    final SimCluster west = new SimCluster(this, "west", false);
    final Map<String, SimWitness> witnesses = new TreeMap<>();
    final Set<Ticket> sealedEarly = new HashSet<>();
    boolean calm;
    /** Whether the operator makes the link synchronous. */
    boolean synchronous;

    /** Whether an old writer raises its epochs late. */
    boolean large;

    /** Lower in the middle of an upgrade. */
    int protocol = ProtocolVersion.LATEST;

    private boolean handoverIsFatal;
    private final Weakening weakening;
    private final Consumer<String> trace;
    private final Map<String, Object> decoded = new HashMap<>();

    /** @param trace takes each thing that happens; null to run faster */
    /** Whether the storm meets the first copy of an added topic. */
    final boolean widens;
    /** Whether the operator disarms and arms the link. */
    final boolean maintains;

    World(long seed, Weakening weakening, Consumer<String> trace) {
        this.weakening = weakening;
        this.trace = trace;
        random = new SplittableRandom(seed);
        widens = weakening == Weakening.NONE && seed % 16 == 15;
        maintains = weakening == Weakening.NONE
                ? seed % 11 == 10
                : weakening == Weakening.DISARMS_WITHOUT_CONSENT || weakening == Weakening.ARMS_AT_ONCE;
        Theme drawn =
                pick(Theme.FAULTS, Theme.FAULTS, Theme.FAULTS, Theme.FORGETTING, Theme.FORGETTING, Theme.UNATTENDED);
        theme = weakening == Weakening.NONE ? seed % 7 == 6 ? Theme.TWO_WITNESSES : drawn : weakening.theme();
        synchronous = weakening == Weakening.NONE ? seed % 3 == 2 : weakening.synchronous();
        large = weakening == Weakening.NONE && seed % 2 == 1;
        order.wanted = weakening == Weakening.NONE ? seed % 12 >= 8 : weakening.ordered();
        network = new SimNetwork(this);
        operator = new SimOperator(this);
        faults = new Faults(this);
        List.of(FIRST_WITNESS, SECOND_WITNESS).forEach(url -> witnesses.put(url, new SimWitness(this, url)));
    }

    /** A world without faults, where east writes and west is promotable. */
    static World atRest() {
        return atRest(false);
    }

    static World atRest(boolean synchronous) {
        return atRest(synchronous, Weakening.NONE);
    }

    static World atRest(boolean synchronous, Weakening weakening) {
        return new World(0, weakening, null).rest(synchronous);
    }

    /** The same, with nodes that do without the recovery point once a link has transactions. It has had none. */
    static World beforeTransactions(Weakening weakening) {
        World world = new World(0, weakening, null);
        world.order.wanted = true;
        world.order.transactions = 0;
        return world.rest(true);
    }

    private World rest(boolean holds) {
        calm = true;
        synchronous = holds;
        begin();
        clock.runFor(10_000);
        return this;
    }

    private void begin() {
        east.start();
        west.start();
        heartbeats();
        sample();
        permissions.start();
        pulses.start();
        operator.create(east);
    }

    Promises run() {
        protocol = Math.min(protocol, ProtocolVersion.OLDEST + random.nextInt(8));

        begin();
        operator.start();
        if (theme == Theme.FORGETTING) {
            stamps.start();
        }
        clock.after(pick(0, 5000, 5000), faults::start);
        if (theme == Theme.TWO_WITNESSES) {
            protocol = ProtocolVersion.LATEST;
            clock.after(pick(0, 5000), strays::start);
        } else if (theme != Theme.FAULTS) {
            for (int left = pick(1, 1, 2, 4); left > 0; left--) {
                clock.after(
                        random.nextLong(STORM_MILLIS),
                        theme == Theme.FORGETTING ? forgetting::strike : faults::isolateRegion);
            }
        } else if (random.nextInt(4) == 0) {
            clock.after(random.nextLong(STORM_MILLIS), () -> disaster(anyCluster()));
        } else {
            handoverIsFatal = random.nextInt(20) == 0;
        }
        clock.runFor(STORM_MILLIS);
        if (promises.violation == null) {
            heal();
        }
        promises.checkAtEnd();
        return promises;
    }

    /** In some runs the new writer dies with the witness around the moment at which it opens. */
    void handedOverTo(SimCluster writer) {
        if (handoverIsFatal) {
            handoverIsFatal = false;
            clock.after(random.nextInt(400), () -> disaster(writer));
        } else if (!calm && random.nextInt(8) == 0) {
            clock.after(random.nextInt(80), () -> faults.strikeNewWriter(writer));
        }
    }

    private void disaster(SimCluster cluster) {
        if (!calm) {
            operator.mourned = cluster;
            faults.disaster(cluster);
        }
    }

    private void heal() {
        note(() -> "the storm ends");
        calm = true;
        network.heal();
        strays.end();
        namesakes.end();
        operator.mourned = null;
        faults.revive(east);
        faults.revive(west);
        while (clock.millis() < STORM_MILLIS + QUIET_MILLIS || !(leads(east) || leads(west))) {
            if (clock.millis() > STORM_MILLIS + HEALING_MILLIS) {
                promises.fail(Promises.Invariant.CONVERGES, "east has " + east.link() + ", and west " + west.link());
                return;
            }
            operator.repair(east);
            operator.repair(west);
            clock.runFor(2000);
        }
    }

    private boolean leads(SimCluster writer) {
        Link link = writer.link();
        Link standby = writer.peer().link();
        Cuts cuts = promises.cuts(writer.image);
        return link != null
                && standby != null
                && link.phase() == Phase.WRITING
                && standby.state().promotable()
                && standby.state().ticket().equals(link.state().ticket())
                && (!link.spec().synchronous() || isProtected(link, standby))
                && order.isSettled(writer.peer())
                && (cuts == null || cuts.pending().isEmpty())
                && !writer.image.attachments().containsKey("outbox")
                && !writer.peer().image.attachments().containsKey("outbox")
                && writer.brokers.stream().allMatch(SimBroker::acceptsWrites)
                && writer.brokers.stream().allMatch(SimBroker::servesReaders)
                && writer.peer().brokers.stream().allMatch(SimBroker::servesReaders)
                && writer.peer().brokers.stream().noneMatch(SimBroker::acceptsWrites);
    }

    private static boolean isProtected(Link writer, Link standby) {
        return writer.state().protection().stage() == Protection.Stage.HOLDING
                && standby.state().protection().stage() == Protection.Stage.LEVEL;
    }

    private void heartbeats() {
        east.checkHeartbeats();
        west.checkHeartbeats();
        clock.after(1000, this::heartbeats);
    }

    private void sample() {
        east.sample();
        west.sample();
        namesakes.sendReceipts();
        stamps.checkReaders();
        permissions.checkReaders();
        pulses.checkReaders();
        pauses.check(east, SAMPLE_MILLIS);
        pauses.check(west, SAMPLE_MILLIS);
        clock.after(SAMPLE_MILLIS, this::sample);
    }

    boolean weakened(Weakening rule) {
        return weakening == rule;
    }

    SimCluster anyCluster() {
        return random.nextBoolean() ? east : west;
    }

    SimWitness witnessOf(Link link) {
        return witnesses.get(link.spec().witness());
    }

    @SafeVarargs
    final <T> T pick(T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    UUID randomId() {
        return new UUID(random.nextLong(), random.nextLong());
    }

    <T> T decode(String json, Class<T> type) {
        return type.cast(decoded.computeIfAbsent(json, text -> Json.read(text, type)));
    }

    void note(Supplier<String> event) {
        if (trace != null) {
            trace.accept(clock.millis() + " " + event.get());
        }
    }
}
