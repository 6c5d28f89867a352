package io.twinlog.core.permissions;

import java.time.Duration;

/**
 * When a cluster's own clients last changed a permission, by its clock. Unlike the rest of a stamp, this is never merged.
 *
 * @param withdrawnMs when they took access away, or replaced a password that does not cross
 * @param byWriter whether that did not cross, and the cluster wrote a link of its principal then
 * @param madeMs when they made one that does not cross
 */
public record OwnChanges(long withdrawnMs, boolean byWriter, long madeMs) {
    public static final OwnChanges NONE = new OwnChanges(0, false, 0);

    /** Following clients need a new password on the standby first. */
    private static final long HEAD_START_MS = Duration.ofMinutes(15).toMillis();

    public OwnChanges withdrawn(long atMs, boolean writes) {
        return new OwnChanges(atMs, writes, madeMs);
    }

    public OwnChanges made(long atMs) {
        return new OwnChanges(withdrawnMs, byWriter, atMs);
    }

    /**
     * Whether the other cluster has withdrawn it as the writer, and nothing here answers to that.
     *
     * @param replaced whether that set another password, which may have been set here first
     */
    boolean miss(OwnChanges other, boolean replaced) {
        return other.byWriter && other.withdrawnMs > Math.max(madeMs, withdrawnMs + (replaced ? HEAD_START_MS : 0));
    }
}
