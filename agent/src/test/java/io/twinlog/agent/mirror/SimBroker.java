package io.twinlog.agent.mirror;

import static io.twinlog.agent.broker.TestBroker.PARTITION;
import static io.twinlog.agent.broker.TestBroker.TOPIC_ID;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.Effects;
import io.twinlog.agent.broker.History;
import io.twinlog.agent.broker.LastRun;
import io.twinlog.agent.broker.Leases;
import io.twinlog.agent.broker.Levels;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.PermissionMerges;
import io.twinlog.agent.broker.Private;
import io.twinlog.agent.broker.Protections;
import io.twinlog.agent.broker.Quarantine;
import io.twinlog.agent.broker.TestBroker;
import io.twinlog.agent.broker.Unconfirmed;
import io.twinlog.agent.call.Caller;
import io.twinlog.agent.log.LocalMarks;
import io.twinlog.agent.log.UndoneCommits;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.mirror.copy.CopyReceipts;
import io.twinlog.agent.mirror.copy.LinkMirror;
import io.twinlog.agent.mirror.copy.Tap;
import io.twinlog.agent.mirror.writer.LostTails;
import io.twinlog.agent.receipts.ReceiptHooks;
import io.twinlog.agent.receipts.ReceiptKeeper;
import io.twinlog.agent.records.ProducerNotes;
import io.twinlog.agent.tiered.TierHooks;
import io.twinlog.client.Endpoint;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Loop;
import io.twinlog.core.link.Link;
import io.twinlog.core.receipts.Receipt;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.Suffix;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import kafka.cluster.Partition;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.storage.internals.checkpoint.OffsetCheckpoints;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import scala.Option;

/** One broker: the real {@link Mirror} on a {@link SimKafka}. Whatever it does runs inside {@link #run}. */
final class SimBroker {
    @SuppressWarnings("unchecked")
    private static final Map<Object, Object> LOCAL_MARKS =
            Private.get(Private.field(LocalMarks.class, "MARKS"), LocalMarks.class, Map.class);

    private static final Field WATERMARKS = Private.field(ReceiptHooks.class, "watermarks");

    private static final Field TIERS = Private.field(TierHooks.class, "tiers");
    private static final Field RUNNING = Private.field(Broker.class, "running");

    final int id;
    final SimCluster cluster;
    final SimKafka kafka;
    /** What the mirror repeats on threads of their own. */
    final List<Runnable> chores = new ArrayList<>();

    boolean up;

    /** Whether it has missed a change of the metadata. */
    boolean behind;
    /** Whether it may lack records that it had in the ISR. */
    boolean lostRecords;
    /** Whether its disk shows that it may, which takes less. */
    boolean diskInDoubt;
    /** How often it has said that its standby is not level. */
    int levelsEnded;

    Partition partition;
    Mirror mirror;
    private Broker broker;
    private SimFetcher fetcher;
    private SimPush push;
    private Object copiesDoubt;
    private Object watermarks;
    /** Its share of a static field, see {@link #enter}. */
    private final Map<Object, Object> localMarks = new HashMap<>();

    SimBroker(int id, SimCluster cluster, SimKafka kafka) {
        this.id = id;
        this.cluster = cluster;
        this.kafka = kafka;
    }

    interface Work {
        void run() throws Exception;
    }

    /** The hooks find their broker in a static field. */
    <T> T call(Callable<T> work) {
        SimBroker outer = SimEdges.running;
        enter(this);
        try {
            return work.call();
        } catch (RuntimeException e) {
            throw e;
        } catch (Exception e) {
            throw new IllegalStateException(e);
        } finally {
            enter(outer);
        }
    }

    void run(Work work) {
        call(() -> {
            work.run();
            return this;
        });
    }

    private static void enter(SimBroker broker) {
        if (SimEdges.running != null) {
            SimEdges.running.localMarks.clear();
            SimEdges.running.localMarks.putAll(LOCAL_MARKS);
        }
        LOCAL_MARKS.clear();
        LOCAL_MARKS.putAll(broker == null ? Map.of() : broker.localMarks);
        Private.run(() -> {
            WATERMARKS.set(null, broker == null ? null : broker.watermarks);
            RUNNING.set(null, broker == null ? null : broker.broker);
            boolean tiers = broker != null && broker.mirror != null && broker.cluster.world.tiered;
            TIERS.set(null, tiers ? broker.mirror.tiers : null);
            return null;
        });
        SimEdges.running = broker;
        MirrorHooks.mirror = broker == null ? null : broker.mirror;
    }

    UnifiedLog log() {
        return kafka.log();
    }

    void start(MetadataImage image) {
        localMarks.clear();
        run(() -> {
            chores.clear();
            broker = TestBroker.around(kafka.config, kafka.replicas);
            provideTheRest();
            mirror = new Mirror(broker);
            broker.provide(Mirror.class, mirror);
            mirror.tiers.follow(broker.service(Coverage.class));
            watermarks = cluster.world.synchronous ? boundWatermarks() : null;
            TestBroker.apply(broker, image);
            mirror.start();
            kafka.remote.start(cluster.store);
            if (cluster.world.tiered) {
                chores.add(() -> {
                    kafka.remote.loaded = true;
                    kafka.remote.runTasks();
                });
            }
            partition = kafka.open(cluster.world.topic);
            up = true;
        });
    }

    /** Its clocks never run, since the link never degrades by itself. */
    private Object boundWatermarks() {
        ReceiptKeeper keeper = new ReceiptKeeper(
                broker,
                SimKafka.proxy(Protections.class, (method, all) -> cluster.world.lossless.holding(cluster)),
                broker.service(Leases.class),
                mirror,
                mirror.doubts,
                SimKafka.proxy(Loop.class, (method, all) -> method.equals("nanos") ? 0L : null));
        return Private.get(Private.field(ReceiptKeeper.class, "watermarks"), keeper, Object.class);
    }

    /** Null if its copy has none to give. */
    Receipt receipt(Tap tap) {
        Object receipts = Private.get(
                Private.field(LinkMirror.class, "receipts"), linkMirror().orElseThrow(), Object.class);
        return (Receipt) call(() -> Private.method(CopyReceipts.class, "receipt", Copy.class, Endpoint.class)
                .invoke(receipts, tap.copy(), tap.route().endpoint()));
    }

    @SuppressWarnings("unchecked")
    boolean doubtsCopies() {
        return call(() -> ((Function<Link, Optional<String>>) copiesDoubt).apply(cluster.link()))
                .isPresent();
    }

    long localMark() {
        return call(() -> LocalMarks.of(log()));
    }

    /** A failover keeps every record that has arrived, also beyond the recovery point. */
    private void provideTheRest() {
        boolean inDoubt = diskInDoubt;
        broker.provide(LastRun.class, SimKafka.proxy(LastRun.class, (method, all) -> {
            diskInDoubt &= !method.equals("doubtNoted");
            return inDoubt;
        }));
        broker.provide(Levels.class, SimKafka.proxy(Levels.class, (method, all) -> {
            if (method.equals("doubtCopies")) {
                copiesDoubt = all[0];
            } else if (method.equals("endLevel") && cluster == cluster.world.standby) {
                levelsEnded++;
                cluster.world.lossless.endLevel();
            }
            return method.equals("endLevel") ? CompletableFuture.completedFuture(Done.DONE) : null;
        }));
        broker.provide(Unconfirmed.class, SimKafka.proxy(Unconfirmed.class, (method, all) -> false));
        broker.provide(PermissionMerges.class, SimKafka.proxy(PermissionMerges.class, (method, all) -> null));
        broker.provide(LostTails.class, new LostTails(broker));
        broker.provide(Leases.class, SimKafka.proxy(Leases.class, (method, all) -> cluster.holdsLease));
        broker.provide(Coverage.class, SimKafka.proxy(Coverage.class, (method, arguments) -> switch (method) {
            case "keepBelow" -> cluster.world.tiers.keepBelow(cluster, (UnifiedLog) arguments[1]);
            case "keepsAll" -> false;
            case "marked" -> cluster.world.point.mark(cluster);
            case "hasJoined" -> cluster.world.point.mark(cluster) != null;
            case "mark" -> cluster.world.tiers.mark(cluster);
            default -> true;
        }));
        broker.provide(ProducerNotes.class, TestBroker.blank(ProducerNotes.class));
        broker.provide(Effects.class, SimKafka.proxy(Effects.class, (method, all) -> Long.MAX_VALUE));
        broker.provide(
                History.class,
                SimKafka.proxy(
                        History.class,
                        (method, all) -> method.equals("record")
                                ? record((Event) all[0])
                                : cluster.acceptances.stream()
                                        .filter(event -> event.id().startsWith((String) all[1]))
                                        .toList()));
        broker.provide(Quarantine.class, SimKafka.proxy(Quarantine.class, (method, arguments) -> switch (method) {
            case "undoneCommits" -> UndoneCommits.of((UnifiedLog) arguments[2], (long) arguments[3]);
            case "save" -> save((long) arguments[2], (long) arguments[3]);
            case "mayHoldLostCommit" -> false;
            default -> List.of();
        }));
    }

    private CompletableFuture<Done> record(Event event) {
        if (event.kind().equals("restore-accepted")) {
            cluster.acceptances.add(event);
        }
        return CompletableFuture.completedFuture(Done.DONE);
    }

    private Suffix save(long start, long end) {
        cluster.world.promises.quarantined(this, start, end);
        return new Suffix(PARTITION.topic(), PARTITION.partition(), start, end);
    }

    void crash(Optional<RandomGenerator> powerLoss) {
        up = false;
        behind = false;
        fetcher = null;
        hangUp();
        diskInDoubt |= powerLoss.isPresent();
        lostRecords |= call(() -> kafka.crash(powerLoss));
        mirror = null;
    }

    void wipe() {
        run(kafka::wipe);
        diskInDoubt = true;
    }

    /** As Kafka's metadata publisher does. */
    void apply(MetadataImage image, MetadataDelta delta) {
        run(() -> {
            var previous = broker.view();
            TestBroker.apply(broker, image);
            mirror.beforeMetadata(previous, broker.view());
            PartitionRegistration state = cluster.state();
            OffsetCheckpoints watermark = (folder, name) -> Optional.of(kafka.checkpointedWatermark());
            if (state.partitionEpoch > partition.getPartitionEpoch()
                    || partition.log().isEmpty()) {
                if (state.leader == id) {
                    fetcher = null;
                    partition.makeLeader(state, false, watermark, Option.apply(TOPIC_ID), Option.empty());
                } else if (partition.makeFollower(state, false, watermark, Option.apply(TOPIC_ID), Option.empty())) {
                    fetcher = state.hasLeader() ? new SimFetcher(this, cluster.leader(), state.leaderEpoch) : null;
                }
            }
            kafka.remote.become(state.leader == id);
            mirror.afterMetadata(previous, broker.view(), delta);
            TestBroker.set(broker, "applied", broker.view());
        });
    }

    <R> R serve(Call<R> call) {
        if (!up) {
            throw new NoAnswer("broker " + id + " is down");
        }
        return call(() -> Futures.await(broker.calls().runOwn(call, new Caller("simulation", null))));
    }

    /** Does as much as one fetch, which may take a window of pushes. */
    void follow() {
        followOnce();
        for (int i = 0; i < SimPush.WINDOW && push != null && !push.brought(); i++) {
            followOnce();
        }
    }

    void followOnce() {
        if (up && fetcher != null) {
            run(fetcher::fetch);
        }
    }

    /** As in Kafka, the connection outlasts a new epoch of the same leader. */
    SimPush pushFrom(SimBroker leader) {
        if (push == null || !push.reaches(leader)) {
            hangUp();
            push = new SimPush(this, leader);
        }
        return push;
    }

    private void hangUp() {
        if (push != null) {
            push.close();
        }
        push = null;
    }

    void bePushedTo(RandomGenerator random) {
        if (push != null) {
            push.goOn(random);
        }
    }

    /** A leader adds a follower to its ISR only as it serves that follower's fetch. */
    boolean hasJustFetched() {
        return fetcher != null && fetcher.wasServedAt(log().logEndOffset());
    }

    void doChore(int number) {
        try {
            run(chores.get(number % chores.size())::run);
        } catch (NoAnswer | Refusal expected) {
            // The broker's threads go on too.
        }
    }

    /** One pass of the mirror's thread, which aligns what is due. */
    void tend() {
        linkMirror().ifPresent(linkMirror -> run(() -> linkMirror.tend(cluster.link())));
    }

    /** One answer of the writer's leader, as a feed would get it. */
    void feed() {
        Tap tap = copy().map(Copy::tap).orElse(null);
        if (tap == null || !tap.isLive()) {
            return;
        }
        SimBroker source = cluster.peer.brokers.get(tap.route().leader() - 1);
        if (SimEdges.lineIsCut || !source.up) {
            tap.release(Copy.Trouble.source("no connection"));
        } else {
            var answer = SimFetcher.readForMirror(source, log(), tap.route().sourceEpoch());
            run(() -> tap.take(answer));
        }
    }

    Optional<Copy> copy() {
        return linkMirror().flatMap(linkMirror -> linkMirror.copies().stream().findAny());
    }

    private Optional<LinkMirror> linkMirror() {
        Map<?, ?> mirrors = (Map<?, ?>)
                Private.run(() -> Private.field(Mirror.class, "mirrors").get(mirror));
        return mirrors.values().stream().map(LinkMirror.class::cast).findAny();
    }

    boolean takesWrites(Link link) {
        return cluster.holdsLease && link.phase().takesWrites() && call(() -> mirror.isOpen(link, partition));
    }

    boolean endsBelowCut() {
        return broker.view()
                .cuts(cluster.link())
                .map(cuts -> cuts.positions().get(LinkView.id(log())))
                .filter(cut -> log().logEndOffset() < cut.offset())
                .isPresent();
    }

    boolean doubtsStandby(Link link) {
        return broker.service(LostTails.class).mayReturn(link, PARTITION);
    }

    @Override
    public String toString() {
        return cluster.name + "/" + id;
    }
}
