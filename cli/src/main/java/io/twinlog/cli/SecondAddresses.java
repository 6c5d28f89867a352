package io.twinlog.cli;

import io.twinlog.client.Carrier;
import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.ClusterNames;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.report.Problem;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.requests.DescribeClusterRequest;
import org.apache.kafka.common.requests.DescribeClusterResponse;

/** Dials every address of the writer's brokers as a client would, to see that each name also leads to the other cluster. */
final class SecondAddresses {
    private static final Duration LIMIT = Duration.ofSeconds(10);

    private SecondAddresses() {}

    /** @param listener a following one */
    static Optional<Problem> problem(Remote listener) {
        DescribeClusterResponse writer =
                listener.request(new DescribeClusterRequest.Builder(new DescribeClusterRequestData()));
        Dialer dialer = Dialer.of(listener::clientSettings);
        var dials = writer.nodes().values().stream()
                .map(node -> CompletableFuture.supplyAsync(
                        () -> fault(Endpoint.of(node), dialer), work -> new Thread(work).start()))
                .toList();
        List<String> faults = Futures.await(Futures.all(dials)).stream()
                .flatMap(Optional::stream)
                .sorted()
                .toList();
        return faults.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        new Problem(
                                "no-second-address",
                                true,
                                "Default Java clients could stay with a silent writer for minutes: "
                                        + Text.some(faults, 3) + ".",
                                "Let each name also resolve to the other cluster's following listener, on the same port, and put it in that cluster's certificates."));
    }

    private static Optional<String> fault(Endpoint broker, Dialer dialer) {
        Set<String> clusters = new HashSet<>();
        String place = broker.toString();
        try {
            for (InetAddress address : InetAddress.getAllByName(broker.host())) {
                place = broker + " at " + address.getHostAddress();
                clusters.add(clusterAt(broker, address, dialer));
            }
        } catch (UnknownHostException | NoAnswer | Refusal e) {
            return Optional.of(place + " fails (" + e.getMessage() + ")");
        }
        return clusters.size() == 2 ? Optional.empty() : Optional.of(broker + " does not lead to both clusters");
    }

    private static String clusterAt(Endpoint broker, InetAddress address, Dialer dialer) {
        var call = new ClusterNames.ReadNames();
        try (var connection =
                KafkaConnection.open(broker, List.of(address), dialer, LIMIT, Selectable.USE_DEFAULT_BUFFER_SIZE)) {
            return Carrier.reply(broker, connection.exchange(Carrier.request(Envelope.of(call, LIMIT, null)), LIMIT))
                    .open(call)
                    .clusterId();
        }
    }
}
