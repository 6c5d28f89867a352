package io.twinlog.core.sim;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.Call;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LeaseCalls;
import io.twinlog.core.call.Store;
import io.twinlog.core.lease.GrantReads;
import io.twinlog.core.lease.OwnGrants;
import io.twinlog.core.link.Arming;
import io.twinlog.core.link.DeletedLinks;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.store.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/** A controller with its metadata log, and three brokers. */
final class SimCluster {
    static final Set<Integer> BROKER_IDS = new TreeSet<>(Set.of(0, 1, 2));
    private static final int MAX_BATCH_CHARS = 6 << 20;

    final String id;
    final List<SimBroker> brokers = new ArrayList<>();
    final Map<String, Event> history = new HashMap<>();
    /** The brokers that have asked to give up their partitions. */
    final Set<Integer> yielded = new TreeSet<>();

    /** What its metadata shows without a leader. */
    List<String> leaderless = List.of();

    String clusterId;
    Image image;

    /** Counts the times that it has forgotten. No connection outlives one. */
    int life;

    long restoredAt;

    /** When it last could mirror the other cluster, and when one of its own brokers last accepted writes. */
    long mirroredAt;

    long wroteAt;
    boolean dead;

    /** Whether a broker has stored that its machine went down. */
    boolean powerLossNoted;

    /** See {@link RestartedStandbyTest}. */
    boolean markMatchesWitness;

    /** Whether the controller has yet to notice what happens to its brokers. */
    boolean unnoticed;

    long controllerDownUntil;
    long promotingSince;

    /** Where the last final point is in the metadata log. */
    long pointOffset;

    /** If set, what this cluster reaches under any witness's name. */
    SimWitness strayWitness;

    /** The last commit that was to create a link. */
    Store.CommitLink creation;

    private final World world;
    private DeletedLinks deleted = new DeletedLinks();
    private final OwnGrants ownGrants = new OwnGrants();
    private final GrantReads grantReads = new GrantReads();
    private int controllerEpoch;
    private NodeClock controllerClock;
    private boolean hasServedGrant;
    private int highestBand;
    private Image deposed;
    private long deposedUntil;

    SimCluster(World world, String id, boolean plainWriter) {
        this.world = world;
        this.id = id;
        clusterId = id;
        image = new Image(0, List.of(), Map.of(), BROKER_IDS, plainWriter);
    }

    void start() {
        controllerClock = new NodeClock(world);
        BROKER_IDS.forEach(brokerId -> brokers.add(new SimBroker(world, this, brokerId)));
    }

    Link link() {
        return image.link();
    }

    SimCluster peer() {
        return id.equals(world.east.id) ? world.west : world.east;
    }

    boolean controllerAnswers() {
        return !dead && world.clock.millis() >= controllerDownUntil;
    }

    void changeController(long outageMillis) {
        controllerDownUntil = world.clock.millis() + outageMillis;
        deposed = image;
        deposedUntil = world.clock.millis() + 15_000;
        controllerEpoch++;
        deleted = new DeletedLinks();
        controllerClock = new NodeClock(world);
        hasServedGrant = false;
    }

    void returnTo(Image backup) {
        life++;
        deleted = new DeletedLinks();
        highestBand = backup.link() == null ? 0 : backup.link().state().localBand();
        image = new Image(image.offset() + 1, backup.links(), backup.attachments(), BROKER_IDS, backup.plainWriter());
    }

    void storePoint() {
        pointOffset = image.offset() + 1;
        publish(new Image(pointOffset, image.links(), image.attachments(), image.live(), image.plainWriter()));
    }

    /** As {@code twinlog open} does. */
    void open() {
        publish(new Image(image.offset() + 1, image.links(), image.attachments(), image.live(), true));
    }

    Object serve(Call<?> call) {
        if (grantReads.active(controllerEpoch, controllerClock.nanos())) {
            ownGrants.forget();
        }
        if (call instanceof LeaseCalls.AskSinceGrant ask) {
            return world.weakened(Weakening.ONLY_WITNESS_WAITED_OUT)
                            || (world.weakened(Weakening.CONTROLLER_FORGETS_GRANTS) && !hasServedGrant)
                    ? new LeaseCalls.Quiet(Long.MAX_VALUE, null, null)
                    : grantReads.quiet(ask.link(), controllerClock.nanos());
        }
        if (call instanceof Store.ReadLinks read) {
            grantReads.read(image.links(), List.of(read), controllerClock.nanos());
            hasServedGrant |=
                    read.ask() != null && link() != null && link().phase().mirrors();
            boolean stale = world.weakened(Weakening.DEPOSED_GRANTS)
                    && world.clock.millis() < deposedUntil
                    && world.random.nextBoolean();
            Set<UUID> alone = ownGrants.read(image.links(), List.of(read));
            boolean stored = world.weakened(Weakening.STORED_STATE_GRANTS);
            List<Link> links = (stale ? deposed : image).links();
            if (world.weakened(Weakening.HOLD_GRANTS)
                    && read.ask() != null
                    && link() != null
                    && link().state().hold() != null) {
                links = List.of(forced(
                        link(),
                        link().phase(),
                        link().state().arming(),
                        link().state().order()));
            }
            if (world.weakened(Weakening.LEVEL_GRANTS_DEGRADED)
                    && read.ask() != null
                    && link() != null
                    && link().state().hold() == null) {
                links = List.of(forced(
                        link(),
                        link().phase(),
                        link().state().arming(),
                        link().state().order()));
            }
            return new Store.Links(links, image.offset(), stored ? null : alone, controllerEpoch);
        }
        if (call instanceof Store.CommitLink commit) {
            return commit(commit);
        }
        if (call instanceof Store.YieldLeaders leaders) {
            yielded.add(leaders.from());
        }
        if (call instanceof Store.RaiseEpochs
                && world.weakened(Weakening.TAKE_BACK_TRUSTS_AN_EARLY_RAISE)
                && link().state().takingBack()) {
            return Done.DONE;
        }
        world.promises.stepDone(this, link(), call, 0);
        return Done.DONE;
    }

    private Store.Committed commit(Store.CommitLink commit) {
        if (commit.attachments().values().stream().mapToInt(String::length).sum() > MAX_BATCH_CHARS) {
            throw new Refusal("The change does not fit one batch of the metadata log.");
        }
        Link before = link();
        boolean expected =
                before == null ? commit.expected().version() == 0 : before.at().equals(commit.expected());
        if (expected && commit.next() == null) {
            deleted.add(before);
        } else if (expected && before == null) {
            creation = commit;
            deleted.checkIsNew(commit.next(), commit.controllerEpoch(), controllerEpoch);
            if (commit.next().state().localBand() < highestBand) {
                throw new Refusal("The topics' leader epochs are above the link's band.");
            }
        }
        if (expected) {
            Map<String, String> attachments = new HashMap<>(image.attachments());
            attachments.putAll(commit.attachments());
            attachments.values().removeIf(String::isEmpty);
            Store.CommitLink applied = weaken(before, commit);
            ownGrants.committed(applied);
            store(applied.next(), commit.next() == null ? Map.of() : attachments);
        }
        return new Store.Committed(expected, link());
    }

    private Store.CommitLink weaken(Link before, Store.CommitLink commit) {
        Link next = commit.next();
        if (world.steps.joinKeepsLevel
                && next != null
                && before != null
                && before.state().inOffice()
                && before.spec().hasJoining()
                && !next.spec().hasJoining()) {
            return new Store.CommitLink(commit.expected(), protectedAsBefore(next), commit.attachments());
        }
        if (world.steps.rewrite != null && next != null && before != null && !next.equals(before)) {
            return new Store.CommitLink(
                    commit.expected(), world.steps.rewrite.apply(before, next), commit.attachments());
        }
        if (next != null
                && before != null
                && next.phase() == Phase.WRITING
                && next.state().disarmed() != before.state().disarmed()
                && world.weakened(
                        next.state().disarmed() ? Weakening.DISARMS_WITHOUT_CONSENT : Weakening.ARMS_AT_ONCE)) {
            Link hasty = forced(next, Phase.WRITING, next.state().disarmed() ? Arming.SOLO : Arming.ARMED, null);
            return new Store.CommitLink(
                    commit.expected(),
                    pinnedAs(next, hasty),
                    commit.attachments(),
                    next.state().ticket());
        }
        if (world.weakened(Weakening.CHANGE_IGNORES_NEVER)
                && next != null
                && before != null
                && next.phase() == Phase.WRITING
                && next.spec().failover().waitsForEver()
                && !next.spec().equals(before.spec())) {
            Link degraded = forced(next, Phase.WRITING, next.state().arming(), null);
            return new Store.CommitLink(commit.expected(), degraded, commit.attachments());
        }
        if (next == null || before == null || next.phase() == before.phase()) {
            return commit;
        }
        if (next.phase() == Phase.DEPOSED
                && world.weakened(Weakening.RESTORED_WRITER_STAYS)
                && peer().link() != null
                && peer().link().state().ticket().generation() == next.generation()) {
            throw SimNetwork.SILENCE;
        }

        if (next.phase() != Phase.PROMOTING) {
            return commit;
        }
        Order order = next.state().order();
        boolean switchover = order.kind() == FlipReport.Kind.SWITCHOVER;
        return world.weakened(switchover ? Weakening.ALONE_AFTER_HANDOVER : Weakening.ALONE_AFTER_ANY_FAILOVER)
                ? new Store.CommitLink(
                        commit.expected(),
                        forced(next, Phase.PROMOTING, Arming.SOLO, order),
                        commit.attachments(),
                        next.state().ticket())
                : commit;
    }

    private Link protectedAsBefore(Link next) {
        ObjectNode state = Json.TEXT.valueToTree(next.state());
        state.put("term", link().state().term())
                .set("protection", Json.TEXT.valueToTree(link().state().protection()));
        return new Link(next.spec(), Json.read(state.toString(), LinkState.class));
    }

    static Link forced(Link link, Phase phase, Arming arming, Order order) {
        LinkState was = link.state();
        return new Link(
                link.spec(),
                new LinkState(
                        was.version() + 1, phase, was.generation(), was.term(), arming, was.agreement(), order, null));
    }

    void store(Link next, Map<String, String> attachments) {
        Image before = image;
        highestBand = Math.max(highestBand, next == null ? 0 : next.state().localBand());
        if (next != null && next.phase() == Phase.PROMOTING && before.link().phase() != Phase.PROMOTING) {
            promotingSince = world.clock.millis();
        }
        // Once one side has ended the link as its writer, applications stay there.
        boolean plainWriter = next == null
                && before.link().state().inOffice()
                && !peer().image.plainWriter();
        publish(new Image(
                before.offset() + 1,
                next == null ? List.of() : List.of(next),
                attachments,
                before.live(),
                plainWriter));
        if (world.namesakes.includes(this)) {
            world.note(() -> "the old " + id + " stores " + (next == null ? "no link" : next.state()));
            world.namesakes.storedByOld(before.link(), next);
        } else if (!Objects.equals(before.link(), next)) {
            world.note(() -> id + " stores " + (next == null ? "no link" : next.state()));
            world.promises.stored(this, before, image);
            world.forgetting.stored(this, before, image);
            world.namesakes.stored(this, before.link(), next);
            world.faults.onTransition();
            if (next != null
                    && next.state().disarmed()
                    && !before.link().state().disarmed()) {
                world.faults.armBesideALongLease(this);
            }
            if (next != null && next.state().hold() != null) {
                world.faults.returnInTheNickOfTime(peer());
            }
            if (next != null && next.state().justHandedOver() && before.link().phase() == Phase.FENCED) {
                world.handedOverTo(peer());
            }
        }
    }

    void sample() {
        if (!dead && !peer().dead && !world.network.isCut(peer().id, id)) {
            mirroredAt = world.clock.millis();
        }
        if (brokers.stream().anyMatch(SimBroker::acceptsWrites)) {
            wroteAt = world.clock.millis();
        }
        if (world.synchronous) {
            brokers.forEach(SimBroker::watchReceipts);
        }
    }

    /** As the controller does: it fences a broker whose heartbeats have stopped, and lets it in again later. */
    void checkHeartbeats() {
        Set<Integer> live = new TreeSet<>();
        for (SimBroker broker : brokers) {
            if (broker.sendsHeartbeats() || (image.live().contains(broker.id) && world.random.nextInt(4) > 0)) {
                live.add(broker.id);
            }
        }
        if (controllerAnswers() && !unnoticed && !live.equals(image.live())) {
            world.note(() -> id + " has live brokers " + live);
            world.order.membersChange(this);
            publish(new Image(image.offset() + 1, image.links(), image.attachments(), live, image.plainWriter()));
        }
    }

    private void publish(Image next) {
        image = next;
        for (int brokerId : BROKER_IDS) {
            world.clock.after(
                    world.random.nextInt(40), () -> brokers.get(brokerId).apply(next));
        }
    }

    /** Settling a new pin would outlast the writer's leases, and so make up for the weakened rule. */
    private static Link pinnedAs(Link pinned, Link forced) {
        LinkState state = forced.state();
        return new Link(
                forced.spec(),
                new LinkState(
                        state.version(),
                        state.phase(),
                        state.generation(),
                        state.term(),
                        state.arming(),
                        state.agreement(),
                        state.order(),
                        state.change(),
                        false,
                        null,
                        null,
                        state.protection(),
                        null,
                        pinned.state().pin(),
                        state.disarmed(),
                        0,
                        null));
    }
}
