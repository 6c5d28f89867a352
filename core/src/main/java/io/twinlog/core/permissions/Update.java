package io.twinlog.core.permissions;

import java.util.Map;

/**
 * One step towards the other cluster's permissions.
 *
 * @param expected the changes that this cluster knew of; the step is skipped if a client has made another since
 * @param alters false if only the stamp changes
 */
public record Update(Map<String, Long> expected, Permission next, boolean alters) {
    /** Whether it must not be applied while a denial is missing. */
    public boolean widens() {
        return alters && !next.restricts();
    }

    /** Whether a cluster with these permissions, by fingerprint, has taken the step or a later one. */
    public boolean isTakenIn(Map<String, Permission> permissions) {
        Permission now = permissions.get(next.entry().fingerprint());
        return (now == null ? Stamp.NONE : now.stamp()).includes(next.stamp());
    }
}
