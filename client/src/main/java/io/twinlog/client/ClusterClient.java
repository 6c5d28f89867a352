package io.twinlog.client;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.Call;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.call.NoAnswer;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.DescribeClusterRequest;
import org.apache.kafka.common.requests.DescribeClusterResponse;
import org.jspecify.annotations.Nullable;

/** Reaches some broker of a cluster: one that answered last, or else the next of those given and learned. */
public final class ClusterClient {
    private static final long RELEARN_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Connections connections;
    private final List<Endpoint> bootstrap;
    private final @Nullable String clusterId;
    private final AtomicInteger cursor =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(1 << 20));
    private final AtomicLong nextLearning = new AtomicLong(System.nanoTime());
    private volatile List<Endpoint> known;

    /** @param clusterId the ID that the cluster must have; null for any */
    public ClusterClient(Connections connections, List<String> bootstrap, @Nullable String clusterId) {
        if (bootstrap.isEmpty()) {
            throw new Refusal("No address was given; write one as HOST:PORT.");
        }
        this.connections = connections;
        this.bootstrap = bootstrap.stream().map(Endpoint::parse).toList();
        this.clusterId = clusterId;
        this.known = this.bootstrap;
    }

    /** Sends a call and waits. It tries other brokers only while it cannot connect, so the call is sent at most once. */
    public <R> R call(Call<R> call, Duration timeout) {
        long deadline = System.nanoTime() + timeout.toNanos();
        return withBroker(
                        timeout,
                        broker -> Carrier.send(
                                connections,
                                broker,
                                Envelope.of(call, Duration.ofNanos(deadline - System.nanoTime()), clusterId)))
                .open(call);
    }

    /** Runs blocking work against a broker that can be connected to. A failure moves later work to another broker. */
    public <T> T withBroker(Duration timeout, Function<Endpoint, T> work) {
        long deadline = System.nanoTime() + timeout.toNanos();
        List<Endpoint> brokers = known;
        for (int tried = 1; ; tried++) {
            int at = cursor.get();
            Endpoint broker = brokers.get(Math.floorMod(at, brokers.size()));
            boolean connected = false;
            try {
                Duration left = Duration.ofNanos(deadline - System.nanoTime());
                connections.with(broker, left, connection -> learn(connection, left));
                connected = true;
                return work.apply(broker);
            } catch (NoAnswer | Refusal e) {
                cursor.compareAndSet(at, at + 1);
                if (connected || tried >= brokers.size() || System.nanoTime() - deadline >= 0) {
                    throw e;
                }
            }
        }
    }

    private boolean learn(KafkaConnection connection, Duration timeout) {
        long due = nextLearning.get();
        // Only a pinned cluster is trusted to name its brokers: a following listener names the other cluster's too.
        if (clusterId == null) {
            // A proxy accepts connections for a broker that is down, and only an answer shows the difference.
            connection.build(new ApiVersionsRequest.Builder(), timeout);
            return false;
        }
        if (System.nanoTime() - due < 0 || !nextLearning.compareAndSet(due, System.nanoTime() + RELEARN_NANOS)) {
            return false;
        }
        var cluster = ((DescribeClusterResponse) connection.exchange(
                        new DescribeClusterRequest(new DescribeClusterRequestData(), (short) 1), timeout))
                .data();
        if (clusterId.equals(cluster.clusterId())) {
            Set<Endpoint> all = new LinkedHashSet<>(bootstrap);
            cluster.brokers().forEach(broker -> all.add(new Endpoint(broker.host(), broker.port())));
            known = List.copyOf(all);
        }
        return true;
    }
}
