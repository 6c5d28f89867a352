package io.twinlog.core.sim;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.Call;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LeaseCalls;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.call.Loop;
import io.twinlog.core.call.Network;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.call.Store;
import io.twinlog.core.flip.Driver;
import io.twinlog.core.flip.DriverCalls;
import io.twinlog.core.flip.OldMetadata;
import io.twinlog.core.flip.PeerRoutes;
import io.twinlog.core.lease.LeaseKeeper;
import io.twinlog.core.lease.NamedStamps;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.producers.Settled;
import io.twinlog.core.receipts.Hearing;
import io.twinlog.core.report.Event;
import io.twinlog.core.store.Json;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** One run of a broker's process, with the real lease keeper and the real driver in it. */
final class SimBroker implements LocalCluster, Loop, Driver.Archive, Driver.Logs, Driver.Registry {
    static final LocalCluster.Topic TOPIC = new LocalCluster.Topic("orders", new UUID(1, 1), 3);

    /** The operator adds and removes it. Only its membership is simulated. */
    static final LocalCluster.Topic ADDED = new LocalCluster.Topic("x", new UUID(1, 2), 0);

    private static final Duration SETTLING_PAUSE = Duration.ofSeconds(1);

    private record Route(Driver.Audience audience, Function<Call<?>, CompletableFuture<?>> handler) {}

    final int id;
    final SimCluster cluster;
    Image view;
    boolean killed;
    long pausedUntil;
    /** A pause that another has cut short still holds the tasks that met it. */
    long tasksHeldUntil;

    /** What each of its clocks has missed while its machine was suspended. */
    Duration stoodStill = Duration.ZERO;

    Duration wallStoodStill = Duration.ZERO;
    /** Until then it hears nothing of the metadata log. */
    long laggingUntil;
    /** Until then it reaches no node of its own cluster, but still the other sites. */
    long strandedUntil;
    /** Until then it reaches only its own cluster. */
    long confinedUntil;
    /** Until then it does not reach the other cluster. */
    long peerlessUntil;

    /** Whether a copy that it leads is about to drop records. */
    boolean dropping;

    /** Any restart may have cost its logs their tails. Only this broker knows, until the standby has compared them. */
    boolean doubtsItsLogs;

    final PeerRoutes peerRoutes;
    final NamedStamps named = new NamedStamps();

    private final World world;
    private final LeaseKeeper leases;
    final Driver driver;
    private final Map<Class<?>, Route> routes = new HashMap<>();
    private final NodeClock clock;
    private long wallClockError;
    private boolean settling;

    /** Kafka lets a broker serve only once it has caught up with the metadata log. */
    SimBroker(World world, SimCluster cluster, int id) {
        this.world = world;
        this.cluster = cluster;
        this.id = id;
        view = cluster.image;
        doubtsItsLogs = view.link() != null;
        clock = new NodeClock(world);
        Network network = world.network.from(this);
        peerRoutes = new PeerRoutes(network, this, this);
        leases = new LeaseKeeper(network, this, this);
        leases.onStamp(named::heard);
        driver = new Driver(network, this, this, leases, this, this, world::randomId);
        driver.serveOn(this);
        serve(
                LeaseCalls.AskStandby.class,
                Driver.Audience.NODE_AT_ANY_BROKER,
                (ask, by) -> leases.grant(ask)
                        .thenApply(grant -> world.stamps.weaken(grant, Weakening.STANDBY_NAMES_NO_STAMP)));
        serve(
                ProtocolVersion.AskVersion.class,
                Driver.Audience.NODE_AT_ANY_BROKER,
                (ask, by) -> CompletableFuture.supplyAsync(() -> new ProtocolVersion(world.protocol, null), this));
        view.links().forEach(link -> driver.oldMetadata().disksAreCurrent(link, false));
        driver.oldMetadata().startedWith(view.links());
        peerRoutes.start();
        leases.start();
        driver.start();
        settleLate();
    }

    /** Transaction coordinators that missed an opening settle by themselves, and store that they have. */
    private void settleLate() {
        Link link = view.link();
        if (settling || link == null || !Settled.isOwed(this, link)) {
            return;
        }
        settling = true;
        Map<String, String> notes = new HashMap<>();
        String note = Json.write(new Settled.Note(link.generation(), TOPIC.partitions()));
        world.steps.led(this).forEach(index -> notes.put(Settled.Note.key(index), note));
        world.network.from(this).call(Address.CONTROLLER, new Store.CommitLink(link.at(), link, notes), SETTLING_PAUSE);
        schedule(SETTLING_PAUSE, () -> {
            settling = false;
            settleLate();
        });
    }

    void apply(Image image) {
        if (killed || image.offset() <= view.offset()) {
            return;
        }
        long deafFor = Math.max(pausedUntil, Math.max(laggingUntil, strandedUntil)) - world.clock.millis();
        if (deafFor > 0) {
            world.clock.after(deafFor, () -> apply(image));
            return;
        }
        if (acceptsWrites()) {
            world.receipts.accepts(this);
        }
        view = image;
        leases.metadataChanged();
        driver.metadataChanged();
        settleLate();
        world.promises.checkWriters();
    }

    boolean acceptsWrites() {
        Link link = view.link();
        if (killed || link == null) {
            return !killed && view.plainWriter();
        }
        return link.phase().takesWrites()
                && (leases.holds(link.spec().id(), link.generation())
                        || (world.weakened(Weakening.LEASELESS)
                                && link.state().arming().grantsItself()));
    }

    boolean mayPass() {
        Link link = view.link();
        if (world.weakened(Weakening.PASSES_WHILE_STOPPING) && link.state().stopping()) {
            return true;
        }
        return leases.mayPass(link)
                || (world.weakened(Weakening.METADATA_LETS_PASS)
                        && link.state().protection().degraded());
    }

    void watchReceipts() {
        doubtsItsLogs &= world.clock.millis() - cluster.peer().mirroredAt > SETTLING_PAUSE.toMillis();
        Link link = view.link();
        if (link != null && acceptsWrites()) {
            world.receipts.accepts(this);
            if (link.spec().synchronous() && world.receipts.isLate(this)) {
                world.causes.late(this);
                if (world.receipts.hasStuckCopy()) {
                    driver.late(link, "a log is stuck");
                } else {
                    driver.stalled(link, "a log is late");
                }
            }
        }
    }

    /** Drops records of a copy as soon as it may. */
    void dropRecords() {
        Link link = view.link();
        dropping = link != null && link.spec().synchronous() && link.phase().mirrors();
        if (dropping) {
            (world.weakened(Weakening.DROPS_WHILE_LEVEL)
                            ? completedFuture(Done.DONE)
                            : driver.endLevel(link, "a copy drops records"))
                    .whenComplete((ended, failure) -> {
                        if (failure == null) {
                            world.receipts.drops(this);
                            dropping = false;
                        } else {
                            schedule(SETTLING_PAUSE, this::dropRecords);
                        }
                    });
        }
    }

    @Override
    public boolean writerIsShort(Link link) {
        return world.receipts.shortGeneration == link.generation();
    }

    @Override
    public boolean isRestored(Link link) {
        return lacksStamp();
    }

    @Override
    public boolean lagBehind(Link link) {
        return link.spec().failover().degrades() && world.receipts.isLate(this);
    }

    @Override
    public Hearing hearing(Link link) {
        return view.link() == null ? Hearing.NOBODY : world.receipts.hearing(this);
    }

    @Override
    public Optional<String> mayBeShort(Link link) {
        return doubtsItsLogs ? Optional.of("a log may have lost its tail") : Optional.empty();
    }

    @Override
    public Optional<String> doubt(Link link) {
        if (cluster.powerLossNoted) {
            return Optional.of("a broker of the standby lost power");
        }
        return dropping ? Optional.of("a copy is not aligned") : Optional.empty();
    }

    /** If so, its partitions take no records, whatever lease it holds. */
    boolean lacksStamp() {
        return view.link() != null && named.required(view.link()) > SimStamps.of(view);
    }

    boolean servesReaders() {
        Link link = view.link();
        if (killed || link == null || lacksStamp()) {
            return false;
        }
        return !driver.oldMetadata().includes(link)
                || (link.state().inOffice() && world.weakened(Weakening.WRITER_SERVES_FROM_ITS_START));
    }

    void permissionsCopied() {
        driver.oldMetadata().permissionsCopied(cluster.peer().clusterId);
    }

    boolean sendsHeartbeats() {
        return !killed && world.clock.millis() >= Math.max(pausedUntil, strandedUntil);
    }

    void jumpWallClock(long millis) {
        wallClockError += millis;
    }

    int driverId() {
        return view.live().isEmpty() ? -1 : view.live().iterator().next();
    }

    boolean servedAtDriver(Call<?> call) {
        Route route = routes.get(call.getClass());
        return route == null || route.audience() != Driver.Audience.NODE_AT_ANY_BROKER;
    }

    CompletableFuture<?> handle(Call<?> call) {
        Route route = routes.get(call.getClass());
        if (call instanceof DriverCalls.AskLogs
                && (cluster.markMatchesWitness || world.weakened(Weakening.LEVEL_OUTLIVES_A_RESTART))) {
            return completedFuture(new DriverCalls.LogsState(false, null, true, hearing(view.link())));
        }
        if (call instanceof DriverCalls.AskLogs && doubtsItsLogs && world.weakened(Weakening.DOUBT_STAYS_LOCAL)) {
            return completedFuture(new DriverCalls.LogsState(false, null, false, hearing(view.link())));
        }
        if (call instanceof DriverCalls.ConfirmView confirm
                && confirm.offset() >= 0
                && world.weakened(
                        cluster.link() != null && cluster.link().phase().writerSide()
                                ? Weakening.ANY_VIEW_STOPS
                                : Weakening.ANY_VIEW_BEGINS_THE_ORDER)) {
            return completedFuture(Done.DONE);
        }
        if (call instanceof OldMetadata.AskIfConfirmed && world.weakened(Weakening.ANY_FELLOW_CONFIRMS)) {
            return completedFuture(new OldMetadata.Confirmed(view.offset()));
        }
        return route != null ? route.handler().apply(call) : world.steps.run(this, call);
    }

    @Override
    public <R, C extends Call<R>> void serve(
            Class<C> type, Driver.Audience audience, BiFunction<C, String, CompletableFuture<R>> handler) {
        routes.put(type, new Route(audience, call -> handler.apply(type.cast(call), "User:operator")));
    }

    @Override
    public long nanos() {
        return clock.nanos() - stoodStill.toNanos();
    }

    @Override
    public long wallMillis() {
        return world.clock.millis() + wallClockError - wallStoodStill.toMillis();
    }

    @Override
    public void execute(Runnable task) {
        world.clock.afterNanos(0, () -> run(task));
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
        world.clock.afterNanos(clock.trueNanos(delay), () -> run(task));
    }

    /** Runs a task in this process: later if it is paused, and never if it is dead. */
    void run(Runnable task) {
        if (world.clock.millis() < pausedUntil) {
            tasksHeldUntil = Math.max(tasksHeldUntil, pausedUntil);
            world.clock.after(pausedUntil - world.clock.millis(), () -> run(task));
        } else if (!killed) {
            task.run();
        }
    }

    @Override
    public CompletableFuture<Done> record(Event event) {
        if (!sendsHeartbeats() || !world.calm && world.random.nextInt(4) == 0) {
            return CompletableFuture.failedFuture(SimNetwork.SILENCE);
        }
        cluster.history.put(event.id(), event);
        return completedFuture(Done.DONE);
    }

    @Override
    public CompletableFuture<List<Event>> events(String link, String kind) {
        return completedFuture(cluster.history.values().stream()
                .filter(event -> event.kind().equals(kind))
                .toList());
    }

    @Override
    public String clusterId() {
        return cluster.clusterId;
    }

    @Override
    public int brokerId() {
        return id;
    }

    @Override
    public List<String> leaderless() {
        return world.order.lacksCoordinator(this) ? List.of(SimOrder.TRANSACTION_LOG) : cluster.leaderless;
    }

    @Override
    public Set<Integer> liveBrokers() {
        return view.live();
    }

    @Override
    public Set<Integer> registeredBrokers() {
        return SimCluster.BROKER_IDS;
    }

    @Override
    public boolean isDriver() {
        return driverId() == id;
    }

    @Override
    public List<Link> links() {
        return view.links();
    }

    @Override
    public long metadataOffset() {
        return view.offset();
    }

    @Override
    public OptionalInt ordersAfter() {
        return world.order.wanted ? OptionalInt.of(1) : OptionalInt.empty();
    }

    @Override
    public int protocolWith(Link link) {
        return world.protocol;
    }

    @Override
    public <T> Optional<T> attachment(String link, String key, Class<T> type) {
        return Optional.ofNullable(view.attachments().get(key)).map(json -> world.decode(json, type));
    }

    @Override
    public Set<String> attachmentNames(String link) {
        return view.attachments().keySet();
    }

    @Override
    public List<Topic> topics(String link) {
        return view.link() == null ? List.of(TOPIC) : topics(view.link().spec());
    }

    @Override
    public boolean isLarge(Link link) {
        return world.large;
    }

    static List<LocalCluster.Topic> topics(LinkSpec spec) {
        return spec.coversTopic(ADDED.name()) ? List.of(TOPIC, ADDED) : List.of(TOPIC);
    }

    @Override
    public String toString() {
        return cluster.id + "/" + id;
    }
}
