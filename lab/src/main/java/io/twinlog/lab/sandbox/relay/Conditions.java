package io.twinlog.lab.sandbox.relay;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The present state of the network between the sites. */
final class Conditions {
    private final Map<List<String>, Line> lines = new ConcurrentHashMap<>();
    private final Set<String> isolatedSites = ConcurrentHashMap.newKeySet();
    private final Map<String, Long> isolatedNodes = new ConcurrentHashMap<>();
    private final AtomicLong version = new AtomicLong();

    /** The oldest first. */
    private final Set<Connection> connections = new LinkedHashSet<>();

    Line line(String from, String to) {
        return lines.computeIfAbsent(List.of(from, to), ends -> new Line());
    }

    synchronized void opened(Connection connection) {
        connections.add(connection);
    }

    synchronized void closed(Connection connection) {
        connections.remove(connection);
    }

    /** Stalls one of the connections that are busy in this direction, and returns how many there are. */
    synchronized int stall(String from, String to, long lengthNanos, int which) {
        long nowNanos = System.nanoTime();
        List<Pipe> busy = connections.stream()
                .flatMap(connection -> connection.pipe(from, to).stream())
                .filter(pipe -> pipe.busy(nowNanos))
                .toList();
        if (!busy.isEmpty()) {
            busy.get(Math.floorMod(which, busy.size())).stallUntil(nowNanos + lengthNanos);
        }
        return busy.size();
    }

    void isolateSite(String site) {
        isolatedSites.add(site);
    }

    void isolateNode(String node, long pid) {
        isolatedNodes.put(node, pid);
    }

    /** Ends every cut and slowdown that touches a site or node. Distance stays. */
    void heal(String target) {
        isolatedSites.remove(target);
        isolatedNodes.keySet().removeIf(node -> node.equals(target) || node.startsWith(target + "/"));
        lines.forEach((ends, line) -> {
            if (ends.contains(target)) {
                line.cut = false;
                line.bytesPerSecond = 0;
            }
        });
    }

    boolean isIsolated(String node) {
        return isolatedNodes.containsKey(node);
    }

    /** Whether the connection along a route has an isolated end. */
    boolean isolates(Route route, SocketOwners.Ends caller) {
        return isolatedSites.contains(route.from())
                || isolatedSites.contains(route.to())
                || isolatedNodes.containsKey(route.node())
                || isolatedNodes.entrySet().stream()
                        .filter(node -> node.getKey().startsWith(route.from() + "/"))
                        .anyMatch(node -> SocketOwners.owns(node.getValue(), caller));
    }

    long version() {
        return version.get();
    }

    void changed() {
        version.incrementAndGet();
    }
}
