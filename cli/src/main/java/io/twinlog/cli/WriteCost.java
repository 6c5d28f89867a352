package io.twinlog.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.RoundTrip.TimeRoundTrip;
import io.twinlog.core.link.LinkSpec;
import org.jspecify.annotations.Nullable;

/**
 * What a link's mode adds to each write.
 *
 * @param roundTripMs null if it could not be timed
 */
record WriteCost(boolean waits, @Nullable Long roundTripMs) {
    static final WriteCost NONE = new WriteCost(false, null);

    /** The link has been made or changed by now, so no failure here may hide that. */
    static WriteCost of(Remote cluster, LinkSpec link) {
        if (!link.synchronous()) {
            return NONE;
        }
        try {
            return new WriteCost(
                    true,
                    cluster.ask(new TimeRoundTrip(link.peerBootstrap(), link.peerClusterId()))
                            .millis());
        } catch (NoAnswer | Refusal e) {
            return new WriteCost(true, null);
        }
    }

    ObjectNode addTo(ObjectNode json) {
        return waits ? json.put("round_trip_ms", roundTripMs) : json;
    }

    String text() {
        return waits
                ? "Each write and commit waits for the standby, which adds a round trip (%s), and a transaction several.\n"
                        .formatted(Text.time(roundTripMs))
                : "";
    }
}
