package io.twinlog.agent.mirror.copy;

import io.twinlog.agent.log.Attachments;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.call.Network;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import io.twinlog.core.mirror.StaleShadows;
import io.twinlog.core.mirror.StaleShadows.Renewed;
import io.twinlog.core.store.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.server.partition.PartitionListener;

/** Ends the staleness of the {@link StaleShadows} that this broker leads, each once it has caught up. One thread tends it. */
final class ShadowRenewals {
    private final LocalCluster cluster;
    private final Network network;
    private final Runnable wake;
    private final Map<Tap, Watch> watches = new ConcurrentHashMap<>();
    private final Set<String> noted = ConcurrentHashMap.newKeySet();

    /** @param end of the source's log at the alignment, which lies after its settlement */
    private record Watch(Copy copy, long end, Runnable wake) implements PartitionListener {
        @Override
        public void onHighWatermarkUpdated(TopicPartition same, long offset) {
            if (offset >= end) {
                wake.run();
            }
        }

        boolean isReached() {
            return copy.leader.partition().log().exists(log -> log.highWatermark() >= end);
        }
    }

    ShadowRenewals(LocalCluster cluster, Network network, Runnable wake) {
        this.cluster = cluster;
        this.network = network;
        this.wake = wake;
    }

    /** Whether a new note would let some copy give receipts. */
    boolean awaitsNotes() {
        return !watches.isEmpty();
    }

    /** Returns the taps that may give receipts. */
    List<Tap> tend(Link link, List<Tap> taps) {
        Set<Tap> stale =
                taps.stream().filter(tap -> tap.copy().isStale(cluster, link)).collect(Collectors.toSet());
        watches.forEach((tap, watch) -> {
            if (!stale.contains(tap)) {
                tap.copy().leader.partition().removeListener(watch);
            }
        });
        watches.keySet().retainAll(stale);
        stale.forEach(tap -> watches.computeIfAbsent(tap, this::watch));
        // A failover goes by the notes that its seal found.
        if (!link.state().takingBack()) {
            note(link);
        }
        return stale.isEmpty()
                ? taps
                : taps.stream().filter(tap -> !stale.contains(tap)).toList();
    }

    private Watch watch(Tap tap) {
        Watch watch = new Watch(tap.copy(), tap.source().log().lineage().end(), wake);
        tap.copy().leader.partition().maybeAddListener(watch);
        return watch;
    }

    private void note(Link link) {
        Map<String, String> notes = new HashMap<>();
        watches.forEach((tap, watch) -> {
            String key = Renewed.key(
                    Objects.requireNonNull(tap.copy().shadow),
                    tap.copy().leader.id().index());
            if (watch.isReached() && tap.isLive() && noted.add(key)) {
                notes.put(key, Json.write(new Renewed(link.generation())));
            }
        });
        if (!notes.isEmpty()) {
            network.call(Address.CONTROLLER, new Store.CommitLink(link.at(), link, notes), Attachments.TIMEOUT)
                    .whenComplete((stored, failure) -> {
                        if (failure != null || !stored.applied()) {
                            noted.removeAll(notes.keySet());
                        }
                    });
        }
    }
}
