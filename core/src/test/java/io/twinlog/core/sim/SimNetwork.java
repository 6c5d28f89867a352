package io.twinlog.core.sim;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.call.Network;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.call.Steps;
import io.twinlog.core.call.Store;
import io.twinlog.core.flip.DriverCalls;
import io.twinlog.core.link.Tenure;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;

/** Delays, loses and repeats messages, and cuts lines one way or both. A request may arrive long after its timeout. */
final class SimNetwork {
    static final CompletionException SILENCE = new CompletionException(new NoAnswer("timed out"));

    /** So many of them meet a broker that has frozen. */
    int finalPointsToSwallow;
    /** And so many calls of a handover, after those, one that has died. */
    int handoverCallsToFail;

    private final World world;
    private final Map<String, Map<String, Long>> cutUntil = new HashMap<>();
    private final Set<SimBroker> tried = new HashSet<>();
    private final double lateShare;
    private final double lostShare;

    SimNetwork(World world) {
        this.world = world;
        lateShare = world.pick(0.0, 0.01, 0.05, 0.2);
        lostShare = world.pick(0.0, 0.0, 0.02);
    }

    void cut(String fromSite, String toSite, long millis) {
        cutUntil.computeIfAbsent(fromSite, site -> new HashMap<>()).put(toSite, world.clock.millis() + millis);
    }

    boolean isCut(String fromSite, String toSite) {
        return cutUntil.getOrDefault(fromSite, Map.of()).getOrDefault(toSite, 0L) > world.clock.millis();
    }

    void heal() {
        cutUntil.clear();
    }

    Network from(SimBroker caller) {
        return new Network() {
            @Override
            @SuppressWarnings("unchecked")
            public <R> CompletableFuture<R> call(Address to, Call<R> call, Duration timeout) {
                CompletableFuture<Object> answer = new CompletableFuture<>();
                world.clock.after(timeout.toMillis(), () -> {
                    if (!answer.isDone()) {
                        caller.run(() -> timeOut(call, answer));
                    }
                });
                send(
                        caller,
                        to,
                        call,
                        (result, failure) -> caller.run(() -> {
                            if (failure != null) {
                                answer.completeExceptionally(failure);
                            } else if (answer.complete(result)) {
                                world.pauses.answered(caller, call);
                                world.promises.checkWriters();
                            }
                        }));
                return (CompletableFuture<R>) answer;
            }
        };
    }

    private void timeOut(Call<?> call, CompletableFuture<Object> answer) {
        if ((call instanceof Steps.ConfirmFence && world.weakened(Weakening.SILENCE_CONFIRMS_FENCE))
                || (call instanceof Steps.SyncLogs && world.weakened(Weakening.SILENCE_CONFIRMS_SYNC))
                || (call instanceof DriverCalls.ConfirmView
                        && (world.weakened(Weakening.SILENCE_CONFIRMS_LINK)
                                || world.weakened(Weakening.SILENCE_CONFIRMS_RETURN)
                                || world.weakened(Weakening.SILENCE_CONFIRMS_PIN)))) {
            answer.complete(Done.DONE);
        }
        if (call instanceof ProtocolVersion.AskVersion && world.weakened(Weakening.SILENCE_IS_SLOWNESS)) {
            answer.complete(new ProtocolVersion(world.protocol, null));
        }
        answer.completeExceptionally(SILENCE);
    }

    private void send(SimBroker caller, Address to, Call<?> call, BiConsumer<Object, Throwable> reply) {
        SimCluster own = caller.cluster;
        if (to instanceof Address.Peer peer) {
            send(caller, caller.peerRoutes.route(peer), call, reply);
            return;
        }
        if (to instanceof Address.PeerVia via && via.broker() != caller.id) {
            SimBroker fellow = own.brokers.get(via.broker());
            BiConsumer<Object, Throwable> back =
                    (result, failure) -> fellow.run(() -> within(fellow, caller, () -> reply.accept(result, failure)));
            within(caller, fellow, () -> fellow.run(() -> send(fellow, via, call, back)));
            return;
        }
        if (world.clock.millis() < caller.confinedUntil
                && (to instanceof Address.Witness || to instanceof Address.PeerVia)) {
            return;
        }
        if (world.clock.millis() < caller.peerlessUntil && to instanceof Address.PeerVia) {
            return;
        }
        if (world.weakened(Weakening.PIN_NEVER_LAPSES)
                && new Store.ReadLinks().equals(call)
                && world.clock.millis() < caller.strandedUntil
                && !caller.isDriver()) {
            reply.accept(new Store.Links(caller.view.links()), null);
        }
        if (to instanceof Address.Witness address) {
            SimWitness witness = own.strayWitness != null
                    ? own.strayWitness
                    : world.strays.reachedBy(caller, world.witnesses.get(address.url()));
            between(own.id, witness.url, () -> {
                if (witness.freezesAt(call)) {
                    world.clock.after(witness.downUntil - world.clock.millis(), () -> witness.serve(call));
                } else if (witness.answers()) {
                    Object result = witness.serve(call);
                    Runnable answer = () -> between(witness.url, own.id, () -> reply.accept(result, null));
                    if (witness.slowMillis > 0) {
                        world.clock.after(witness.slowMillis, answer);
                    } else {
                        answer.run();
                    }
                }
            });
        } else if (to instanceof Address.PeerVia via) {
            toPeer(caller, via.peer().clusterId(), call, reply);
        } else if (to instanceof Address.Controller) {
            int life = own.life;
            world.promises.sent(caller, call);
            world.pauses.sent(caller, call);
            within(caller, caller, () -> {
                if (own.controllerAnswers() && own.life == life) {
                    completedFuture(call).thenApply(own::serve).whenComplete((result, failure) -> {
                        world.promises.answered(call, failure);
                        within(caller, caller, () -> reply.accept(result, failure));
                    });
                }
            });
        } else {
            toBroker(caller, to instanceof Address.Broker broker ? broker.id() : caller.driverId(), call, reply);
        }
    }

    private void toPeer(SimBroker caller, String clusterId, Call<?> call, BiConsumer<Object, Throwable> reply) {
        if (call instanceof DriverCalls.CatchUp && finalPointsToSwallow-- > 0) {
            return;
        }
        if ((call instanceof DriverCalls.CatchUp || call instanceof DriverCalls.MatchTopics)
                && handoverCallsToFail-- > 0) {
            world.clock.after(1, () -> reply.accept(null, new NoAnswer("nothing listens there")));
            return;
        }
        SimCluster own = caller.cluster;
        SimCluster peer = world.namesakes.answering(own.peer());
        List<Tenure> tenures = Envelope.tenuresFor(call, clusterId, caller.links());
        BiConsumer<Object, Throwable> back = (result, failure) -> {
            world.namesakes.answered(caller, peer, call, failure);
            between(peer.id, own.id, () -> reply.accept(result, failure));
        };
        between(own.id, peer.id, () -> {
            if (clusterId == null || clusterId.equals(peer.clusterId)) {
                enter(peer, call, tenures, back);
            } else if (!peer.dead) {
                back.accept(null, new Refusal("Another cluster answers at this address."));
            }
        });
    }

    /** A call from outside lands on any broker, which passes it to the one that it takes for the driver. */
    void enter(SimCluster cluster, Call<?> call, BiConsumer<Object, Throwable> reply) {
        enter(cluster, call, List.of(), reply);
    }

    private void enter(SimCluster cluster, Call<?> call, List<Tenure> tenures, BiConsumer<Object, Throwable> reply) {
        boolean create = call instanceof Operator.CreateLink;
        SimBroker first = cluster.brokers.get(
                create ? cluster.image.live().stream().findFirst().orElse(0) : chooseBroker(cluster));
        // A create that ran late would be an order to make a cluster the writer after the applications have left it.
        if (!create || first.isDriver()) {
            first.run(() -> {
                try {
                    Tenure.checkCall(tenures, first.links());
                } catch (Refusal replaced) {
                    reply.accept(null, replaced);
                    return;
                }
                toBroker(first, first.servedAtDriver(call) ? first.driverId() : first.id, call, reply);
            });
        }
    }

    /** A client moves on from a broker that has failed it. The random runs do not count on that. */
    private int chooseBroker(SimCluster cluster) {
        int id = world.random.nextInt(cluster.brokers.size());
        SimBroker chosen = cluster.brokers.get(id);
        return world.calm && chosen.killed && !tried.add(chosen) ? (id + 1) % cluster.brokers.size() : id;
    }

    private void toBroker(SimBroker caller, int id, Call<?> call, BiConsumer<Object, Throwable> reply) {
        if (id == caller.id) {
            handle(caller, call, reply);
        } else if (id >= 0) {
            SimBroker callee = caller.cluster.brokers.get(id);
            within(
                    caller,
                    callee,
                    () -> handle(
                            callee,
                            call,
                            (result, failure) -> within(callee, caller, () -> reply.accept(result, failure))));
        }
    }

    private void handle(SimBroker broker, Call<?> call, BiConsumer<Object, Throwable> reply) {
        broker.execute(() -> broker.handle(call).whenComplete((result, failure) -> {
            world.promises.answered(call, failure);
            reply.accept(result, failure);
        }));
    }

    private void between(String fromSite, String toSite, Runnable arrive) {
        if (!isCut(fromSite, toSite)) {
            carry(30, lateShare, arrive);
        }
    }

    private void within(SimBroker one, SimBroker other, Runnable arrive) {
        if (world.clock.millis() >= Math.max(one.strandedUntil, other.strandedUntil)) {
            carry(10, lateShare / 5, arrive);
        }
    }

    private void carry(int usualMillis, double late, Runnable arrive) {
        double dice = world.calm ? 1 : world.random.nextDouble();
        if (dice < late) {
            world.clock.after(world.random.nextInt(25_000), arrive);
        }
        // Half of the late messages are copies of one that was on time.
        if (dice >= late + lostShare || dice < late / 2) {
            world.clock.after(1 + world.random.nextInt(usualMillis), arrive);
        }
    }
}
