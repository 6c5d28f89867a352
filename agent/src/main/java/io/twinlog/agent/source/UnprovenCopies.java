package io.twinlog.agent.source;

import io.twinlog.agent.broker.BrokerNetwork;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.LocalBroker;
import io.twinlog.agent.log.Attachments;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.store.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The copies that have not been compared with their writer since it was restored. Only for those does a record that the
 * writer has compacted or deleted count as differing: otherwise every long outage would send whole logs to quarantine.
 * The standby notes the restore, and then each copy that follows the accepted writer.
 */
final class UnprovenCopies {
    private static final String RESTORED = "restored.";
    private static final String PROVEN = "proven.";

    private final LocalBroker broker;
    private final BrokerNetwork network;

    record Proven(Set<PartitionId> partitions) {}

    UnprovenCopies(LocalBroker broker, BrokerNetwork network) {
        this.broker = broker;
        this.network = network;
    }

    /** The standby's stamp when it last found the writer of a generation restored; 0 if it never has. */
    long restoredAt(Link link, int generation) {
        return Stamps.highest(broker.view(), link, RESTORED + generation + ".");
    }

    /** Blocks. Also removes what the generation's earlier restores left, and those before the last generation. */
    void noteRestore(Link link, long stamp) {
        Map<String, String> changes = new HashMap<>();
        for (String kind : List.of(RESTORED, PROVEN)) {
            Stamps.names(broker.view(), link, kind)
                    .filter(name -> !name.startsWith(kind + (link.generation() - 1) + "."))
                    .forEach(name -> changes.put(name, ""));
        }
        changes.put(RESTORED + link.generation() + "." + stamp, "{}");
        Attachments.store(network, link, changes);
    }

    /** Tests the copies that this cluster made in a generation. */
    Predicate<PartitionId> of(Link link, int generation) {
        if (restoredAt(link, generation) == 0) {
            return id -> false;
        }
        LinkView view = broker.view();
        List<Proven> proofs = Stamps.names(view, link, proofs(link, generation))
                .flatMap(name -> view.attachment(link.name(), name, Proven.class).stream())
                .toList();
        return id -> proofs.stream().noneMatch(proof -> proof.partitions().contains(id));
    }

    /** Blocks. For copies that are aligned with the accepted writer. */
    void prove(Link link, Stream<PartitionId> aligned) {
        Set<PartitionId> more = aligned.filter(of(link, link.generation())).collect(Collectors.toSet());
        if (!more.isEmpty()) {
            Attachments.store(
                    network,
                    link,
                    Map.of(proofs(link, link.generation()) + UUID.randomUUID(), Json.write(new Proven(more))));
        }
    }

    private String proofs(Link link, int generation) {
        return PROVEN + generation + "." + restoredAt(link, generation) + ".";
    }
}
