package io.twinlog.agent.broker;

import io.twinlog.agent.Agent;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.call.Caller;
import io.twinlog.agent.call.WitnessTransport;
import io.twinlog.client.Carrier;
import io.twinlog.client.ClusterClient;
import io.twinlog.client.Connections;
import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.call.LeaseCalls;
import io.twinlog.core.call.Network;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.call.Reply;
import io.twinlog.core.flip.PeerRoutes;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Tenure;
import io.twinlog.core.receipts.SendReceipts;
import io.twinlog.core.store.Packet;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import kafka.server.BrokerServer;
import kafka.server.KafkaConfig;
import org.apache.kafka.common.network.ChannelBuilders;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.server.ControllerInformation;
import org.apache.kafka.server.RaftControllerNodeProvider;
import org.jspecify.annotations.Nullable;

/** A broker's way to every other node. Inside its cluster it uses the broker's own listeners and credentials. */
public final class BrokerNetwork implements Network, AutoCloseable {
    private final Broker broker;
    private final RaftControllerNodeProvider activeController;
    private final Connections brokers;
    private final Connections controllers;
    private final Connections peers =
            new Connections(Dialer.of(() -> Agent.settings().peer()));
    private final PeerBrokers peerBrokers;
    private final PeerRoutes routes;
    private final ThreadLocal<Encoded> lastEncoded = new ThreadLocal<>();

    private record Encoded(Call<?> call, Envelope envelope) {}

    /** To a broker of this cluster: passes a call on to the other one. */
    record RelayToPeer(Address.Peer peer, Envelope call) implements Call<Reply> {}

    BrokerNetwork(Broker broker, BrokerServer server) {
        this.broker = broker;
        peerBrokers = new PeerBrokers(broker, peers);
        KafkaConfig config = server.config();
        activeController = RaftControllerNodeProvider.create(server.raftManager(), config);
        ControllerInformation controller = activeController.get();
        brokers = connections(
                config,
                config.interBrokerSecurityProtocol(),
                config.interBrokerListenerName(),
                config.saslMechanismInterBrokerProtocol());
        controllers = connections(
                config, controller.securityProtocol(), controller.listenerName(), controller.saslMechanism());
        routes = new PeerRoutes(this, broker.threads().loop("routes"), broker);
        broker.calls().serve(RelayToPeer.class, Access.NODE, (call, caller) -> relay(call));
        broker.calls().guardWith(this::refuseReplaced);
        broker.calls()
                .forwardWith(envelope -> broker.isDriver()
                        ? Optional.empty()
                        : Optional.of(send(broker.view().driver(), envelope)));
    }

    void start() {
        routes.start();
        broker.threads().repeat("peers", Duration.ofSeconds(1), peerBrokers::learnWhatIsDue);
        broker.threads()
                .repeat(
                        "pings",
                        Connections.PING_EVERY,
                        () -> List.of(peers, controllers, brokers).forEach(Connections::pingIdle));
    }

    /** Whether calls to the link's other cluster could be overheard, at any address that they may go to. */
    public boolean inTheClear(Link link) {
        return Agent.settings()
                .inTheClear(Stream.concat(link.spec().peerBootstrap().stream(), peerBrokers.advertised(link))
                        .toList());
    }

    private static Connections connections(
            KafkaConfig config, SecurityProtocol protocol, ListenerName listener, String mechanism) {
        return new Connections(() -> ChannelBuilders.clientChannelBuilder(
                protocol, JaasContext.Type.SERVER, config, listener, mechanism, Time.SYSTEM, new LogContext()));
    }

    @Override
    public <R> CompletableFuture<R> call(Address to, Call<R> call, Duration timeout) {
        CompletableFuture<R> answer = new CompletableFuture<>();
        try {
            route(to, call, timeout)
                    .orTimeout(timeout.toMillis() + 200, TimeUnit.MILLISECONDS)
                    .whenComplete((value, failure) -> {
                        if (failure == null) {
                            answer.complete(value);
                        } else {
                            answer.completeExceptionally(known(call, failure));
                        }
                    });
        } catch (RuntimeException e) {
            answer.completeExceptionally(known(call, e));
        }
        return answer;
    }

    /** Sends a call and waits for its answer. */
    public <R> R await(Address to, Call<R> call, Duration timeout) {
        return Futures.await(call(to, call, timeout));
    }

    private static RuntimeException known(Call<?> call, Throwable failure) {
        if (Futures.cause(failure) instanceof TimeoutException) {
            return new NoAnswer(call.getClass().getSimpleName() + " did not finish in time");
        }
        return Futures.cause(failure) instanceof Refusal refusal ? refusal : new NoAnswer(Futures.message(failure));
    }

    private <R> CompletableFuture<R> route(Address to, Call<R> call, Duration timeout) {
        if (to instanceof Address.Witness witness) {
            // Its leases still count, so that production goes on.
            if (!(call instanceof LeaseCalls.AskWitness || call instanceof ProtocolVersion.AskVersion)
                    && broker.service(Versions.class).isTooOld(witness)) {
                throw ProtocolVersion.tooOld("the witness");
            }
            return broker.service(WitnessTransport.class).call(witness, call, timeout);
        }
        if (to instanceof Address.Peer peer) {
            return route(routes.route(peer), call, timeout);
        }
        if (to instanceof Address.PeerVia via) {
            return via.broker() == broker.brokerId()
                    ? CompletableFuture.supplyAsync(
                            () -> peer(via.peer())
                                    .call(
                                            call,
                                            timeout,
                                            left -> toPeer(
                                                    call, left, via.peer().clusterId())),
                            broker.threads().workers())
                    : route(
                                    new Address.Broker(via.broker()),
                                    new RelayToPeer(
                                            via.peer(),
                                            toPeer(call, timeout, via.peer().clusterId())),
                                    timeout)
                            .thenApply(reply -> reply.open(call));
        }
        if (to instanceof Address.Driver && broker.isDriver()) {
            return broker.calls().runOwn(call, new Caller("Broker:" + broker.brokerId(), null));
        }
        Envelope envelope = encode(call, timeout);
        CompletableFuture<Reply> reply = to instanceof Address.Controller
                ? send(controllers, controllerEndpoint(), envelope)
                : send(
                        to instanceof Address.Broker one
                                ? one.id()
                                : broker.view().driver(),
                        envelope);
        return reply.thenApply(answer -> answer.open(call));
    }

    /** Wraps a call to the other cluster. */
    public Envelope toPeer(Call<?> call, Duration timeout, @Nullable String clusterId) {
        return Envelope.toPeer(call, timeout, clusterId, broker.links());
    }

    /** A standby of release 0.5.1 names no tenure, and so has none. Only its receipts say which link they are for. */
    private void refuseReplaced(Envelope envelope) {
        List<Tenure> callers = envelope.tenures();
        if (callers != null) {
            Tenure.checkCall(callers, broker.links());
        } else if (SendReceipts.class.getSimpleName().equals(envelope.type())
                && broker.links().stream().anyMatch(link -> Tenure.of(link).peerSince() > 0)) {
            SendReceipts receipts = Packet.read(envelope.body(), SendReceipts.class);
            Tenure.checkCall(List.of(new Tenure(receipts.linkId(), receipts.generation(), 0, 0)), broker.links());
        }
    }

    /** A round sends one call to every broker in a row, and it may have a row for each partition. */
    private Envelope encode(Call<?> call, Duration timeout) {
        Encoded last = lastEncoded.get();
        if (last == null || last.call() != call || last.envelope().timeoutMs() != timeout.toMillis()) {
            last = new Encoded(call, Envelope.of(call, timeout, broker.clusterId()));
            lastEncoded.set(last);
        }
        return last.envelope();
    }

    /** A broker dials only the addresses that its own metadata names. */
    private Reply relay(RelayToPeer relay) {
        if (broker.links().stream().noneMatch(link -> Address.peer(link.spec()).equals(relay.peer()))) {
            throw new NoAnswer("broker " + broker.brokerId() + " has other settings");
        }
        return peer(relay.peer())
                .withBroker(Duration.ofMillis(relay.call().timeoutMs()), to -> Carrier.send(peers, to, relay.call()));
    }

    private CompletableFuture<Reply> send(int brokerId, Envelope envelope) {
        if (brokerId == broker.brokerId()) {
            return broker.calls().dispatch(envelope, new Caller("Broker:" + brokerId, null));
        }
        var registration = broker.view().image().cluster().broker(brokerId);
        String listener = broker.server().config().interBrokerListenerName().value();
        Endpoint endpoint = Optional.ofNullable(registration)
                .flatMap(known -> known.node(listener))
                .map(Endpoint::of)
                .orElseThrow(() -> new NoAnswer(
                        brokerId < 0 ? "the cluster has no live broker" : "broker " + brokerId + " is not registered"));
        return send(brokers, endpoint, envelope);
    }

    private CompletableFuture<Reply> send(Connections connections, Endpoint to, Envelope envelope) {
        return CompletableFuture.supplyAsync(
                () -> Carrier.send(connections, to, envelope), broker.threads().workers());
    }

    private Endpoint controllerEndpoint() {
        return activeController
                .get()
                .node()
                .map(Endpoint::of)
                .orElseThrow(() -> new NoAnswer("the cluster has no active controller"));
    }

    /** Finds a live broker of the other cluster. */
    public ClusterClient peer(Address.Peer peer) {
        return peerBrokers.client(peer);
    }

    /** For Kafka's own requests, and calls with {@link Carrier}, to a chosen broker of the other cluster. */
    public Connections peerConnections() {
        return peers;
    }

    @Override
    public void close() {
        List.of(brokers, controllers, peers).forEach(Connections::close);
    }
}
