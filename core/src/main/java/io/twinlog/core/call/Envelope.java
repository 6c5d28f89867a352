package io.twinlog.core.call;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.twinlog.core.Call;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Tenure;
import io.twinlog.core.store.Packet;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A call on the wire.
 *
 * @param clusterId the cluster that it is meant for; null for whichever answers
 * @param onBehalfOf the principal whose call a broker passes on to the driver
 * @param tenures of a caller in the other cluster; null from any other, and before release 0.6.0
 */
public record Envelope(
        String type,
        byte[] body,
        long timeoutMs,
        @Nullable String clusterId,
        @Nullable String onBehalfOf,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Tenure> tenures) {
    public Envelope(String type, byte[] body, long timeoutMs, @Nullable String clusterId, @Nullable String onBehalfOf) {
        this(type, body, timeoutMs, clusterId, onBehalfOf, null);
    }

    public static Envelope of(Call<?> call, Duration timeout, @Nullable String clusterId) {
        return new Envelope(call.getClass().getSimpleName(), Packet.write(call), timeout.toMillis(), clusterId, null);
    }

    /** For the other cluster of this link. */
    public static Envelope toPeer(Call<?> call, Duration timeout, Link link) {
        return toPeer(call, timeout, link.spec().peerClusterId(), List.of(link));
    }

    /** @param links the caller's */
    public static Envelope toPeer(Call<?> call, Duration timeout, @Nullable String clusterId, List<Link> links) {
        return new Envelope(
                call.getClass().getSimpleName(),
                Packet.write(call),
                timeout.toMillis(),
                clusterId,
                null,
                tenuresFor(call, clusterId, links));
    }

    public static List<Tenure> tenuresFor(Call<?> call, @Nullable String clusterId, List<Link> links) {
        return call instanceof AcrossTenures
                ? List.of()
                : links.stream()
                        .filter(link -> link.spec().peerClusterId().equals(clusterId))
                        .map(Tenure::of)
                        .toList();
    }

    /** Marks a call that a cluster which was replaced may make and answer: it is trusted for nothing, or checks by itself. */
    public interface AcrossTenures {}
}
