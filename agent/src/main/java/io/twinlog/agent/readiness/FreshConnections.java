package io.twinlog.agent.readiness;

import io.twinlog.agent.Agent;
import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.call.Access;
import io.twinlog.client.Carrier;
import io.twinlog.client.Connections;
import io.twinlog.client.Credentials;
import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.report.Problem;
import io.twinlog.core.sync.Names;
import io.twinlog.witness.WitnessProbe;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.requests.DescribeClusterRequest;
import org.apache.kafka.common.requests.DescribeClusterResponse;

/**
 * Finds what an open connection hides, and what only a flip would need: whether this broker could connect and log in
 * anew, to the witness and at each address that the other cluster advertises. Its methods block.
 */
final class FreshConnections {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Broker broker;
    private final Set<Endpoint> failing = ConcurrentHashMap.newKeySet();
    private int turn;
    private volatile int neighbour;

    /** To any broker: fails unless that one of its cluster answers it. */
    record GreetBroker(int id) implements Call<ProtocolVersion> {}

    /** To any broker: fails unless the link's witness answers it. */
    record GreetWitness(String link) implements Call<ProtocolVersion> {}

    record Outcome(List<Problem> problems, List<Certificate> witness) {}

    FreshConnections(Broker broker) {
        this.broker = broker;
        turn = broker.brokerId();
        broker.calls()
                .serveAsync(
                        GreetBroker.class,
                        Access.NODE,
                        (call, caller) -> broker.network()
                                .call(new Address.Broker(call.id()), new ProtocolVersion.AskVersion(), TIMEOUT));
        broker.calls()
                .serveAsync(
                        GreetWitness.class,
                        Access.NODE,
                        (call, caller) ->
                                greetWitness(broker.view().chosen(call.link()).spec()));
    }

    Outcome tryAll(LinkSpec link) {
        List<Certificate> presented = new ArrayList<>();
        CompletableFuture<Optional<Problem>> witness = aside(() -> tryWitness(link, presented));
        Credentials login = dialer().credentials();
        boolean onTrial = login.areOnTrial();
        List<DescribeClusterBroker> others = new ArrayList<>();
        List<Problem> problems = new ArrayList<>();
        tryCluster(link, others).ifPresent(problems::add);
        List<CompletableFuture<Optional<Problem>>> tries = due(others, onTrial).stream()
                .map(other -> aside(() -> tryBroker(link, other, onTrial)))
                .toList();
        Futures.await(Futures.all(tries)).forEach(problem -> problem.ifPresent(problems::add));
        if (!tries.isEmpty() && problems.isEmpty()) {
            login.confirm();
        }
        Futures.await(witness).ifPresent(problems::add);
        return new Outcome(problems, presented);
    }

    private Dialer dialer() {
        return broker.network().peerConnections().dialer();
    }

    /** A new login ends the old one's connections, so it must first have the old one's rights. */
    private void tryRights(Endpoint address, LinkSpec link) {
        var call = new WayBack.TryReading(link.name());
        try (Connections fresh = new Connections(dialer())) {
            WayBack.Unreadable answer = Carrier.send(
                            fresh, address, broker.network().toPeer(call, TIMEOUT, link.peerClusterId()))
                    .open(call);
            if (!answer.topics().isEmpty()) {
                throw new Refusal(answer.principal() + " may not read " + Names.some(answer.topics()));
            }
        }
    }

    private <T> CompletableFuture<T> aside(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, broker.threads().workers());
    }

    /** A broker that cannot connect at all calls through another, so the driver would never miss it. */
    private Optional<Problem> tryCluster(LinkSpec link, List<DescribeClusterBroker> listed) {
        return hiddenFailure(
                        () -> listed.addAll(broker.network()
                                .peer(Address.peer(link))
                                .withBroker(
                                        TIMEOUT,
                                        to -> broker.network()
                                                .peerConnections()
                                                .with(to, TIMEOUT, connection -> describe(connection, link)))
                                .brokers()),
                        () -> broker.network().await(Address.peer(link), new ProtocolVersion.AskVersion(), TIMEOUT))
                .map(reason -> new Problem(
                        "cannot-connect",
                        true,
                        "Broker " + broker.brokerId() + " cannot connect to the other cluster, although another can: "
                                + reason.replaceFirst("\\.$", "") + ".",
                        "Correct the firewall, or that broker's peer.* settings in cluster " + broker.clusterId()
                                + "."));
    }

    /** The driver tries every address. The others take them in turn, which shows a stale login of their own. */
    private List<DescribeClusterBroker> due(List<DescribeClusterBroker> all, boolean everyAddress) {
        int next = ++turn;
        return all.stream()
                .filter(other -> everyAddress
                        || broker.isDriver()
                        || failing.contains(address(other))
                        || other.equals(all.get(Math.floorMod(next, all.size()))))
                .toList();
    }

    private Optional<Problem> tryBroker(LinkSpec link, DescribeClusterBroker other, boolean onTrial) {
        Endpoint address = address(other);
        Optional<String> failure = hiddenFailure(
                () -> {
                    try (KafkaConnection connection = KafkaConnection.open(address, dialer(), TIMEOUT)) {
                        describe(connection, link);
                    }
                    if (onTrial) {
                        tryRights(address, link);
                    }
                },
                () -> broker.network().await(Address.peer(link), new GreetBroker(other.brokerId()), TIMEOUT));
        if (failure.isPresent()) {
            failing.add(address);
        } else {
            failing.remove(address);
        }
        return failure.map(reason -> new Problem(
                "cannot-connect",
                true,
                "A new connection to the other cluster's broker " + other.brokerId() + " at " + address
                        + " fails, although that broker is up: " + reason.replaceFirst("\\.$", "") + ".",
                "Correct its advertised.listeners or its limits on connections, the firewall, or the peer.* settings of cluster "
                        + broker.clusterId() + "."));
    }

    private Optional<Problem> tryWitness(LinkSpec link, List<Certificate> presented) {
        return hiddenFailure(
                        () -> presented.addAll(
                                WitnessProbe.call(Agent.settings().witness(), link.witness(), TIMEOUT)),
                        () -> Futures.await(greetWitness(link).exceptionallyCompose(own -> askNeighbour(link))))
                .map(reason -> new Problem(
                        "cannot-connect",
                        true,
                        "A new connection from broker " + broker.brokerId()
                                + " to the witness fails, although the witness is up: "
                                + reason.replaceFirst("\\.$", "") + ".",
                        "Renew its certificate, or correct the firewall or the witness.* settings of cluster "
                                + broker.clusterId() + "."));
    }

    private CompletableFuture<ProtocolVersion> greetWitness(LinkSpec link) {
        return broker.network().call(new Address.Witness(link.witness()), new ProtocolVersion.AskVersion(), TIMEOUT);
    }

    /** The driver speaks through any broker that the witness admits, so it would never miss this one. */
    private CompletableFuture<ProtocolVersion> askNeighbour(LinkSpec link) {
        List<Integer> others = broker.liveBrokers().stream()
                .filter(id -> id != broker.brokerId())
                .sorted()
                .toList();
        if (others.isEmpty()) {
            return CompletableFuture.failedFuture(new NoAnswer("there is no other broker"));
        }
        int tried = neighbour;
        return broker.network()
                .call(
                        new Address.Broker(others.get(Math.floorMod(broker.brokerId() + tried, others.size()))),
                        new GreetWitness(link.name()),
                        TIMEOUT)
                .whenComplete((version, failure) -> neighbour = failure == null ? tried : tried + 1);
    }

    /** Why a new connection fails both before and after the node is seen to be up. One that is down is reported elsewhere. */
    private static Optional<String> hiddenFailure(Runnable connect, Runnable confirmUp) {
        return failureOf(connect)
                .filter(reason -> failureOf(confirmUp).isEmpty())
                .flatMap(reason -> failureOf(connect));
    }

    private static Optional<String> failureOf(Runnable attempt) {
        try {
            attempt.run();
            return Optional.empty();
        } catch (RuntimeException e) {
            return Optional.of(Futures.message(e));
        }
    }

    private static DescribeClusterResponseData describe(KafkaConnection connection, LinkSpec link) {
        var request = new DescribeClusterRequest(new DescribeClusterRequestData(), (short) 1);
        DescribeClusterResponseData cluster = ((DescribeClusterResponse) connection.exchange(request, TIMEOUT)).data();
        if (!cluster.clusterId().equals(link.peerClusterId())) {
            throw new NoAnswer("cluster " + cluster.clusterId() + " answers there");
        }
        return cluster;
    }

    private static Endpoint address(DescribeClusterBroker other) {
        return new Endpoint(other.host(), other.port());
    }
}
