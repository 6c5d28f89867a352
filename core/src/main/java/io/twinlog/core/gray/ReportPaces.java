package io.twinlog.core.gray;

import io.twinlog.core.Call;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.LinkVersion;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * From a broker to its controller, while its logs move or somebody is bypassed.
 *
 * @param slowFollowers for each follower that it has had enough traffic to judge, whether that one is slow
 * @param leading null unless it takes in records that the writer waits for
 * @param knowsBypasses whether it sees any stored
 * @param unsynced whether it lacks on its disks what a failover kept, and so must not become electable yet
 * @param off whether its operator has turned bypassing off
 */
public record ReportPaces(
        LinkVersion link,
        int broker,
        Map<Integer, Boolean> slowFollowers,
        @Nullable Leading leading,
        boolean knowsBypasses,
        boolean unsynced,
        boolean off)
        implements Call<Done> {
    public static final Duration EVERY = Duration.ofSeconds(1);

    public record Leading(boolean slow, long bytesPerSecond) {}

    public boolean leadsSlowly() {
        return leading != null && leading.slow();
    }

    /** Whether the controller may have something to decide. */
    public boolean isNews() {
        return knowsBypasses || (!off && (leadsSlowly() || slowFollowers.containsValue(true)));
    }
}
