package io.twinlog.core.waits;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one broker has timed for one link. The keys are {@link Stage#label}s, so that a later release may add some.
 *
 * @param tcp null where the kernel does not say
 * @param bypassed what its driver adds while the link goes round it
 */
public record BrokerWaits(
        int broker,
        Map<String, Wait> stages,
        Map<String, Map<Integer, Wait>> byPeer,
        @Nullable Tcp tcp,
        @Nullable Bypassed bypassed) {
    /** Of the whole machine, since Java cannot ask about one connection. */
    public record Tcp(double resentPercent, String congestionControl) {}

    /** @param cause whether it was slow as a "follower" or as a "leader" */
    public record Bypassed(String cause, long forMs) {}

    /** Of a broker that did not answer, or runs release 0.5.1. */
    public static BrokerWaits unknown(int broker) {
        return new BrokerWaits(broker, Map.of(), Map.of(), null, null);
    }

    public BrokerWaits with(Bypassed note) {
        return new BrokerWaits(broker, stages, byPeer, tcp, note);
    }

    public @Nullable Wait of(Stage stage) {
        return stages.get(stage.label());
    }

    public Map<Integer, Wait> peers(Stage stage) {
        return byPeer.getOrDefault(stage.label(), Map.of());
    }
}
