package io.twinlog.core.waits;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Where each broker of both clusters has waited in the last half minute. A cluster that does not answer has no rows. */
public record ByBroker(List<Row> writers, List<Row> standbys) {
    public static final ByBroker NONE = new ByBroker(List.of(), List.of());

    /**
     * @param partner the other cluster's broker with which it shares the most appends
     * @param stages by {@link Stage#label}; only those that it has timed
     * @param asFollowerMs how long it takes to copy an append, as most of its leaders see it
     * @param slow why it stands out, if it does
     */
    public record Row(
            int broker,
            @Nullable Integer partner,
            Map<String, Wait> stages,
            @Nullable Double asFollowerMs,
            @Nullable String slow,
            BrokerWaits.@Nullable Bypassed bypassed) {
        public boolean standsOut() {
            return slow != null || bypassed != null;
        }

        public @Nullable Wait of(Stage stage) {
            return stages.get(stage.label());
        }
    }
}
