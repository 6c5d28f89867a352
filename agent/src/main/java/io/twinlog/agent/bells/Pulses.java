package io.twinlog.agent.bells;

import io.twinlog.agent.bells.ReportPulses.Pulse;
import io.twinlog.agent.broker.Broker;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Loop;
import io.twinlog.core.call.ProtocolVersion;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.network.ListenerName;

/**
 * Passes one listener's pulses on to the clients' keepers. A client sends them to any broker that it knows, and has a keeper
 * in each cluster that stands by for a link.
 */
final class Pulses {
    private static final int MAX_CLIENTS = 100_000;
    private static final Duration PAUSE_A_KEEPER = Duration.ofMillis(200);
    private static final Duration SHORTEST_ROUND = Duration.ofSeconds(1);
    private static final Duration LONGEST_ROUND = Duration.ofSeconds(10);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Broker broker;
    private final String listener;
    private final Supplier<Sight> sight;
    private final Loop loop;
    private final Closes closes;
    private final Map<Long, Heard> last = new ConcurrentHashMap<>();
    private long sentNanos = System.nanoTime();
    private boolean stoodBy;

    private record Heard(Pulse pulse, long nanos) {}

    Pulses(Broker broker, String listener, Supplier<Sight> sight, Loop loop) {
        this.broker = broker;
        this.listener = listener;
        this.sight = sight;
        this.loop = loop;
        closes = new Closes(loop, this::send);
        loop.schedule(SHORTEST_ROUND, this::sendRound);
    }

    void heard(Pulse pulse) {
        if (pulse.closes()) {
            last.remove(pulse.name());
            closes.add(pulse);
        } else if (last.size() < MAX_CLIENTS || last.containsKey(pulse.name())) {
            last.put(pulse.name(), new Heard(pulse, System.nanoTime()));
        }
    }

    private void sendRound() {
        Sight seen = sight.get();
        long pauseNanos = PAUSE_A_KEEPER.toNanos() * seen.peers().size();
        loop.schedule(
                Duration.ofNanos(Math.min(LONGEST_ROUND.toNanos(), Math.max(SHORTEST_ROUND.toNanos(), pauseNanos))),
                this::sendRound);
        long now = System.nanoTime();
        last.values().removeIf(heard -> now - heard.nanos() > Pulse.VALID_NANOS);
        // A flip can break a client's push, and its new keeper would then hear nothing for five minutes.
        boolean all = seen.standsBy() && !stoodBy;
        List<Pulse> pulses = last.values().stream()
                .filter(heard -> all || heard.nanos() - sentNanos >= 0)
                .map(Heard::pulse)
                .toList();
        sentNanos = now;
        stoodBy = seen.standsBy();
        if (!pulses.isEmpty()) {
            send(pulses);
        }
    }

    private void send(List<Pulse> pulses) {
        Sight now = sight.get();
        // A close is said only once, so it is worth trying on a cluster that may just be slow.
        if (now.peerAnswers() || pulses.get(0).closes()) {
            now.written().stream()
                    .filter(link -> broker.protocolWith(link) >= ProtocolVersion.SEVENTH)
                    .findFirst()
                    .ifPresent(link -> send(pulses, now.peers(), false, keeper -> Address.peer(link.spec())));
        }
        if (now.links().stream()
                .anyMatch(link -> link.phase().mirrors() && broker.protocolWith(link) >= ProtocolVersion.SEVENTH)) {
            send(
                    pulses,
                    broker.server().metadataCache().getAliveBrokerNodes(new ListenerName(listener)),
                    true,
                    Address.Broker::new);
        }
    }

    /** One that is lost only leaves its client to the keeper's timer. */
    private void send(List<Pulse> pulses, List<Node> keepers, boolean local, Function<Integer, Address> way) {
        if (keepers.isEmpty()) {
            return;
        }
        pulses.stream()
                .collect(Collectors.groupingBy(
                        pulse -> Sightings.keeperOf(pulse.name(), keepers), HashMap::new, Collectors.toList()))
                .forEach((keeper, its) -> broker.network()
                        .call(way.apply(keeper), new ReportPulses(listener, keeper, local, its), TIMEOUT));
    }
}
