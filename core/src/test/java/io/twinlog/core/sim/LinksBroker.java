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
import io.twinlog.core.flip.Driver;
import io.twinlog.core.flip.DriverCalls;
import io.twinlog.core.lease.LeaseKeeper;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Links;
import io.twinlog.core.link.Serving;
import io.twinlog.core.move.MoveCalls;
import io.twinlog.core.receipts.Hearing;
import io.twinlog.core.report.Event;
import io.twinlog.core.sim.LinksWorld.Flaw;
import io.twinlog.core.store.Json;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;

/** One run of a broker's process in a {@link LinksWorld}, with the real lease keeper and the real driver in it. */
final class LinksBroker implements LocalCluster, Loop, Network, Driver.Archive, Driver.Logs, Driver.Registry {
    final int id;
    final LinksCluster cluster;
    LinksCluster.State view;
    boolean killed;
    long pausedUntil;

    /** Until then it hears nothing of the metadata log. */
    long laggingUntil;

    private final LinksWorld world;
    private final LeaseKeeper leases;
    private final Driver driver;
    private final Map<Class<?>, Function<Call<?>, CompletableFuture<?>>> handlers = new HashMap<>();
    private final Set<Class<?>> servedAnywhere = new HashSet<>();

    LinksBroker(LinksWorld world, LinksCluster cluster, int id) {
        this.world = world;
        this.cluster = cluster;
        this.id = id;
        view = cluster.image;
        leases = new LeaseKeeper(this, this, this);
        driver = new Driver(this, this, this, leases, this, this, world::randomId);
        driver.serveOn(this);
        serve(LeaseCalls.AskStandby.class, Driver.Audience.NODE_AT_ANY_BROKER, (ask, by) -> leases.grant(ask));
        leases.start();
        driver.start();
    }

    /** Without a link, Kafka takes a topic's writes. */
    boolean writes(String topic) {
        Link link = view.linkOf(topic);
        return !killed
                && !view.serving().closed()
                && (link == null
                        || (link.phase().takesWrites()
                                && leases.holds(link.spec().id(), link.generation())
                                && Links.transfer(view.links())
                                        .filter(transfer -> transfer.closes() && transfer.movesTopic(topic))
                                        .isEmpty()));
    }

    boolean isAwake() {
        return !killed && world.clock.millis() >= pausedUntil;
    }

    void apply(LinksCluster.State image) {
        long deafFor = Math.max(pausedUntil, laggingUntil) - world.clock.millis();
        if (deafFor > 0) {
            world.clock.after(deafFor, () -> apply(image));
        } else if (!killed && image.offset() > view.offset()) {
            view = image;
            leases.metadataChanged();
            driver.metadataChanged();
            world.checkWriters();
        }
    }

    @Override
    @SuppressWarnings("unchecked")
    public <R> CompletableFuture<R> call(Address to, Call<R> call, Duration timeout) {
        CompletableFuture<Object> answer = new CompletableFuture<>();
        schedule(timeout, () -> {
            if (call instanceof MoveCalls.DecideMove && world.flaw == Flaw.OPENS_WHEN_THE_STANDBY_IS_SILENT) {
                answer.complete(new MoveCalls.Decided(List.of(), null));
            }
            answer.completeExceptionally(SimNetwork.SILENCE);
        });
        send(
                to,
                call,
                (result, failure) -> run(() -> {
                    if (failure == null ? answer.complete(result) : answer.completeExceptionally(failure)) {
                        world.checkWriters();
                    }
                }));
        return (CompletableFuture<R>) answer;
    }

    private void send(Address to, Call<?> call, BiConsumer<Object, Throwable> reply) {
        int life = cluster.life;
        if (to instanceof Address.Witness) {
            world.carry(
                    30,
                    () -> Optional.ofNullable(world.askWitness(call))
                            .ifPresent(result -> world.carry(30, () -> reply.accept(result, null))));
        } else if (to instanceof Address.Peer || to instanceof Address.PeerVia) {
            cross(() -> cluster.peer().enter(call, (result, failure) -> cross(() -> reply.accept(result, failure))));
        } else if (to instanceof Address.Controller) {
            world.carry(5, () -> {
                if (cluster.life == life) {
                    completedFuture(call)
                            .thenApply(cluster::serve)
                            .whenComplete((result, failure) -> world.carry(5, () -> reply.accept(result, failure)));
                }
            });
        } else {
            toBroker(to instanceof Address.Broker broker ? broker.id() : driverId(), call, reply);
        }
    }

    private void cross(Runnable arrive) {
        if (!world.isLineCut()) {
            world.carry(30, arrive);
        }
    }

    /** A call from outside goes on to the broker that this one takes for the driver. */
    void pass(Call<?> call, BiConsumer<Object, Throwable> reply) {
        toBroker(servedAnywhere.contains(call.getClass()) ? id : driverId(), call, reply);
    }

    private void toBroker(int broker, Call<?> call, BiConsumer<Object, Throwable> reply) {
        if (broker >= 0) {
            LinksBroker callee = cluster.brokers.get(broker);
            world.carry(
                    5,
                    () -> callee.run(() -> callee.handle(call)
                            .whenComplete((result, failure) -> world.carry(5, () -> reply.accept(result, failure)))));
        }
    }

    private CompletableFuture<?> handle(Call<?> call) {
        if (call instanceof DriverCalls.ConfirmView
                && world.flaw == Flaw.ANY_VIEW_OF_THE_STANDBY_OPENS
                && links().stream().noneMatch(link -> link.state().inOffice())) {
            return completedFuture(Done.DONE);
        }
        return handlers.getOrDefault(
                        call.getClass(), step -> completedFuture(step).thenApply(new LinksSteps(world, this)::answer))
                .apply(call);
    }

    @Override
    public <R, C extends Call<R>> void serve(
            Class<C> type, Driver.Audience audience, BiFunction<C, String, CompletableFuture<R>> handler) {
        handlers.put(type, call -> handler.apply(type.cast(call), "User:operator"));
        if (audience == Driver.Audience.NODE_AT_ANY_BROKER) {
            servedAnywhere.add(type);
        }
    }

    /** Later if it is paused, and never if it is dead. */
    void run(Runnable task) {
        if (world.clock.millis() < pausedUntil) {
            world.clock.after(pausedUntil - world.clock.millis(), () -> run(task));
        } else if (!killed) {
            task.run();
        }
    }

    @Override
    public void execute(Runnable task) {
        schedule(Duration.ZERO, task);
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
        world.clock.afterNanos(Math.max(0, delay.toNanos()), () -> run(task));
    }

    @Override
    public long nanos() {
        return world.clock.nanos();
    }

    @Override
    public long wallMillis() {
        return world.clock.millis();
    }

    private int driverId() {
        return view.live().isEmpty() ? -1 : view.live().iterator().next();
    }

    @Override
    public boolean isDriver() {
        return driverId() == id;
    }

    @Override
    public String clusterId() {
        return cluster.id;
    }

    @Override
    public int brokerId() {
        return id;
    }

    @Override
    public Set<Integer> liveBrokers() {
        return view.live();
    }

    @Override
    public Set<Integer> registeredBrokers() {
        return LinksCluster.BROKER_IDS;
    }

    @Override
    public long metadataOffset() {
        return view.offset();
    }

    @Override
    public List<Link> links() {
        return view.links();
    }

    @Override
    public int protocolWith(Link link) {
        return ProtocolVersion.LATEST;
    }

    @Override
    public <T> Optional<T> attachment(String link, String key, Class<T> type) {
        return link.equals(Serving.OWNER)
                ? Optional.of(view.serving()).filter(type::isInstance).map(type::cast)
                : Optional.ofNullable(view.notes().getOrDefault(link, Map.of()).get(key))
                        .map(json -> Json.read(json, type));
    }

    @Override
    public Set<String> attachmentNames(String link) {
        return view.notes().getOrDefault(link, Map.of()).keySet();
    }

    /** Without partitions, which a flip would cut. */
    @Override
    public List<Topic> topics(String link) {
        return LinksWorld.TOPICS.stream()
                .filter(topic ->
                        view.link(link) != null && view.link(link).spec().coversTopic(topic))
                .map(topic -> new Topic(topic, new UUID(1, LinksWorld.TOPICS.indexOf(topic)), 0))
                .toList();
    }

    @Override
    public List<String> leaderless() {
        return List.of();
    }

    @Override
    public CompletableFuture<Done> record(Event event) {
        return completedFuture(Done.DONE);
    }

    @Override
    public CompletableFuture<List<Event>> events(String link, String kind) {
        return completedFuture(List.of());
    }

    @Override
    public boolean lagBehind(Link link) {
        return false;
    }

    @Override
    public Hearing hearing(Link link) {
        return Hearing.NOBODY;
    }

    @Override
    public Optional<String> mayBeShort(Link link) {
        return Optional.empty();
    }

    @Override
    public boolean isRestored(Link link) {
        return false;
    }

    @Override
    public Optional<String> doubt(Link link) {
        return Optional.empty();
    }

    @Override
    public boolean writerIsShort(Link link) {
        return false;
    }
}
