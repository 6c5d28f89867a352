package io.twinlog.client;

import io.twinlog.core.Call;
import io.twinlog.core.ErrorCode;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.call.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reaches some broker of a cluster: the one that answered last, or else the first to answer of all that it knows. */
public final class ClusterClient {
    private final Connections connections;
    private final List<Endpoint> bootstrap;
    private final @Nullable String clusterId;
    private final AtomicReference<Endpoint> preferred;
    private final BiConsumer<KafkaConnection, Duration> vet;
    private volatile List<Endpoint> known;

    /** @param clusterId the ID that the cluster must have; null for any */
    public ClusterClient(Connections connections, List<String> bootstrap, @Nullable String clusterId) {
        this(connections, bootstrap, clusterId, (connection, timeout) -> {});
    }

    /** @param vet throws to pass over an address at which Kafka answers, as if nothing did */
    public ClusterClient(
            Connections connections,
            List<String> bootstrap,
            @Nullable String clusterId,
            BiConsumer<KafkaConnection, Duration> vet) {
        this.vet = vet;
        if (bootstrap.isEmpty()) {
            throw new Refusal("No address was given; write one as HOST:PORT.");
        }
        this.connections = connections;
        this.bootstrap = bootstrap.stream().map(Endpoint::parse).distinct().toList();
        this.clusterId = clusterId;
        this.known = this.bootstrap;
        this.preferred =
                new AtomicReference<>(known.get(ThreadLocalRandom.current().nextInt(known.size())));
    }

    /** Names the brokers to try beside the bootstrap addresses, in place of those named before. */
    public void knowBrokers(Collection<Endpoint> brokers) {
        known = Stream.concat(bootstrap.stream(), brokers.stream()).distinct().toList();
    }

    /** Sends a call and waits. It tries other brokers only while it cannot connect, so the call is sent at most once. */
    public <R> R call(Call<R> call, Duration timeout) {
        return call(call, timeout, left -> Envelope.of(call, left, clusterId));
    }

    /** @param wrap is given the time that is left */
    public <R> R call(Call<R> call, Duration timeout, Function<Duration, Envelope> wrap) {
        long deadline = System.nanoTime() + timeout.toNanos();
        return withBroker(timeout, broker -> {
                    Envelope envelope = wrap.apply(Duration.ofNanos(deadline - System.nanoTime()));
                    Reply reply = Carrier.send(connections, broker, envelope);
                    // An alias may have moved to another cluster, so the next call must go elsewhere.
                    if (reply.misdirected()) {
                        throw new Refusal(
                                Objects.requireNonNullElse(reply.code(), ErrorCode.REFUSED),
                                String.valueOf(reply.error()));
                    }
                    return reply;
                })
                .open(call);
    }

    /** Runs blocking work against a broker that answers. A failure moves later work to another broker. */
    public <T> T withBroker(Duration timeout, Function<Endpoint, T> work) {
        Endpoint broker = Objects.requireNonNull(preferred.get());
        try {
            if (!connections.hasIdle(broker)) {
                broker = Dials.first(startingAt(broker), timeout, this::greet, late -> {});
                preferred.set(broker);
            }
            return work.apply(broker);
        } catch (NoAnswer | Refusal e) {
            List<Endpoint> order = startingAt(broker);
            preferred.compareAndSet(broker, order.get(1 % order.size()));
            throw e;
        }
    }

    private List<Endpoint> startingAt(Endpoint first) {
        List<Endpoint> order = new ArrayList<>(known);
        Collections.rotate(order, -Math.max(0, order.indexOf(first)));
        return order;
    }

    /** A proxy accepts connections for a broker that is down, and only an answer shows the difference. */
    private Endpoint greet(Endpoint broker, Duration timeout) {
        return connections.with(broker, timeout, connection -> {
            vet.accept(connection.greeted(timeout), timeout);
            return broker;
        });
    }
}
