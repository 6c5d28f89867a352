package io.twinlog.core.call;

import io.twinlog.core.Call;
import java.util.List;

/** The time that a call takes to another cluster and back, which a synchronous link adds to each write. */
public record RoundTrip(long millis) {
    /** To any broker. The link need not exist yet. */
    public record TimeRoundTrip(List<String> peerBootstrap, String peerClusterId) implements Call<RoundTrip> {}
}
