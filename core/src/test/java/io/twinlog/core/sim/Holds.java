package io.twinlog.core.sim;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Protection;
import io.twinlog.core.link.ZeroLoss;
import io.twinlog.core.report.FlipReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Judges P7. A held write is receipted, and so kept. Of the others, a standby is taken to have only those that it was
 * told of when it became level.
 */
final class Holds {
    static final List<String> TOPICS = List.of("payments", "ledger");

    private record Written(UUID link, int generation, String topic) {}

    int lossless;
    int degradings;

    private final World world;
    private final Map<Written, Long> unheldAt = new HashMap<>();
    private final Map<SimCluster, Long> toldKept = new HashMap<>();
    private final Map<SimCluster, Long> keptWhenLevel = new HashMap<>();

    Holds(World world) {
        this.world = world;
    }

    void accepts(SimBroker broker) {
        Link link = broker.view.link();
        ZeroLoss held = broker.held();
        for (String topic : TOPICS) {
            if (!held.selectsTopic(topic)) {
                unheldAt.put(new Written(link.spec().id(), link.generation(), topic), world.clock.millis());
            }
        }
    }

    void toldKeptUntil(SimCluster standby, long keptMillis) {
        toldKept.merge(standby, keptMillis, Math::max);
    }

    void stored(SimCluster cluster, Link was, Link now) {
        Protection.Stage stage = now.state().protection().stage();
        if (stage == was.state().protection().stage()) {
            return;
        }
        if (stage == Protection.Stage.LEVEL) {
            keptWhenLevel.put(cluster, toldKept.getOrDefault(cluster, -1L));
        } else if (stage == Protection.Stage.DEGRADED && was.phase() == Phase.WRITING) {
            degradings++;
        }
    }

    /** A topic on which the failover may have lost an acknowledged write although its report says lossless; or null. */
    String lostTopic(SimCluster cluster, Link promoting, FlipReport report) {
        if (!report.lossless()) {
            return null;
        }
        lossless++;
        long kept = keptWhenLevel.getOrDefault(cluster, -1L);
        return TOPICS.stream()
                .filter(promoting.spec().zeroLoss()::selectsTopic)
                .filter(topic ->
                        unheldAt.getOrDefault(new Written(promoting.spec().id(), promoting.generation(), topic), -1L)
                                > kept)
                .findFirst()
                .orElse(null);
    }
}
