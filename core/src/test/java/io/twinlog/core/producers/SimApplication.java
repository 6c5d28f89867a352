package io.twinlog.core.producers;

import io.twinlog.core.producers.Judge.Stage;
import io.twinlog.core.producers.SimCoordinator.Side;
import io.twinlog.core.producers.TransactionalId.Standing;
import io.twinlog.core.producers.TransactionalId.State;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Instances of one application that writes the first of two links, while both lag and flip apart. Commits' answers get
 * lost, handovers are taken back, and coordinators miss promotions. It throws at the first untrue answer.
 */
final class SimApplication {
    private static final int STEPS = 60;

    private static final class Instance {
        long producerId;
        long previousId;
        short epoch;
        /** Its transaction is under way, or its commit unanswered. */
        boolean begun;

        boolean committing;
        /** Whether a cut has aborted or dropped that transaction. */
        boolean undone;
        /** The row of the writer's log that commits it; -1 if none, and 0 once it has crossed. */
        int commitRow = -1;
        /** The same for the row that fenced the instance before it. */
        int startRow;
        /** And for the row that gave it its producer ID. */
        int renewalRow;
        /** Whether a cut has taken that row. */
        boolean unknown;
    }

    final List<String> trace = new ArrayList<>();
    int confirmed;
    int denied;
    int fencedZombies;
    int lostRenewals;
    /** A known issue: the other link's failover closed the entry, and a cut took both that and the renewal. */
    int shutOut;
    /** Off, to show that the model notices. */
    boolean heedsLineages = true;
    /** Whether links are altered too. */
    boolean alters;
    /** On, to show that the model notices. */
    boolean marksAtEachAlter;
    /** Whether a coordinator may be loaded, and yet unable to settle. */
    boolean shadowsFail;
    /** Off, to show that the model notices. */
    boolean pointsWait = true;
    /** The same, for the other link's settlement. */
    boolean firstPointsWaitForAll = true;
    /** As Kafka does, at the first record after a renewal. */
    boolean forgetsPreviousId;

    private final Random random;
    private final boolean perTransaction;
    private final UnaryOperator<Succession> weaken;
    private final List<SimCoordinator> clusters = List.of(new SimCoordinator(), new SimCoordinator());
    private final List<Instance> zombies = new ArrayList<>();
    /** The link that the application writes, and the other. */
    private UUID pay = new UUID(0, 2);

    private UUID logs = new UUID(0, 4);
    private @Nullable Instance live;
    private long nextProducerId;
    private boolean ended;
    private boolean logsFailedOver;
    private final Set<SimCoordinator> promoted = new HashSet<>();

    SimApplication(long seed, boolean perTransaction, UnaryOperator<Succession> weaken) {
        random = new Random(seed);
        this.perTransaction = perTransaction;
        this.weaken = weaken;
        clusters.get(0).peer = clusters.get(1);
        clusters.get(1).peer = clusters.get(0);
        for (UUID link : List.of(pay, logs)) {
            SimCoordinator first = clusters.get(link.equals(pay) ? 0 : random.nextInt(2));
            first.side(link).writes = true;
            first.peer.side(link).stage = Stage.STANDBY;
        }
    }

    void run() {
        for (int step = 0; step < STEPS && !ended; step++) {
            UUID link = random.nextBoolean() ? pay : logs;
            switch (random.nextInt(alters ? 14 : 12)) {
                case 0 -> start();
                case 1, 2, 3, 4 -> work();
                case 5, 6 -> mirror(link);
                case 7 -> switchOver(link);
                case 8 -> failOver(link);
                case 9 -> rejoin(link);
                case 12 -> alter(link);
                case 13 -> move();
                default -> clusters.forEach(cluster -> settleLate(cluster, link));
            }
            clusters.forEach(SimCoordinator::restart);
            checkZombies();
        }
    }

    private SimCoordinator writer(UUID link) {
        return clusters.get(clusters.get(0).side(link).writes ? 0 : 1);
    }

    private void start() {
        SimCoordinator writer = writer(pay);
        TransactionalId entry = writer.entry();
        if (writer.holds()) {
            return;
        }
        // Nothing is left of a producer ID that a cut took, so no rule can tell its holder from a later one.
        if (live != null && !live.unknown) {
            zombies.add(live);
        }
        live = new Instance();
        if (entry == null || entry.interruption() != null || (entry.mark() != null && !entry.isCarried())) {
            renew(live);
        } else {
            live.producerId = entry.producerId();
            live.previousId = entry.previousProducerId();
            live.epoch = (short) (entry.producerEpoch() + 2);
            writer.lineages.takeOver(entry, live.producerId);
            write(live, State.EMPTY, live.epoch);
        }
        live.startRow = writer.log.size();
        note("start");
    }

    private void renew(Instance instance) {
        TransactionalId old = writer(pay).entry();
        instance.previousId = old == null ? -1 : old.producerId();
        instance.producerId = nextProducerId++;
        instance.epoch = 0;
        if (old != null) {
            writer(pay).lineages.takeOver(old, instance.producerId);
        }
        write(instance, State.EMPTY, 0);
        instance.renewalRow = writer(pay).log.size();
        instance.unknown = false;
    }

    private void write(Instance instance, State state, int epoch) {
        TransactionalId last = writer(pay).entry();
        long previousId = forgetsPreviousId && last != null ? last.producerId() : instance.previousId;
        writer(pay)
                .store(
                        new TransactionalId(
                                instance.producerId, previousId, (short) epoch, state, perTransaction, null),
                        pay);
    }

    /** The live instance's next request. */
    private void work() {
        Instance me = live;
        SimCoordinator writer = writer(pay);
        if (me == null || writer.holds()) {
            return;
        }
        TransactionalId entry = writer.entry();
        if (entry == null || entry.interruption() != null) {
            workAfterCut(me, entry == null ? Standing.MUST_ABORT : standing(entry, me));
            return;
        }
        require(entry.producerId() == me.producerId, "the live instance is fenced");
        int endEpoch = perTransaction ? me.epoch + 1 : me.epoch;
        if (!me.begun) {
            require(entry.producerEpoch() == me.epoch && entry.isIdle(), "the live instance is fenced");
            me.begun = true;
            write(me, State.OPEN, me.epoch);
        } else if (entry.state() == State.OPEN) {
            require(entry.producerEpoch() == me.epoch, "the live instance is fenced");
            require(!me.undone, "a commit is confirmed although a cut took its records");
            write(me, State.COMMITTED, endEpoch);
            me.committing = true;
            me.commitRow = writer.log.size();
        } else {
            require(entry.state() == State.COMMITTED && entry.producerEpoch() == endEpoch, "a commit is forgotten");
            confirm(me);
        }
        note("work");
    }

    private void workAfterCut(Instance me, Standing standing) {
        if (standing == Standing.FENCED && me.unknown && logsFailedOver) {
            shutOut++;
            live = null;
            return;
        }
        require(standing != Standing.FENCED, "the live instance is fenced");
        boolean repeats = me.begun && (me.committing || random.nextBoolean());
        if (repeats && standing == Standing.COMMITTED && perTransaction) {
            confirm(me);
        } else if (repeats && standing != Standing.MUST_ABORT) {
            // Flips in both directions can leave no way to tell which link's word counts.
            require(!perTransaction || promoted.size() == 2, "a commit has no outcome");
            live = null;
        } else {
            require(me.commitRow < 0 || me.undone, "a commit is abortable although it is visible");
            denied += me.committing ? 1 : 0;
            finish(me);
            renew(me);
        }
        note("after a cut: " + standing);
    }

    private void confirm(Instance me) {
        require(me.commitRow >= 0 && !me.undone, "a commit is confirmed although a cut took its records");
        confirmed += me.commitRow == 0 ? 1 : 0;
        me.epoch += (short) (perTransaction ? 1 : 0);
        finish(me);
    }

    private static void finish(Instance me) {
        me.begun = false;
        me.committing = false;
        me.undone = false;
        me.commitRow = -1;
    }

    private Standing standing(TransactionalId entry, Instance asking) {
        boolean earlier = !entry.knows(asking.producerId)
                && heedsLineages
                && writer(pay).lineages.hasFenced(entry, asking.producerId);
        return earlier ? Standing.FENCED : entry.standing(asking.producerId, asking.epoch);
    }

    private void checkZombies() {
        TransactionalId entry = writer(pay).entry();
        for (Instance zombie : ended || writer(pay).holds() ? List.<Instance>of() : zombies) {
            require(entry != null, "an instance is forgotten");
            Interruption cut = Objects.requireNonNull(entry).interruption();
            boolean same = entry.producerId() == zombie.producerId;
            boolean fenced = cut == null
                    ? !same || entry.producerEpoch() > zombie.epoch
                    : standing(entry, zombie) == Standing.FENCED;
            require(fenced, "a fenced instance can go on");
            fencedZombies += cut == null ? 0 : 1;
        }
    }

    private void mirror(UUID link) {
        SimCoordinator writer = writer(link);
        Side standby = writer.peer.side(link);
        // A coordinator settles within a second of loading, unless that link's shadow is offline.
        boolean settling = (!shadowsFail || (firstPointsWaitForAll && standby.blind))
                && (writer.side(pay).owed || writer.side(logs).owed);
        if (standby.stage == Stage.STANDBY && !settling && !(pointsWait && writer.side(link).owed)) {
            standby.copied = writer.log.size();
            standby.point = standby.blind || random.nextBoolean() ? standby.copied : standby.point;
            standby.blind = false;
            note("mirror " + name(link));
        }
    }

    private void switchOver(UUID link) {
        SimCoordinator old = writer(link);
        Side next = old.peer.side(link);
        if (next.stage != Stage.STANDBY || next.blind || old.side(pay).owed || old.side(logs).owed) {
            return;
        }
        next.copied = old.log.size();
        next.point = next.copied;
        old.side(link).writes = false;
        if (link.equals(pay)) {
            cut(Integer.MAX_VALUE, Integer.MAX_VALUE, false);
        }
        promote(old.peer, link, Stage.SWITCHED_OVER);
        rejoin(link);
        old.side(link).stage = Stage.STANDBY;
    }

    /** Where the standby has no point yet, this is a take-back. */
    private void failOver(UUID link) {
        SimCoordinator old = writer(link);
        Side next = old.peer.side(link);
        if (next.stage != Stage.STANDBY || (next.blind && old.side(link).stage == Stage.FAILED_OVER)) {
            return;
        }
        if (link.equals(pay)) {
            cut(next.blind ? 0 : next.copied, next.blind ? 0 : next.point, true);
        }
        old.side(link).writes = false;
        logsFailedOver |= link.equals(logs);
        old.side(link).owed = false;
        old.side(link).stage = null;
        promote(old.peer, link, Stage.FAILED_OVER);
    }

    private void cut(int copied, int point, boolean aborts) {
        Instance me = live;
        if (me == null) {
            ended = !zombies.isEmpty() || !writer(pay).log.isEmpty();
            return;
        }
        if (me.startRow > copied) {
            // No rule can tell the instances apart once a start is lost; the run ends here.
            ended = true;
            return;
        }
        me.startRow = 0;
        lostRenewals += me.renewalRow > copied ? 1 : 0;
        me.unknown |= me.renewalRow > copied;
        me.renewalRow = 0;
        if (me.commitRow >= 0 && me.commitRow <= point) {
            me.commitRow = 0;
        } else if (me.begun && aborts) {
            me.undone = true;
            me.commitRow = -1;
        }
    }

    private void promote(SimCoordinator cluster, UUID link, Stage stage) {
        Side side = cluster.side(link);
        side.writes = true;
        side.stage = stage;
        side.owed = true;
        promoted.add(cluster);
        side.aborted = Set.of();
        note(stage + " " + name(link) + (side.blind ? ", taken back" : ""));
        if (random.nextInt(4) > 0) {
            settleLate(cluster, link);
        }
    }

    private void settleLate(SimCoordinator cluster, UUID link) {
        Side side = cluster.side(link);
        if (!side.owed) {
            return;
        }
        UUID other = link.equals(pay) ? logs : pay;
        if (side.stage == Stage.FAILED_OVER && cluster.side(other).stage == Stage.SWITCHED_OVER) {
            settleLate(cluster, other);
        }
        cluster.settle(link, weaken);
        TransactionalId once = cluster.entry();
        cluster.settle(link, weaken);
        note("settle " + name(link));
        require(Objects.equals(once, cluster.entry()), "settling twice changes the entry");
        side.owed = false;
    }

    /** The standby joins again. */
    private boolean alter(UUID link) {
        SimCoordinator standby = writer(link).peer;
        boolean follows = standby.side(link).stage == Stage.STANDBY
                && clusters.stream().noneMatch(cluster -> cluster.side(pay).owed || cluster.side(logs).owed);
        if (follows) {
            TransactionalId entry = standby.entry();
            boolean shared = standby.side(link.equals(pay) ? logs : pay).writes;
            if (marksAtEachAlter || (entry != null && !entry.outlastsAlter(shared))) {
                standby.retire(link);
            }
            standby.side(link).blind = true;
            mirror(link);
            note("alter " + name(link));
        }
        return follows;
    }

    /** The application's topics go to the other link, between two transactions. */
    private void move() {
        if (writer(pay) == writer(logs) && (live == null || !live.begun) && alter(pay) && alter(logs)) {
            UUID left = pay;
            pay = logs;
            logs = left;
            logsFailedOver = true;
            note("move");
        }
    }

    private void rejoin(UUID link) {
        SimCoordinator old = writer(link).peer;
        Side side = old.side(link);
        if (side.stage != Stage.STANDBY) {
            settleLate(old, link.equals(pay) ? logs : pay);
            old.retire(link);
            side.stage = Stage.STANDBY;
            side.blind = true;
            note("rejoin " + name(link));
        }
    }

    private String name(UUID link) {
        return link.equals(pay) ? "pay" : "logs";
    }

    private void note(String step) {
        trace.add(step + " | pay at " + clusters.indexOf(writer(pay)) + ", logs at " + clusters.indexOf(writer(logs))
                + "\n    " + clusters.get(0).entry() + "\n    "
                + clusters.get(1).entry());
    }

    private void require(boolean holds, String broken) {
        if (!holds) {
            throw new IllegalStateException(broken);
        }
    }
}
