package io.twinlog.agent.broker;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.sync.Names;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.image.ClusterImage;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.metadata.ControllerRegistration;

/** Stops a node that was started among nodes which it cannot run beside. Kafka keeps out only those that come later. */
public final class OlderNodes {
    /** A cluster that was upgraded while stopped shows its old registrations until each node returns or is fenced. */
    static final Duration GRACE = Duration.ofSeconds(30);

    private final LongSupplier nanos;
    private final Consumer<Refusal> stop;
    private ClusterImage seen = ClusterImage.EMPTY;
    private List<String> older = List.of();
    private long sinceNanos;

    public OlderNodes(LongSupplier nanos, Consumer<Refusal> stop) {
        this.nanos = nanos;
        this.stop = stop;
    }

    public synchronized void see(ClusterImage nodes, boolean linked) {
        if (!nodes.equals(seen)) {
            seen = nodes;
            List<String> now = running(nodes);
            sinceNanos = now.equals(older) ? sinceNanos : nanos.getAsLong();
            older = now;
        }
        if (linked && !older.isEmpty() && nanos.getAsLong() - sinceNanos > GRACE.toNanos()) {
            stop.accept(ProtocolVersion.tooOld(Names.some(older)));
        }
    }

    /** A stopped controller stays registered, so only if all are older is the active one. */
    private static List<String> running(ClusterImage nodes) {
        List<BrokerRegistration> brokers =
                nodes.brokers().values().stream().filter(node -> !node.fenced()).toList();
        Collection<ControllerRegistration> controllers = nodes.controllers().values();
        boolean all = AgentFeature.nodesBelow(ProtocolVersion.OLDEST, List.of(), controllers)
                        .size()
                == controllers.size();
        return AgentFeature.nodesBelow(ProtocolVersion.OLDEST, brokers, all ? controllers : List.of());
    }
}
