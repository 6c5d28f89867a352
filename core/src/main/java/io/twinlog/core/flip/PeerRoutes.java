package io.twinlog.core.flip;

import io.twinlog.core.call.Address;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.call.Loop;
import io.twinlog.core.call.Network;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps a broker that cannot reach the other cluster from holding up its own. Its calls go through a fellow that can.
 * Records do not, so if the line stays down it also has its partitions led by such fellows.
 */
public final class PeerRoutes {
    private static final Duration PROBE_EVERY = Duration.ofSeconds(1);
    /** Two probes in a row have failed, and so have tried two brokers of the other cluster. */
    private static final Duration SILENT_AFTER = Duration.ofMillis(2500);
    /** Kafka gives a broker about as long before it moves its partitions. */
    private static final Duration YIELD_AFTER = Duration.ofSeconds(9);
    /** When the other cluster comes back, some brokers reach it a few probes before the rest. */
    private static final Duration FELLOWS_LEAD = Duration.ofSeconds(5);

    private final Network network;
    private final Loop loop;
    private final LocalCluster cluster;
    private final Map<Address.Peer, Line> lines = new HashMap<>();
    private final Map<Address.Peer, Integer> detours = new ConcurrentHashMap<>();
    private int turn;

    /** When the other cluster last answered this broker, and each fellow that asked for it. */
    private final class Line {
        long directNanos = loop.nanos();
        final Map<Integer, Long> fellowNanos = new TreeMap<>();
        /** When it last answered no fellow. */
        long noFellowNanos = directNanos;
    }

    public PeerRoutes(Network network, Loop loop, LocalCluster cluster) {
        this.network = network;
        this.loop = loop;
        this.cluster = cluster;
    }

    public void start() {
        loop.execute(this::tick);
    }

    /** For any thread. */
    public Address.PeerVia route(Address.Peer peer) {
        return new Address.PeerVia(detours.getOrDefault(peer, cluster.brokerId()), peer);
    }

    private void tick() {
        loop.schedule(PROBE_EVERY, this::tick);
        turn++;
        List<Link> links = cluster.links();
        List<Address.Peer> peers =
                links.stream().map(link -> Address.peer(link.spec())).distinct().toList();
        lines.keySet().retainAll(peers);
        detours.keySet().retainAll(peers);
        peers.forEach(peer -> probe(peer, lines.computeIfAbsent(peer, unknown -> new Line())));
        for (Link link : links) {
            Line line = lines.get(Address.peer(link.spec()));
            if (line != null && isOlder(line.directNanos, YIELD_AFTER) && isOlder(line.noFellowNanos, FELLOWS_LEAD)) {
                Set<Integer> fellows = new TreeSet<>(line.fellowNanos.keySet());
                network.call(
                        Address.CONTROLLER, new Store.YieldLeaders(link.at(), cluster.brokerId(), fellows), Site.QUICK);
            }
        }
    }

    private void probe(Address.Peer peer, Line line) {
        greet(cluster.brokerId(), peer, () -> {
            line.directNanos = loop.nanos();
            detours.remove(peer);
        });
        line.fellowNanos.values().removeIf(heard -> isOlder(heard, SILENT_AFTER));
        if (line.fellowNanos.isEmpty()) {
            line.noFellowNanos = loop.nanos();
        }
        detours.computeIfPresent(peer, (same, via) -> line.fellowNanos.containsKey(via) ? via : null);
        List<Integer> fellows = cluster.liveBrokers().stream()
                .filter(id -> id != cluster.brokerId())
                .toList();
        if (fellows.isEmpty() || !isOlder(line.directNanos, SILENT_AFTER)) {
            return;
        }
        // Most often the other cluster is down, and every broker asking every other would only tie up threads.
        List<Integer> asked = line.fellowNanos.isEmpty()
                ? List.of(fellows.get(Math.floorMod(cluster.brokerId() + turn, fellows.size())))
                : fellows;
        for (int fellow : asked) {
            greet(fellow, peer, () -> {
                line.fellowNanos.put(fellow, loop.nanos());
                if (isOlder(line.directNanos, SILENT_AFTER)) {
                    detours.putIfAbsent(peer, fellow);
                }
            });
        }
    }

    private void greet(int via, Address.Peer peer, Runnable onAnswer) {
        network.call(new Address.PeerVia(via, peer), new DriverCalls.GreetCluster(), Site.QUICK)
                .thenRunAsync(onAnswer, loop);
    }

    private boolean isOlder(long nanos, Duration age) {
        return loop.nanos() - nanos > age.toNanos();
    }
}
