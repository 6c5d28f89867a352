package io.twinlog.core.sim;

import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Steps;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.FlipReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** Watches a run, and names the first invariant that it breaks. Every broker that may write is taken to write. */
final class Promises {
    enum Invariant {
        /** P1: a switchover's cut is the end of all that the old writer ever accepted. */
        SWITCHOVER_LOSES_NOTHING,
        /** P1: a cut that is stored never moves, and its partition never closes again. */
        CUT_IS_FINAL,
        /** P7: a failover opens a partition only once some replica has synced it since its cut. */
        CUT_IS_DURABLE,
        /** P2: brokers of both clusters never accept writes at the same instant. */
        ONE_WRITER,
        /** P3 and P4: a cluster opens with a coordinator unsettled only after it has waited for that straggler. */
        COORDINATORS_SETTLED_BEFORE_OPENING,
        /** P5: when a cluster opens, each partition has been cut, which aborts what was open, or stays closed. */
        CUT_OR_CLOSED,
        /** P6: a standby has dropped its suffix and its old transactions everywhere before it can be promoted. */
        RECONCILED_BEFORE_FOLLOWING,
        /** P1: a rejoin ends, in whichever way, only once every leader epoch is above those of the copied batches. */
        RAISED_BEFORE_LEADING,
        /** A standby fails over by itself only if it is allowed to, and within the bound on the loss. */
        AUTOMATIC_ONLY_WITHIN_BOUND,
        /** No write follows an automatic failover's seal, and a generation that a timeout takes back never had one. */
        UNORDERED_SEAL_STOPS_NO_WRITER,
        /** A flip's command succeeds only if its cluster has been able to write. */
        SUCCESS_ONLY_IF_WRITING,
        /** P5: a take-back keeps open transactions only if nobody has written since, or ended them. */
        RESUMES_ONLY_IF_UNTOUCHED,
        /** A restored writer takes no records if both grantors have seen a later stamp, until the operator has chosen. */
        KNOWN_BACKUP_TAKES_NO_RECORDS,
        /** Nor does it serve readers. A restored standby serves none until it has the writer's permissions, or is promoted. */
        OLD_METADATA_SERVES_NOBODY,
        /** Only a writer that was restored is taken for a backup, and not again once that is accepted. */
        ONE_CHOICE_A_RESTORE,
        /** P7: after a lossless failover the standby has all that its writer ever answered. */
        LOSSLESS_TAKES_NOTHING_BACK,
        /** Any other failover of a synchronous link was ordered or set up to accept a loss. */
        LOSS_ONLY_IF_ACCEPTED,
        /** A writer stops waiting only on an order, or for allowed lateness while no log is in doubt. Its history says why. */
        ONLY_A_NAMED_CAUSE_DEGRADES,
        /** A standby has stored that it is not level before a copy drops a record. */
        NOT_LEVEL_BEFORE_A_DROP,
        /** Once a broker of the writer has passed a receipt, no leader there says that none has. */
        NOBODY_VOUCHES_FALSELY,

        /** A standby is in order only once each of its leaders refuses what is not vouched for. */
        ORDER_BEGINS_ON_EVERY_BROKER,

        /** No copy has a base, and so goes on, while another's leader may take more in order. */
        BASES_FOLLOW_A_STANDSTILL,

        /** The cluster that has the only whole copy of a topic never becomes its standby. */
        FIRST_COPY_DOES_NOT_FLIP,
        /** P2: a writer lets go of a topic only if a failover would not open it. */
        LEAVES_ONLY_IF_CLOSED_OR_DISARMED,
        /** A writer does not sit out a switchover's timeout for a standby of which no broker answers. */
        NO_LONG_PAUSE_FOR_THE_SILENT,
        /** P2 and P7: a cluster that was replaced is heard by nobody, grants nothing, and is never promoted by itself. */
        REPLACED_COUNTS_FOR_NOTHING,
        /** A call fails only with a refusal or for want of an answer. */
        ONLY_CLEAR_ERRORS,
        /** Every promotion is in the history of the cluster that it made the writer. */
        EVERY_FLIP_RECORDED,
        /** After healing there is one writer with every partition open, and a standby that can be promoted, and is level. */
        CONVERGES
    }

    record Violation(Invariant invariant, String detail) {}

    private record StepDone(String cluster, UUID link, int generation, Class<?> step, int partition) {}

    private record Promoted(SimCluster cluster, UUID link, int generation) {}

    private static final List<Class<?>> REJOIN_STEPS =
            List.of(Steps.RetireTransactions.class, Steps.ReconcilePartitions.class, Steps.ReconcileGroups.class);
    private static final long STRAGGLER_MILLIS = 700;

    Violation violation;
    int highestGeneration;
    int switchovers;
    int failovers;
    int takenBack;
    int restores;
    int resumed;
    int automatic;
    int timedOut;
    int withdrawn;
    boolean backupHeldLease;
    private int doubtfulGeneration = -1;
    /** An operator's word that the other cluster is dead voids P2 if that cluster comes back able to write. */
    boolean oneWriterWaived;

    /** A dead standby's state when its writer was told to continue alone. It is armed, and the operator's word stands for that. */
    private Link vouchedDead;

    private final World world;
    private final Set<StepDone> stepsDone = new HashSet<>();
    private final Map<Integer, Long> written = new HashMap<>();
    private final Map<Integer, Long> copied = new HashMap<>();
    private final Map<Integer, Long> losslessCut = new HashMap<>();
    private final Map<Integer, Long> writtenAtSeal = new HashMap<>();
    private final Map<SimBroker, Long> exposures = new HashMap<>();
    private final List<Promoted> promotions = new ArrayList<>();

    Promises(World world) {
        this.world = world;
    }

    long written(int generation) {
        return written.getOrDefault(generation, 0L);
    }

    long copied(int generation) {
        return copied.getOrDefault(generation, 0L);
    }

    /** What a cluster wrote or recorded is gone with its disks, and its generations may be written again. */
    void forgot(SimCluster cluster) {
        checkSwitchovers();
        restores++;
        promotions.removeIf(promoted -> promoted.cluster() == cluster);
        doubtfulGeneration = highestGeneration + 1;
        world.receipts.restored(cluster);
    }

    /** Notes for how long the writer has gone on beyond what the standby holds. */
    void toldKeptUntil(SimBroker driver, long keptMillis) {
        exposures.put(driver, driver.cluster.peer().wroteAt - keptMillis);
        world.receipts.toldKeptUntil(driver.cluster, keptMillis);
    }

    void sent(SimBroker driver, Call<?> call) {
        Link now = driver.cluster.link();
        Link next = call instanceof Store.CommitLink commit
                        && now != null
                        && now.at().equals(commit.expected())
                ? commit.next()
                : null;
        if (next != null) {
            world.causes.proposed(driver, now, next);
        }
        if (next == null
                || next.phase() != Phase.PROMOTING
                || !exposures.containsKey(driver)
                || !next.state().order().orderedBy().equals("automatic failover")
                || now.phase() != Phase.FOLLOWING
                || oneWriterWaived) {
            return;
        }
        automatic++;
        long lost = exposures.get(driver);
        FailoverPolicy policy = next.spec().failover();
        if (policy.automatic() != FailoverPolicy.Mode.ON
                || (!next.state().order().lossless() && lost > policy.maxLossMs())) {
            fail(Invariant.AUTOMATIC_ONLY_WITHIN_BOUND, driver + " gave up " + lost + " ms under " + policy);
        }
    }

    void copy(int generation, long offset) {
        copied.merge(generation, offset, Math::max);
    }

    /** A broker begins to accept only when a lease or a view arrives, so checking at those moments misses nothing. */
    void checkWriters() {
        SimBroker east = writerIn(world.east);
        SimBroker west = writerIn(world.west);
        if (east != null && west != null && !oneWriterWaived) {
            fail(Invariant.ONE_WRITER, east + " and " + west + " both accept writes");
        }
    }

    private SimBroker writerIn(SimCluster cluster) {
        SimBroker writer = null;
        for (SimBroker broker : cluster.brokers) {
            if (broker.acceptsWrites()) {
                writer = broker;
                world.stamps.check(broker);
                world.receipts.accepts(broker);
                if (broker.view.link() != null) {
                    written.merge(broker.view.link().generation(), 1L, Long::sum);
                }
            }
        }
        return writer;
    }

    void stepDone(SimCluster cluster, Link link, Call<?> step, int partition) {
        if (link != null) {
            stepsDone.add(new StepDone(cluster.id, link.spec().id(), link.generation(), step.getClass(), partition));
        }
    }

    /** Every broker has a replica of every partition. */
    void synced(SimCluster cluster, Link link, Steps.SyncLogs step) {
        for (int partition = 0; partition < SimBroker.TOPIC.partitions(); partition++) {
            if (isDone(cluster, link, Steps.CutPartitions.class, partition)) {
                stepDone(cluster, link, step, partition);
            }
        }
    }

    void answered(Call<?> call, Throwable failure) {
        if (failure != null
                && !(Futures.cause(failure) instanceof Refusal || Futures.cause(failure) instanceof NoAnswer)) {
            fail(Invariant.ONLY_CLEAR_ERRORS, call + " failed with " + Futures.cause(failure));
        }
    }

    void stored(SimCluster cluster, Image before, Image after) {
        Link was = before.link();
        Link now = after.link();
        if (was != null
                && was.phase() == Phase.REJOINING
                && (now == null || now.phase() == Phase.FOLLOWING || now.phase() == Phase.PROMOTING)
                && !isDone(cluster, was, Store.RaiseEpochs.class, 0)) {
            fail(Invariant.RAISED_BEFORE_LEADING, cluster.id + " left " + was.state());
        }
        if (now == null || was == null) {
            promotions.removeIf(promoted -> promoted.cluster() == cluster);
            highestGeneration = Math.max(highestGeneration, now == null ? 0 : now.generation());
            return;
        }
        highestGeneration = Math.max(highestGeneration, now.generation());
        noteUnorderedSeal(was, now);
        if (SimCauses.notes(was, after, "continue-alone") && cluster.peer().dead) {
            vouchedDead = cluster.peer().link();
        }
        checkAddedTopic(cluster, was, now);
        world.receipts.stored(cluster, was, now);
        world.causes.stored(was, after);
        world.order.stored(cluster, before, after);
        world.stamps.stored(cluster, was, now);
        if (was.phase() == Phase.PROMOTING && now.phase() == Phase.WRITING) {
            opened(cluster, was, cuts(after));
        } else if (was.phase() == Phase.REJOINING && now.phase() == Phase.FOLLOWING) {
            REJOIN_STEPS.forEach(step -> require(Invariant.RECONCILED_BEFORE_FOLLOWING, cluster, was, step));
        } else if (was.phase() == Phase.REJOINING && now.phase() == Phase.PROMOTING) {
            takenBack++;
            if (now.state().order().resumes()) {
                resumed(cluster, was);
            } else {
                require(Invariant.RECONCILED_BEFORE_FOLLOWING, cluster, was, Steps.RetireTransactions.class);
            }
        } else if (cuts(before) != null
                && !cuts(after)
                        .positions()
                        .byPartition()
                        .entrySet()
                        .containsAll(cuts(before).positions().byPartition().entrySet())) {
            fail(Invariant.CUT_IS_FINAL, cuts(before) + " became " + cuts(after));
        }
    }

    private void checkAddedTopic(SimCluster cluster, Link was, Link now) {
        String topic = SimBroker.ADDED.name();
        if (restores > 0 || oneWriterWaived) {
            return;
        }
        if (was.phase().writerSide()
                && now.phase().mirrors()
                && !now.state().takingBack()
                && !now.state().releasing()
                && was.spec().withdrawn().isPresent()
                && was.spec().isJoining(topic)
                && now.spec().isJoining(topic)) {
            fail(Invariant.FIRST_COPY_DOES_NOT_FLIP, cluster.id + " mirrors " + now.spec());
        }
        Link standby = cluster.peer().link();
        if (now.state().inOffice()
                && was.spec().coversTopic(topic)
                && !now.spec().coversTopic(topic)) {
            withdrawn += was.spec().isWithdrawnBy(now.spec()) ? 1 : 0;
            if (standby != null
                    && !(standby.equals(vouchedDead) && cluster.peer().dead)
                    && standby.state().promotable()
                    && standby.generation() == now.generation()
                    && standby.spec().coversTopic(topic)
                    && !standby.spec().isJoining(topic)) {
                fail(Invariant.LEAVES_ONLY_IF_CLOSED_OR_DISARMED, cluster.id + " let go of a topic of " + standby);
            }
        }
    }

    private void noteUnorderedSeal(Link was, Link now) {
        Order order = now.state().order();
        if (order == null || now.state().ticket().equals(was.state().ticket())) {
            return;
        }
        boolean unleased = was.state().awaited() != null
                && was.state().awaited().takesBack()
                && order.id().equals(was.state().awaited().id());
        if (order.orderedBy().equals("the switchover's timeout") || unleased) {
            timedOut++;
            writtenAtSeal.put(now.generation(), 0L);
        } else if (order.orderedBy().equals("automatic failover")) {
            writtenAtSeal.put(now.generation(), written(now.generation()));
            checkWriters();
        }
    }

    void reported(SimCluster cluster, FlipReport report) {
        Link link = cluster.link();
        boolean flippedAgain = link == null || link.generation() > report.generation();
        if (report.kind() != FlipReport.Kind.REJOIN
                && !report.dryRun()
                && written(report.generation()) == 0
                && !flippedAgain) {
            fail(Invariant.SUCCESS_ONLY_IF_WRITING, cluster.id + " reported success in " + link.state());
        }
    }

    private void resumed(SimCluster cluster, Link handedOver) {
        resumed++;
        boolean retired = isDone(cluster, handedOver, Steps.RetireTransactions.class, 0);
        if ((retired || written(handedOver.generation()) > 0)
                && handedOver.generation() > doubtfulGeneration
                && !oneWriterWaived) {
            fail(Invariant.RESUMES_ONLY_IF_UNTOUCHED, cluster.id + " resumed from " + handedOver.state());
        }
    }

    private void opened(SimCluster cluster, Link promoting, Cuts cuts) {
        if (world.clock.millis() - cluster.promotingSince < STRAGGLER_MILLIS) {
            require(Invariant.COORDINATORS_SETTLED_BEFORE_OPENING, cluster, promoting, Steps.SettleGroups.class);
            if (!promoting.state().order().resumes()) {
                require(
                        Invariant.COORDINATORS_SETTLED_BEFORE_OPENING,
                        cluster,
                        promoting,
                        Steps.SettleTransactions.class);
            }
        }
        if (cuts.positions().byPartition().size() + cuts.pending().size() != SimBroker.TOPIC.partitions()) {
            fail(Invariant.CUT_OR_CLOSED, "a partition is neither cut nor closed in " + cuts);
        }
        if (promoting.state().order().kind() == FlipReport.Kind.FAILOVER
                && !cuts.positions().byPartition().keySet().stream()
                        .allMatch(id -> isDone(cluster, promoting, Steps.SyncLogs.class, id.index()))) {
            fail(Invariant.CUT_IS_DURABLE, cluster.id + " opened a partition that no broker had synced");
        }
        promotions.add(new Promoted(cluster, promoting.spec().id(), cuts.generation()));
        if (cuts.lossy() || promoting.state().order().lossless()) {
            failovers++;
        } else if (!promoting.state().order().resumes()) {
            switchovers++;
            cuts.positions()
                    .byPartition()
                    .values()
                    .forEach(cut -> losslessCut.put(promoting.generation(), cut.offset()));
        }
    }

    private void require(Invariant invariant, SimCluster cluster, Link link, Class<?> step) {
        for (int partition = 0; partition < SimBroker.TOPIC.partitions(); partition++) {
            if (!isDone(cluster, link, step, partition)) {
                fail(invariant, cluster.id + " skipped " + step.getSimpleName() + " for partition " + partition);
            }
        }
    }

    boolean isDone(SimCluster cluster, Link link, Class<?> step, int partition) {
        return stepsDone.contains(new StepDone(cluster.id, link.spec().id(), link.generation(), step, partition));
    }

    Cuts cuts(Image image) {
        String json = image.attachments().get(Cuts.KEY);
        return json == null ? null : world.decode(json, Cuts.class);
    }

    private void checkSwitchovers() {
        writtenAtSeal.forEach((generation, count) -> {
            if (written(generation) > count && generation > doubtfulGeneration && !oneWriterWaived) {
                fail(Invariant.UNORDERED_SEAL_STOPS_NO_WRITER, "generation " + generation + " was written");
            }
        });
        losslessCut.forEach((generation, cut) -> {
            if (cut != written(generation) && generation > doubtfulGeneration) {
                fail(
                        Invariant.SWITCHOVER_LOSES_NOTHING,
                        "generation " + generation + " was cut at " + cut + " of " + written(generation));
            }
        });
    }

    void checkAtEnd() {
        world.receipts.checkVerdicts();
        checkSwitchovers();
        for (Promoted promoted : promotions) {
            if (promoted.cluster().history.values().stream()
                    .noneMatch(event -> event.id().startsWith(promoted.link().toString())
                            && event.generation() == promoted.generation()
                            && event.report() != null)) {
                fail(Invariant.EVERY_FLIP_RECORDED, "generation " + promoted.generation() + " is missing");
            }
        }
    }

    void fail(Invariant invariant, String detail) {
        if (violation == null) {
            violation = new Violation(invariant, detail);
            world.note(() -> "BROKEN " + violation);
        }
    }
}
