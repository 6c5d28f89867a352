package io.twinlog.core.lease;

import io.twinlog.core.Call;
import io.twinlog.core.call.LeaseCalls.Seat;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.NameFilter;
import java.util.Objects;

/**
 * To the witness: the topics that a cluster's link has. The answer is the other cluster's last such word, or this one if there
 * is none. No lease depends on it. From release 0.5.1.
 */
public record LinkedTopics(Seat seat, String clusterId, int generation, int revision, NameFilter topics)
        implements Call<LinkedTopics> {
    public LinkedTopics {
        Objects.requireNonNull(clusterId);
    }

    public static LinkedTopics of(Link link, String clusterId) {
        return new LinkedTopics(
                Seat.of(link),
                clusterId,
                link.generation(),
                link.state().agreement().revision(),
                link.spec().topics());
    }

    /** Whether that link lacks a change which this word has, and has not been promoted past it. */
    public boolean isAheadOf(Link link) {
        return seat.equals(Seat.of(link))
                && generation >= link.generation()
                && revision > link.state().agreement().revision();
    }
}
