package io.twinlog.core.permissions;

import io.twinlog.core.Call;
import io.twinlog.core.call.Done;
import java.util.UUID;

/** To the other cluster's driver: returns once it has merged that revision of the caller's permissions, or a later one. */
public record ReachPermissions(String clusterId, UUID revision) implements Call<Done> {
    /** No cluster has this revision, so it takes a whole new round. */
    public static ReachPermissions present(String clusterId) {
        return new ReachPermissions(clusterId, new UUID(0, 0));
    }
}
