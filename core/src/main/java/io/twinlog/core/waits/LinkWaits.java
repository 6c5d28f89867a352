package io.twinlog.core.waits;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One broker's histograms for one link. Any thread records. */
public final class LinkWaits {
    private record Series(Histogram all, Map<Integer, Histogram> byPeer) {}

    private final Map<Stage, Series> stages = new EnumMap<>(Stage.class);

    public LinkWaits() {
        for (Stage stage : Stage.values()) {
            stages.put(stage, new Series(new Histogram(), new ConcurrentHashMap<>()));
        }
    }

    public void record(Stage stage, long nanos) {
        of(stage).record(nanos);
    }

    /** @param peer null for one that does not name itself */
    public void record(Stage stage, @Nullable Integer peer, long nanos) {
        record(stage, nanos);
        if (peer != null) {
            series(stage)
                    .byPeer()
                    .computeIfAbsent(peer, first -> new Histogram())
                    .record(nanos);
        }
    }

    public Histogram of(Stage stage) {
        return series(stage).all();
    }

    private Series series(Stage stage) {
        return Objects.requireNonNull(stages.get(stage));
    }

    public void endSlice() {
        for (Series series : stages.values()) {
            series.all().endSlice();
            series.byPeer().values().forEach(Histogram::endSlice);
            series.byPeer().values().removeIf(peer -> peer.recent().isEmpty());
        }
    }

    public BrokerWaits recent(int broker, BrokerWaits.@Nullable Tcp tcp) {
        Map<String, Wait> all = new TreeMap<>();
        Map<String, Map<Integer, Wait>> byPeer = new TreeMap<>();
        stages.forEach((stage, series) -> {
            series.all().recent().ifPresent(wait -> all.put(stage.label(), wait));
            series.byPeer()
                    .forEach((peer, histogram) -> histogram
                            .recent()
                            .ifPresent(wait -> byPeer.computeIfAbsent(stage.label(), first -> new TreeMap<>())
                                    .put(peer, wait)));
        });
        return new BrokerWaits(broker, all, byPeer, tcp, null);
    }
}
